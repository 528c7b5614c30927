package block

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/model"
	pushdecoder "ringlog/internal/push"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// fixture holds the pushes of one tenant in each stored form.
type fixture struct {
	preset                            string
	tenant, lineCount, hotStreamCount int
	// format, if set, keeps only the pushes with that format.
	format string

	rawBytes      int64
	pushes        [][]model.Run
	records       [][]byte
	level0, final *testObject
}

var fixtures = map[string]*fixture{
	"burst":   {preset: "test-scale", lineCount: 48_000, hotStreamCount: 3},
	"streams": {preset: "test-scale", lineCount: 48_000},
	"mixed":   {preset: "varied-mixed", tenant: 3, lineCount: 120_000},
	"small":   {preset: "varied-mixed", tenant: 100, lineCount: 4800},
	"bulk":    {preset: "varied-bulk", lineCount: 200_000},
	"otlp":    {preset: "wide", lineCount: 100_000, format: workload.FormatNameOTLP},
}

func (f *fixture) generate(b *testing.B) {
	preset, err := workload.GetPreset(f.preset)
	require.NoError(b, err)
	load, err := workload.New(preset.Config)
	require.NoError(b, err)
	for index := 0; len(f.pushes)*load.LinesPerPush < f.lineCount; index++ {
		timestamp := 1_800_000_000e9 + int64(index)*10_000_000_123/int64(f.lineCount/load.LinesPerPush)
		generated := workload.Push{Index: index, Tenant: f.tenant, Timestamp: timestamp, HotStreamCount: f.hotStreamCount}
		if f.format == "" || load.GetLine(generated, 0).GetFormatName() == f.format {
			f.addPush(b, load, generated)
		}
	}
	f.level0 = finishTestObject(b, writeMerged(b, nil, f.newRecordSources(), FastOptions))
	f.final = finishTestObject(b, writeMerged(b, nil, f.newRecordSources(), FinalOptions))
}

func (f *fixture) addPush(b *testing.B, load *workload.Workload, generated workload.Push) {
	sent, _ := load.NewRequest(generated)
	request := pushdecoder.Request{
		Body: sent.Body, Arrival: generated.Timestamp/1000 + int64(len(sent.Body)%5000),
		KeyHash: pushdecoder.HashIdempotencyKey(sent.Header.Get("Idempotency-Key")),
	}
	if sent.Path == workload.OTLPPath {
		request.Format = pushdecoder.OTLPProtobuf
	} else if sent.Header.Get("Content-Type") == "application/json" {
		request.Format = pushdecoder.LokiJSON
	}
	limits := pushdecoder.Limits{Retention: time.Hour, MaxLineBytes: 1 << 20, MaxMetadataBytes: 1 << 20, MaxMetadataPairs: 128}
	batch, err := new(pushdecoder.Decoder).Decode(&request, limits, pushdecoder.MaxBodyBytes)
	require.NoError(b, err)
	requireEqual(b, "rejection", "", batch.Rejection.Message)
	f.rawBytes += batch.RawBytes
	f.pushes = append(f.pushes, batch.Runs)
	f.records = append(f.records, AppendRecord(nil, batch.Runs))
}

func (f *fixture) newRecordSources() []Source {
	sources := make([]Source, len(f.records))
	for i, record := range f.records {
		sources[i] = NewRecordSource(record)
	}
	return sources
}

func (f *fixture) reportSize(b *testing.B, name string, size int64) {
	b.ReportMetric(float64(size)/float64(f.lineCount), name+"-B/line")
}

func runFixtures(b *testing.B, run func(*testing.B, *fixture)) {
	for _, name := range slices.Sorted(maps.Keys(fixtures)) {
		b.Run(name, func(b *testing.B) {
			if fixtures[name].final == nil {
				fixtures[name].generate(b)
			}
			run(b, fixtures[name])
		})
	}
}

// measureCPU reports the CPU time for each line of iterate, which returns its number of lines.
func measureCPU(b *testing.B, iterate func() int) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	iterate()
	start, lineCount := getCPUTime(), 0
	for b.Loop() {
		lineCount += iterate()
	}
	b.ReportMetric(float64(getCPUTime()-start)/float64(lineCount), "CPU-ns/line")
}

