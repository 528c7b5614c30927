package block

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/model"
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
	runs := generateSmallRuns()
	for name, test := range map[string]struct {
		data []byte
		read func([]byte) ([]keyedEntry, error)
	}{
		"record": {appendRecord(nil, runs, 400), readRecord},
		"object": {writeTestObject(t, WriterOptions{BlockBytes: 400}, runs).data, readObject},
	} {
		entries, err := test.read(test.data)
		requireNoError(t, err)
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
	for _, extent := range []Extent{info.Head, info.Body} {
		object.data[extent.Offset+10] ^= 1
		it := Merge([]Source{object.newSource([]Info{info}, 0)}, scanAll)
		_, err := NewObjectWriter(nil, WriterOptions{MinCopyBytes: 1}).WriteFrom(it, 0)
		requireEqual(t, "error names the checksum", true, err != nil && strings.Contains(err.Error(), "checksum"))
		it.Close()
		object.data[extent.Offset+10] ^= 1
	}
}

// appendChecksum makes a frame of content, so that fuzzed input reaches the code behind the checksum.
func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(content), crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

func removeChecksum(data []byte) []byte { return data[:len(data)-crc32.Size] }

// checkOrder fails if entries that were read without an error are not sorted by key and timestamp.
func checkOrder(t *testing.T, entries []keyedEntry, err error) {
	for i := 1; i < len(entries) && err == nil; i++ {
		if a, b := entries[i-1], entries[i]; a.Key > b.Key || a.Key == b.Key && a.Timestamp > b.Timestamp {
			t.Fatalf("entry %+v precedes entry %+v", a, b)
		}
	}
}

func FuzzBlock(f *testing.F) {
	for _, object := range []*testObject{
		writeTestObject(f, WriterOptions{Codec: CodecZstd}, generateSmallRuns()),
		writeTestObject(f, WriterOptions{Codec: CodecMinLZ}, generateSmallRuns()),
		writeTestObject(f, WriterOptions{Codec: CodecSplit}, newGoldenRuns()[:1]),
	} {
		info := object.index.GetBlocks()[0]
		f.Add(removeChecksum(object.getBytes(info.Head)), removeChecksum(object.getBytes(info.Body)))
	}
	f.Fuzz(func(t *testing.T, head, body []byte) {
		record := append(appendRecordBlock([]byte{1}, recordBlock{appendChecksum(head), appendChecksum(body)}), recordEnd)
		options := ScanOptions{TimeRange: model.TimeRange{Min: -10, Max: 1 << 40}, LineFilter: substringFilter("x")}
		entries, _, err := collectEntries([]Source{NewRecordSource(record), NewRecordSource(record)}, options)
		checkOrder(t, entries, err)
	})
}

func FuzzRecord(f *testing.F) {
	f.Add(appendRecord(nil, generateSmallRuns(), 400))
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
		index, err := ParseIndex(object.section, appendChecksum(content))
		if err != nil {
			return
		}
		blocks := index.SelectBlocks(ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{newMatcher(t, model.MatchNotRegexp, "pod", "a")}})
		for _, name := range index.GetLabelNames(blocks) {
			index.GetLabelValues(name, blocks)
		}
		for _, info := range blocks {
			requireEqual(t, "block is inside the section", true, info.Body.Offset >= 0 && info.Head.getEnd() <= object.section.Length)
		}
		_, _, _ = collectEntries([]Source{NewSectionSource(blocks, NewBytesReader(object.data, 0), 1<<20)}, scanAll)
	})
}

func FuzzFooter(f *testing.F) {
	object := writeTestObject(f, WriterOptions{}, generateSmallRuns())
	f.Add(removeChecksum(object.data[object.section.Length : len(object.data)-trailerBytes]))
	f.Fuzz(func(t *testing.T, content []byte) {
		sections, err := parseFooter(appendChecksum(content), object.section.Length)
		for i := 0; i < len(sections) && err == nil; i++ {
			extent := GetIndexExtent(sections[i])
			requireEqual(t, "index is inside the object", true, extent.Offset >= 0 && extent.getEnd() <= object.section.Length)
		}
	})
}
