package block

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// readObject returns the entries of all sections of an object.
func readObject(data []byte) ([]keyedEntry, error) {
	read := NewBytesReader(data, 0)
	sections, err := ReadSections(int64(len(data)), read)
	var sources []Source
	for _, section := range sections {
		index, err := ReadIndex(section, read)
		if err != nil {
			return nil, err
		}
		sources = append(sources, NewSectionSource(index.GetBlocks(), read, 1<<20))
	}
	if err != nil {
		return nil, err
	}
	entries, _, err := collectEntries(sources, scanAll)
	return entries, err
}

func readRecord(data []byte) ([]keyedEntry, error) {
	entries, _, err := collectEntries([]Source{NewRecordSource(data)}, scanAll)
	return entries, err
}

// generateSmallRuns returns about 60 entries in a few streams.
func generateSmallRuns() []model.Run {
	random := rand.New(rand.NewPCG(1, 2))
	for {
		runs := generateRuns(random, generateKeys(random))
		if count := len(flattenRuns(runs...)); len(runs) > 2 && count >= 50 && count < 70 {
			return runs
		}
	}
}

func TestEveryBitFlipAndTruncationIsAnError(t *testing.T) {
	slowtest.SkipIfShort(t)
	runs := generateSmallRuns()
	for name, test := range map[string]struct {
		data []byte
		read func([]byte) ([]keyedEntry, error)
	}{
		"record":          {newTestRecord(runs, 400), readRecord},
		"shredded object": {writeTestObject(t, WriterOptions{Codec: CodecShred}, runs).data, readObject},
		"object":          {writeTestObject(t, WriterOptions{BlockBytes: 400}, runs).data, readObject},
	} {
		entries, err := test.read(test.data)
		require.NoError(t, err)
		requireEqualSlices(t, "entries of the intact "+name, flattenRuns(runs...), entries)
		for bit := range 8 * len(test.data) {
			test.data[bit/8] ^= 1 << (bit % 8)
			if _, err := test.read(test.data); err == nil {
				t.Fatalf("%s with bit %d flipped was read without an error", name, bit)
			}
			test.data[bit/8] ^= 1 << (bit % 8)
		}
		for length := range len(test.data) {
			if _, err := test.read(test.data[:length]); err == nil {
				t.Fatalf("%s truncated to %d of %d bytes was read without an error", name, length, len(test.data))
			}
		}
	}
}

func TestCopyOfCorruptBlockIsAnError(t *testing.T) {
	object := writeTestObject(t, WriterOptions{}, []model.Run{newSequentialRun(newKey("app", "a"), 0, 1, 10)})
	info := object.index.GetBlocks()[0]
	for _, extent := range info.Frames[:frameMetadata] {
		object.data[extent.Offset+2] ^= 1
		it := Merge([]Source{object.newSource([]Info{info}, 0)}, scanAll)
		_, err := NewObjectWriter(nil, WriterOptions{MinCopyBytes: 1}).WriteFrom(it, 0)
		requireEqual(t, "error names the checksum", true, err != nil && strings.Contains(err.Error(), "checksum"))
		it.Close()
		object.data[extent.Offset+2] ^= 1
	}
}

// appendChecksum makes a frame of content, so that fuzzed input reaches the code behind the checksum.
func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(content), crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func removeChecksum(data []byte) []byte { return data[:len(data)-crc32.Size] }

