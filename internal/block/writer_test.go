package block

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestLargeServiceSharesNoBlock(t *testing.T) {
	forEachSeed(t, 50, func(t *testing.T, random *rand.Rand) {
		const minServiceBytes, lineBytes = 2000, 64
		var runs []model.Run
		serviceBytes := map[string]int{}
		for service := range 20 {
			name := fmt.Sprintf("%02d", service)
			for stream := range 1 + random.IntN(3) {
				run := newSequentialRun(newKey(model.ServiceNameLabel, name, "pod", fmt.Sprint(stream)), 0, 1, pick(random, 1, 2, 5, 20, 300))
				runs = append(runs, run)
				serviceBytes[name] += lineBytes * len(run.Entries)
			}
		}
		object := writeTestObject(t, WriterOptions{BlockBytes: 16_000, MinServiceBytes: minServiceBytes}, runs)
		var entries []keyedEntry
		_, err := object.scanBlocks(object.index.GetBlocks(), scanAll, func(rows *Rows) (err error) {
			services := &rows.GetLabelColumn(model.ServiceNameLabel).Values
			for index := 1; index < services.Len() && services.Len() > 2; index++ {
				requireEqual(t, "service of a shared block is small", true, serviceBytes[string(services.Get(index))] < minServiceBytes)
			}
			entries, err = appendRowEntries(entries, rows)
			return err
		})
		require.NoError(t, err)
		requireEqualSlices(t, "entries", flattenRuns(runs...), entries)
	})
}

func TestChecksumsAreBoundToTenantAndBlock(t *testing.T) {
	object := writeTestObject(t, WriterOptions{Codec: CodecMinLZ, BlockBytes: 640}, []model.Run{newSequentialRun(newKey("app", "a"), 0, 1, 20)})
	otherSection := object.section
	otherSection.Tenant = "other"
	_, err := ReadIndex(otherSection, NewBytesReader(object.data, 0))
	requireEqual(t, "index of another tenant is corrupt", true, errors.Is(err, ErrCorrupt))

	blocks := object.index.GetBlocks()
	blocks[0].Frames[frameLines] = blocks[1].Frames[frameLines]
	_, err = object.scanBlocks(blocks, scanAll, func(rows *Rows) error { return rows.Load(PartLines) })
	if objectError, isObjectError := errors.AsType[*ObjectError](err); !isObjectError || objectError.Object != "object" {
		t.Errorf("error for the lines of another block is %v, expected an ObjectError", err)
	}
}

func TestVerificationFindsEveryAlteredColumn(t *testing.T) {
	for expected, alter := range map[string]func(*blockContent){
		"lines":       func(c *blockContent) { c.lines.Data[5000]++ },
		"metadata":    func(c *blockContent) { c.metadata.Data[9]++ },
		"timestamps":  func(c *blockContent) { c.timestamps[70]++ },
		"levels":      func(c *blockContent) { c.levels[70]++ },
		"occurrences": func(c *blockContent) { c.occurrences[70]++ },
		"pushes":      func(c *blockContent) { c.pushes[70].origin++ },
		"stream keys": func(c *blockContent) { c.keys.Get(2)[0]++ },
	} {
		b := newBuilder(FinalOptions, func(content *blockContent) error {
			var encoder blockEncoder
			_, err := encoder.encodeFinal(content, &WriterOptions{}, nil)
			require.NoError(t, err)
			requireEqual(t, "block has byte-compressed lines", false, encoder.extents[frameLines].Length > 0)
			alter(content)
			return encoder.verifyBlock(content, nil, func(*shred.Column) error { return nil })
		})
		for _, run := range newGoldenRuns() {
			require.NoError(t, b.addRun(run))
		}
		if err := b.flush(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("verification returned %v, expected an error about the %s", err, expected)
		}
	}
}

func TestUnusualMetadataAndKeysAreKept(t *testing.T) {
	pair := func(name, value string) string { return string(model.AppendMetadataPair(nil, name, value)) }
	for name, newMetadata := range map[string]func(row int) string{
		"unique names":   func(row int) string { return pair(fmt.Sprint("name", row), "1") },
		"sparse names":   func(row int) string { return pair(fmt.Sprint("name", row%500), "1") },
		"long values":    func(row int) string { return pair("name1", strings.Repeat("x", 1+row%300)) },
		"unsorted names": func(int) string { return pair("name2", "1") + pair("name1", "1") },
		"empty value":    func(int) string { return pair("name1", "") },
		"truncated pair": func(row int) string { return pair("name1", "value")[:row%12] },
		"padded varint":  func(int) string { return "\x81\x00a\x01b" },
	} {
		t.Run(name, func(t *testing.T) {
			var runs []model.Run
			for _, key := range []string{"a", "a\xff", "a\xff\xffname", "a\xff\xffname\xff1\xff", "a\xff\xffname\xff1\xffzone\xff2\xff"} {
				run := newSequentialRun(model.StreamKey(key), 0, 1, 300)
				for index := range run.Entries {
					run.Entries[index].Metadata = model.Metadata(newMetadata(300*len(runs) + index))
				}
				runs = append(runs, run)
			}
			object := writeTestObject(t, WriterOptions{Codec: CodecShred, BlockBytes: 1 << 20}, runs)
			requireEqual(t, "lines are shredded", true, object.index.GetBlocks()[0].hasFrame(firstLineFrame))
			var actual []keyedEntry
			_, err := object.scanBlocks(object.index.GetBlocks(), scanAll, func(rows *Rows) error {
				actual = append(actual, checkColumns(t, rows, "name1")...)
				return nil
			})
			require.NoError(t, err)
			requireEqualSlices(t, "entries", flattenRuns(runs...), actual)
		})
	}
}