func BenchmarkAppendRecord(b *testing.B) {
	var record []byte
	runFixtures(b, func(b *testing.B, f *fixture) {
		measureCPU(b, func() int {
			for _, runs := range f.pushes {
				record = AppendRecord(record[:0], runs)
			}
			return f.lineCount
		})
		f.reportSize(b, "total", int64(len(slices.Concat(f.records...))))
	})
}

func benchmarkWrite(b *testing.B, f *fixture, options WriterOptions, newSources func() []Source) {
	var data []byte
	measureCPU(b, func() int {
		writer := writeMerged(b, data, newSources(), options)
		_, err := writer.EndSection("tenant")
		require.NoError(b, err)
		data, _, err = writer.Finish()
		require.NoError(b, err)
		return f.lineCount
	})
	object := openTestObject(b, data)
	for name, frames := range map[string]frameSet{
		"head": 1 << frameHead, "identity": 1 << frameIdentity, "sizes": 1 << frameSizes, "metadata": PartMetadata.getFrames(),
	} {
		var size int64
		for _, info := range object.index.GetBlocks() {
			size += info.sumLengths(frames)
		}
		f.reportSize(b, name, size)
	}
	f.reportSize(b, "index", object.section.IndexLength+object.index.GetPostingsExtent().Length)
	f.reportSize(b, "total", int64(len(data)))
}

func BenchmarkFlush(b *testing.B) {
	runFixtures(b, func(b *testing.B, f *fixture) { benchmarkWrite(b, f, FastOptions, f.newRecordSources) })
}

func BenchmarkWriteFinal(b *testing.B) {
	runFixtures(b, func(b *testing.B, f *fixture) {
		benchmarkWrite(b, f, FinalOptions, func() []Source { return newObjectSources(f.level0, scanAll) })
	})
}

func BenchmarkCopyFinal(b *testing.B) {
	runFixtures(b, func(b *testing.B, f *fixture) {
		benchmarkWrite(b, f, WriterOptions{Codec: CodecShred, MinCopyBytes: 1}, func() []Source { return newObjectSources(f.final, scanAll) })
	})
}

// BenchmarkScanService reports the time for each line of the selected service.
func BenchmarkScanService(b *testing.B) {
	const absentID = "00112233445566778899aabbccddeeff"
	newFilter := func(text string) LineFilter {
		return textsearch.NewBlockFilter(textsearch.NewLiteral(text).Requirement())
	}
	queries := map[string]ScanOptions{
		"count": {}, "absent": {LineFilter: newFilter("quota exhausted")}, "common": {LineFilter: newFilter("refused")},
		"id": {LineFilter: newFilter(absentID)}, "metadata": {MetadataEquals: []RequiredLabel{{"trace_id", []string{absentID}}}},
	}
	runFixtures(b, func(b *testing.B, f *fixture) {
		for _, name := range slices.Sorted(maps.Keys(queries)) {
			options := queries[name]
			options.Selector = model.Selector{newMatcher(b, model.MatchEqual, model.ServiceNameLabel, string(getService(f.pushes[0][0].Key)))}
			options.TimeRange = model.AllTime
			options.SkipLines, options.SkipMetadata, options.SkipIdentity = true, true, true
			for index, object := range []*testObject{nil, f.level0, f.final} {
				b.Run(fmt.Sprint(name, "/", []string{"records", "level0", "final"}[index]), func(b *testing.B) {
					measureCPU(b, func() int { return int(f.scanForm(b, object, options).LinesProcessed) })
				})
			}
		}
	})
}

// scanForm scans object, or the records if that is nil.
func (f *fixture) scanForm(b *testing.B, object *testObject, options ScanOptions) Stats {
	visit := func(*Rows) error { return nil }
	if object != nil {
		stats, err := object.scanBlocks(object.index.SelectBlocks(options), options, visit)
		require.NoError(b, err)
		return stats
	}
	scanner := NewScanner(options)
	defer scanner.Close()
	for _, record := range f.records {
		if err := scanner.ScanRecord(record, visit); err != nil {
			b.Fatal(err)
		}
	}
	return scanner.Stats()
}

func BenchmarkParseIndex(b *testing.B) {
	runFixtures(b, func(b *testing.B, f *fixture) {
		data := f.final.getBytes(GetIndexExtent(f.final.section))
		for b.Loop() {
			_, err := ParseIndex(f.final.section, data, DefaultIndexBytes)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(len(data)), "index-B")
	})
}