// FuzzBlock replaces one frame of a valid block. No reader may panic or exhaust the memory.
func FuzzBlock(f *testing.F) {
	version1Object, err := os.ReadFile("testdata/v1-split.object")
	require.NoError(f, err)
	objects := []*testObject{openTestObject(f, version1Object)}
	for _, codec := range []Codec{CodecMinLZ, CodecShred} {
		options := WriterOptions{Codec: codec}
		objects = append(objects, writeTestObject(f, options, generateSmallRuns()), writeTestObject(f, options, newGoldenRuns()))
	}
	for index, object := range objects {
		for position, extent := range object.index.GetBlocks()[0].Frames {
			if extent.Length > 0 {
				f.Add(uint8(index), uint8(position), removeChecksum(object.getBytes(extent)))
			}
		}
	}
	f.Fuzz(func(t *testing.T, index, position uint8, content []byte) {
		original := objects[int(index)%len(objects)]
		info := original.index.GetBlocks()[0]
		kind := frameKind(int(position) % len(info.Frames))
		object := &testObject{data: slices.Concat(original.data, appendChecksum(content))}
		_, seed := info.getFrameFormat(kind)
		frame.ApplySeed(object.data, seed)
		info.Frames = slices.Clone(info.Frames)
		info.Frames[kind] = Extent{int64(len(original.data)), int64(len(object.data) - len(original.data))}
		for _, options := range []ScanOptions{
			scanAll,
			{TimeRange: model.TimeRange{Min: -10, Max: 1 << 62}, LineFilter: substringFilter("x")},
			{TimeRange: model.AllTime, LineFilter: substringFilter("00:01"), MetadataEquals: []RequiredLabel{{"attempt", []string{"10"}}}},
			{TimeRange: model.AllTime, Selector: model.Selector{newMatcher(t, model.MatchNotEqual, "pod", "a")}},
		} {
			blocks := []Info{info}
			_, _, _ = collectEntries([]Source{object.newSource(blocks, 0), object.newSource(blocks, 0)}, options)
			_, _ = object.scanBlocks(blocks, options, func(rows *Rows) error {
				_, _ = rows.ReadMetadataColumn("id")
				_, err := appendRowEntries(nil, rows)
				return err
			})
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add(newTestRecord(generateSmallRuns(), 400))
	f.Fuzz(func(t *testing.T, record []byte) {
		entries, err := readRecord(record)
		if isMatch, matchErr := matchRecord(record, scanAll); err == nil && (matchErr != nil || isMatch != (len(entries) > 0)) {
			t.Fatalf("matchRecord returned %v and %v for a record with %d entries", isMatch, matchErr, len(entries))
		}
	})
}

func FuzzIndex(f *testing.F) {
	object := writeTestObject(f, WriterOptions{BlockBytes: 400}, generateSmallRuns())
	f.Add(removeChecksum(object.getBytes(GetIndexExtent(object.section))))
	f.Fuzz(func(t *testing.T, content []byte) {
		data := appendChecksum(content)
		if data[0] != version1 {
			frame.ApplySeed(data, getIndexSeed(object.section.Tenant))
		}
		index, err := ParseIndex(object.section, data, DefaultIndexBytes)
		if err != nil {
			return
		}
		blocks := index.SelectBlocks(ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{newMatcher(t, model.MatchNotRegexp, "pod", "a")}})
		if index.HasLabelNames() {
			for _, name := range index.GetLabelNames(blocks) {
				if index.HasLabelValues(name) {
					index.GetLabelValues(name, blocks)
				}
			}
		}
		for _, info := range blocks {
			for _, extent := range info.Frames {
				requireEqual(t, "frame is inside the section", true, extent.Offset >= 0 && extent.getEnd() <= object.section.Length)
			}
		}
		_, _, _ = collectEntries([]Source{NewSectionSource(blocks, NewBytesReader(object.data, 0), 1<<20)}, scanAll)
	})
}

func FuzzFooter(f *testing.F) {
	object := writeTestObject(f, WriterOptions{}, generateSmallRuns())
	f.Add(removeChecksum(object.data[object.section.Length : len(object.data)-trailerBytes]))
	f.Fuzz(func(t *testing.T, content []byte) {
		sections, _, err := parseFooter(appendChecksum(content), object.section.Length)
		for i := 0; i < len(sections) && err == nil; i++ {
			extent := GetIndexExtent(sections[i])
			requireEqual(t, "index is inside the object", true, extent.Offset >= 0 && extent.getEnd() <= object.section.Length)
		}
	})
}