func TestIndexIsSmallWithoutPostings(t *testing.T) {
	var runs []model.Run
	var pods []string
	for stream := range 4000 {
		pods = append(pods, fmt.Sprintf("%04d-%x", stream, uint32(stream)*0x9E3779B1))
		key := newKey(model.ServiceNameLabel, fmt.Sprint(stream/1000), "pod", pods[stream])
		runs = append(runs, newSequentialRun(key, 0, 1, 1))
	}
	runs = append(runs, newSequentialRun(newKey(model.ServiceNameLabel, "9"), 0, 1, 1))
	object := writeTestObject(t, WriterOptions{MinServiceBytes: 1}, runs)
	requireEqual(t, "index has less than 1 KiB", true, object.section.IndexLength < 1<<10)
	index, err := ParseIndex(object.section, object.getBytes(GetIndexExtent(object.section)), DefaultIndexBytes)
	require.NoError(t, err)
	requireEqualSlices(t, "label names", []string{"pod", model.ServiceNameLabel}, index.GetLabelNames(index.GetBlocks()))
	requireEqual(t, "index has the pods", false, index.HasLabelValues("pod"))
	requireEqualSlices(t, "pods", slices.Sorted(slices.Values(pods)), object.index.GetLabelValues("pod", index.GetBlocks()))
	for _, test := range []struct {
		matcher                             model.Matcher
		needsPostings                       bool
		expectedCount, expectedWithPostings int
	}{
		{newMatcher(t, model.MatchEqual, model.ServiceNameLabel, "2"), false, 1, 1},
		{newMatcher(t, model.MatchRegexp, model.ServiceNameLabel, "1|2"), false, 2, 2},
		{newMatcher(t, model.MatchEqual, "pod", pods[1234]), true, 4, 1},
		{newMatcher(t, model.MatchNotRegexp, "pod", "[012].*"), true, 5, 2},
	} {
		options := ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{test.matcher}}
		requireEqual(t, "result of NeedsPostings", test.needsPostings, index.NeedsPostings(options))
		requireEqual(t, "block count without postings", test.expectedCount, len(index.SelectBlocks(options)))
		requireEqual(t, "block count with postings", test.expectedWithPostings, len(object.index.SelectBlocks(options)))
	}
}

func TestCheckpointErrorEndsWritesAndScans(t *testing.T) {
	runs := generateRichRuns(rand.New(rand.NewPCG(1, 1)), []model.StreamKey{newKey("app", "a")}, 1000)
	object := writeTestObject(t, WriterOptions{Codec: CodecShred, BlockBytes: 16 << 10}, runs)
	errCanceled := errors.New("canceled")
	for name, run := range map[string]func(checkpoint func() error) error{
		"write": func(checkpoint func() error) error {
			writer := NewObjectWriter(nil, WriterOptions{Codec: CodecShred})
			writer.Checkpoints = newCounter(checkpoint)
			require.NoError(t, writer.WriteRun(runs[0]))
			_, err := writer.EndSection("tenant")
			return err
		},
		"scan": func(checkpoint func() error) error {
			options := ScanOptions{TimeRange: model.AllTime, LineFilter: substringFilter("ok"), Checkpoint: checkpoint}
			_, err := object.scanBlocks(object.index.GetBlocks(), options, func(rows *Rows) error { return rows.Load(bodyParts) })
			return err
		},
	} {
		for failingCall, callCount := 0, 0; callCount >= failingCall; {
			failingCall++
			callCount = 0
			err := run(func() error {
				callCount++
				if callCount == failingCall {
					return errCanceled
				}
				return nil
			})
			if errors.Is(err, errCanceled) != (callCount == failingCall) || err == nil && callCount < 4 {
				t.Fatalf("%s: error is %v after %d checkpoints, of which number %d fails", name, err, callCount, failingCall)
			}
		}
	}
}
