package compactor

import (
	"bytes"
	"context"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/storage/verify"
)

const benchmarkFlushBytes = 32 << 20

var labelPattern = regexp.MustCompile(`(\w+)="([^"]*)"`)

// generateRecords returns a record for each push in the first third of a preset, and their number of lines.
func generateRecords(b *testing.B, presetName string) (records []record, lineCount int) {
	preset, err := workload.GetPreset(presetName)
	requireNoError(b, err)
	generator, err := workload.New(preset.Config)
	requireNoError(b, err)
	keysByLabels := map[string]string{}
	for ; lineCount < preset.LineCount/3; lineCount += preset.LinesPerPush {
		index := len(records)
		shape := workload.Push{Index: index, Tenant: generator.ChooseTenant(index, preset.TenantCount),
			Timestamp: 1_800_000_000e9 + int64(lineCount)*10_007}
		entriesByKey := map[string][]model.Entry{}
		for line := range generator.GetLines(shape) {
			text := string(generator.AppendLabels(nil, line))
			if _, isKnown := keysByLabels[text]; !isKnown {
				var labels model.Labels
				for _, match := range labelPattern.FindAllStringSubmatch(text, -1) {
					labels = append(labels, model.Label{Name: match[1], Value: match[2]})
				}
				keysByLabels[text] = string(model.AppendStreamKey(nil, labels))
			}
			entriesByKey[keysByLabels[text]] = append(entriesByKey[keysByLabels[text]], model.Entry{Timestamp: line.Timestamp,
				Line: generator.AppendText(nil, line), Level: line.GetLevel(), Arrival: shape.Timestamp / 1000})
		}
		var runs []model.Run
		for _, key := range slices.Sorted(maps.Keys(entriesByKey)) {
			runs = append(runs, model.Run{Key: model.StreamKey(key), Entries: entriesByKey[key]})
		}
		records = append(records, record{workload.GetTenantName(shape.Tenant), bytes.Clone(block.AppendRecord(nil, runs))})
	}
	return records, lineCount
}

func measureCPUTime(b *testing.B, task func()) time.Duration {
	var before, after syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	task()
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// runPipeline flushes records, publishes them, and compacts. It reports CPU time and bytes per line. With isRoutine it
// publishes each half of the objects as an ingester does; otherwise it calls PublishAll.
func runPipeline(b *testing.B, records []record, lineCount int, isRoutine bool) {
	compactor := New(Config{Store: catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory()})})
	var objects []model.Level0Object
	flushTime := measureCPUTime(b, func() { objects = flushAll(b, compactor, records, benchmarkFlushBytes) })
	publishTime := measureCPUTime(b, func() {
		if isRoutine {
			requireNoError(b, compactor.Publish(b.Context(), objects[:len(objects)/2]))
			requireNoError(b, compactor.Publish(b.Context(), objects[len(objects)/2:]))
		}
		requireNoError(b, compactor.PublishAll(b.Context()))
	})
	compactTime := measureCPUTime(b, func() { requireNoError(b, compactor.CompactAll(b.Context(), 0)) })
	report, err := verify.Run(b.Context(), compactor.store, verify.Options{})
	if err != nil || report.StoredEntries != int64(lineCount) || report.DistinctEntries != int64(lineCount) {
		b.Fatalf("Verify returned %+v, %v; expected %d entries", report, err, lineCount)
	}
	for unit, total := range map[string]float64{
		"flush-ns/line": float64(flushTime), "publish-ns/line": float64(publishTime), "compact-ns/line": float64(compactTime),
		"level0-B/line": testutil.ToFloat64(compactor.metrics.level0.Bytes), "final-B/line": float64(report.StoredBytes),
	} {
		b.ReportMetric(total/float64(lineCount), unit)
	}
}

// BenchmarkPipeline measures the path from records to the final form. journal/measurements/compaction-cost.md has its results.
func BenchmarkPipeline(b *testing.B) {
	for _, presetName := range []string{"mixed", "long", "bulk"} {
		b.Run(presetName, func(b *testing.B) {
			records, lineCount := generateRecords(b, presetName)
			for _, mode := range []string{"forced", "routine"} {
				b.Run(mode, func(b *testing.B) {
					for b.Loop() {
						runPipeline(b, records, lineCount, mode == "routine")
					}
				})
			}
		})
	}
}

// BenchmarkLiveHeap reports the largest live heap of each stage at the smallest budget. It samples at bucket
// requests, and subtracts the inputs and the bucket's content.
func BenchmarkLiveHeap(b *testing.B) {
	for _, presetName := range []string{"mixed", "bulk"} {
		b.Run(presetName, func(b *testing.B) {
			records, _ := generateRecords(b, presetName)
			for b.Loop() {
				measureLiveHeap(b, records)
			}
		})
	}
}

func measureLiveHeap(b *testing.B, records []record) {
	store := buckettest.NewMemory()
	compactor := New(Config{Store: catalog.NewStore(catalog.Config{Bucket: store}), Memory: memorytest.NewManager(b, memorytest.MinLimitBytes)})
	getLiveHeap := func() (size int64) {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		requireNoError(b, store.List(b.Context(), "", func(info bucket.ObjectInfo) error {
			size -= info.Size
			return nil
		}))
		return size + int64(statistics.HeapAlloc)
	}
	var mutex sync.Mutex
	var peakBytes, requestCount int64
	store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation == bucket.OperationList {
			return apply()
		}
		mutex.Lock()
		defer mutex.Unlock()
		err := apply()
		if requestCount++; requestCount%16 == 0 || operation == bucket.OperationPut && requestCount < 100 {
			peakBytes = max(peakBytes, getLiveHeap())
		}
		return err
	})
	runtime.GC()
	baselineBytes := getLiveHeap()
	reportStage := func(name string) {
		b.ReportMetric(float64(peakBytes-baselineBytes)/(1<<20), name+"-MiB")
		peakBytes = 0
	}
	objects := flushAll(b, compactor, records, benchmarkFlushBytes/8)
	reportStage("flush")
	requireNoError(b, compactor.Publish(b.Context(), objects))
	reportStage("publish")
	requireNoError(b, compactor.CompactAll(b.Context(), 0))
	reportStage("compact")
	runtime.KeepAlive(records)
}

// flushAll flushes records to objects of about ObjectBytes.
func flushAll(b *testing.B, compactor *Compactor, records []record, ObjectBytes int) (objects []model.Level0Object) {
	for start, end := 0, 0; start < len(records); start = end {
		for size := 0; end < len(records) && size < ObjectBytes; end++ {
			size += len(records[end].data)
		}
		object, err := compactor.Flush(b.Context(), 1, model.ID{Sequence: uint64(start)}, groupRecords(records[start:end]))
		requireNoError(b, err)
		objects = append(objects, object)
	}
	return objects
}
