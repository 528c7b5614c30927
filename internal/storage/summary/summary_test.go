package summary

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
)

const testStart = int64(1_800_000_000 * time.Second)

// histogram is a Sink whose panes end at testStart+offset, and at each multiple of step from there.
type histogram struct {
	offset, step int64
	label        string
	counts       map[string]int64
}

func (h *histogram) GetPaneEnd(timestamp int64) int64 {
	return timestamp + (h.step-(timestamp-testStart-h.offset)%h.step)%h.step
}

func (h *histogram) AddCount(key model.StreamKey, level model.Level, timestamp, count int64) error {
	h.counts[fmt.Sprintf("%s %s %d", key.Get(h.label), level, h.GetPaneEnd(timestamp))] += count
	return nil
}

// generateRuns returns about 20 entries for each stream, in one minute. Only the service "web" has metadata.
func generateRuns(random *rand.Rand, streamCount int, unit time.Duration) (runs []model.Run) {
	for stream := range streamCount {
		labels := map[string]string{model.ServiceNameLabel: []string{"api", "api", "web"}[stream%3], "env": "prod", "pod": fmt.Sprint(stream)}
		if zone := random.IntN(3); zone > 0 {
			labels["zone"] = fmt.Sprint(zone)
		}
		run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(labels)), Entries: make([]model.Entry, 1+random.IntN(40))}
		for index := range run.Entries {
			run.Entries[index] = model.Entry{
				Timestamp: testStart + random.Int64N(int64(time.Minute/unit))*int64(unit), Line: fmt.Appendf(nil, "line %d", index),
				Level: model.LevelInfo + model.Level(random.IntN(2)),
			}
			if labels[model.ServiceNameLabel] == "web" {
				run.Entries[index].Metadata = model.AppendMetadataPair(nil, "trace", "1")
			}
		}
		slices.SortFunc(run.Entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
		runs = append(runs, run)
	}
	slices.SortFunc(runs, func(a, b model.Run) int { return bytes.Compare(a.Key, b.Key) })
	return runs
}

func buildSummary(t testing.TB, runs []model.Run, withTimestamps bool) (model.Section, []byte) {
	t.Helper()
	return buildSummaryWithin(t, runs, withTimestamps, block.DefaultIndexBytes)
}

func buildSummaryWithin(t testing.TB, runs []model.Run, withTimestamps bool, maxBytes int64) (model.Section, []byte) {
	t.Helper()
	writer := block.NewObjectWriter(nil, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: 16 << 10})
	var err error
	for _, run := range runs {
		err = errors.Join(err, writer.WriteRun(run))
	}
	info, sectionError := writer.EndSection("tenant")
	object, _, finishError := writer.Finish()
	data, buildError := Build(nil, info.Section, block.NewBytesReader(object, 0), withTimestamps, maxBytes)
	if err := errors.Join(err, sectionError, finishError, buildError); err != nil {
		t.Fatal(err)
	}
	return info.Section, data
}

// runQuery returns the number of pages that the query read, or -1 if the summary cannot answer.
func runQuery(section model.Section, data []byte, query Query) (pageCount int, err error) {
	parsed, err := Parse(section, data, block.DefaultIndexBytes)
	if err != nil {
		return 0, err
	}
	counter := Counter{Query: query}
	extents, canAnswer := counter.ListPages(parsed)
	if !canAnswer {
		return -1, nil
	}
	var pages []block.Read
	for _, extent := range extents {
		pages = append(pages, block.Read{Data: data[extent.Offset:][:extent.Length]})
	}
	return len(pages), counter.Count(parsed, pages)
}

func TestCountsAgreeWithEntries(t *testing.T) {
	selectors := []model.Selector{
		nil, {{Name: model.ServiceNameLabel, Value: "api"}, {Name: "env", Value: "prod"}}, {{Name: "zone", Value: "1"}},
		{{Name: "zone"}}, {{Name: "missing", Type: model.MatchNotEqual}},
	}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		runs := generateRuns(random, 100+random.IntN(500), []time.Duration{1, time.Millisecond, 30 * time.Second}[seed%3])
		section, data := buildSummary(t, runs, true)
		for _, selector := range selectors {
			actual := histogram{random.Int64N(2) * random.Int64N(1e9), (1 + random.Int64N(70)) * 5e8, "zone", map[string]int64{}}
			timeRange := model.TimeRange{Min: testStart + random.Int64N(2)*random.Int64N(2e10), Max: testStart + 3e10 + random.Int64N(6e10)}
			expected := actual
			expected.counts = map[string]int64{}
			for _, run := range runs {
				for _, entry := range run.Entries {
					if timeRange.Contains(entry.Timestamp) && selector.Matches(run.Key) {
						_ = expected.AddCount(run.Key, entry.Level, entry.Timestamp, 1)
					}
				}
			}
			pageCount, err := runQuery(section, data, Query{Selector: selector, TimeRange: timeRange, LabelNames: []string{"zone"}, Sink: &actual})
			if err != nil || pageCount < 0 || !maps.Equal(actual.counts, expected.counts) {
				t.Fatalf("seed %d, selector %v: counts are %v with error %v; expected %v", seed, selector, actual.counts, err, expected.counts)
			}
		}
	}
}

func TestAnsweredQueries(t *testing.T) {
	runs := generateRuns(rand.New(rand.NewPCG(1, 0)), 3000, 1)
	section, full := buildSummary(t, runs, true)
	_, directory := buildSummary(t, runs, false)
	if int64(len(full)) > 4*section.EntryCount || int64(len(directory)) > section.EntryCount/10 {
		t.Errorf("the summaries of %d entries have %d and %d bytes; expected at most 4 and 0.1 for each", section.EntryCount, len(full), len(directory))
	}
	service := model.Matcher{Name: model.ServiceNameLabel, Value: "api"}
	pod := model.Matcher{Name: "pod", Value: "1"}
	for name, test := range map[string]struct {
		data          []byte
		offset        int64
		query         Query
		expectedPages int
	}{
		"aligned edges":                     {directory, 0, Query{}, 0},
		"unaligned edges":                   {full, 5e8, Query{Selector: model.Selector{service}}, 6},
		"unaligned edges and no timestamps": {directory, 5e8, Query{}, -1},
		"selector on an omitted label":      {full, 0, Query{Selector: model.Selector{pod}}, -1},
		"selector that excludes all":        {full, 0, Query{Selector: model.Selector{pod, {Name: "env", Value: "test"}}}, 0},
		"grouping by an omitted label":      {full, 0, Query{LabelNames: []string{"pod"}}, -1},
		"grouping by metadata":              {full, 0, Query{MetadataNames: []string{"trace"}}, -1},
		"grouping by absent metadata":       {full, 0, Query{MetadataNames: []string{"level"}}, 0},
		"no grouping":                       {full, 0, Query{ReadsAllNames: true}, -1},
	} {
		test.query.TimeRange = model.AllTime
		test.query.Sink = &histogram{offset: test.offset, step: 1e10, counts: map[string]int64{}}
		if pageCount, err := runQuery(section, test.data, test.query); err != nil || pageCount != test.expectedPages {
			t.Errorf("%s: read %d pages with error %v; expected %d", name, pageCount, err, test.expectedPages)
		}
	}
}

func TestDamageIsDetected(t *testing.T) {
	section, data := buildSummary(t, generateRuns(rand.New(rand.NewPCG(1, 0)), 10, 1), true)
	query := Query{TimeRange: model.AllTime, Sink: &histogram{step: 1, counts: map[string]int64{}}}
	for offset := range data {
		damaged := slices.Clone(data)
		damaged[offset] ^= 0x10
		if _, err := runQuery(section, damaged, query); !errors.Is(err, block.ErrCorrupt) {
			t.Fatalf("a changed bit at offset %d gives the error %v; expected corruption", offset, err)
		}
	}
	section.Tenant = "other"
	if _, err := runQuery(section, data, query); !errors.Is(err, block.ErrCorrupt) {
		t.Errorf("the summary of another tenant gives the error %v; expected corruption", err)
	}
}

func TestGoldenSummaryIsReadable(t *testing.T) {
	section, current := buildSummary(t, generateRuns(rand.New(rand.NewPCG(1, 0)), 40, time.Millisecond), true)
	var results []map[string]int64
	for _, data := range [][]byte{current, goldentest.Read(t, "summary-v1.bin", current)} {
		sink := &histogram{step: 7e9, label: model.ServiceNameLabel, counts: map[string]int64{}}
		if pageCount, err := runQuery(section, data, Query{TimeRange: model.AllTime, Sink: sink}); err != nil || pageCount <= 0 {
			t.Fatalf("read %d pages with error %v; expected some", pageCount, err)
		}
		results = append(results, sink.counts)
	}
	if !maps.Equal(results[0], results[1]) {
		t.Errorf("the golden summary has the counts %v; expected %v", results[1], results[0])
	}
}
