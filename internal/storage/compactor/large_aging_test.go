package compactor

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/probe"
)

var agesLargeTenant = flag.Bool("age-large-tenant", false, "run TestAmplificationOfALargeTenant, which takes minutes")

// largeLoad describes the largest tenant of the workload test-scale on three partitions.
type largeLoad struct {
	pushesPerSecond         int
	hotFraction             float64
	duration, flushInterval time.Duration
}

// runLargeLoad makes 2% of the pushes late by 15 s, and 0.5% by up to 5 minutes. It returns the number of lines.
func (f *fixture) runLargeLoad(load largeLoad) (lineCount int) {
	preset, err := workload.GetPreset("test-scale")
	requireNoError(f.t, err)
	generator, err := workload.New(preset.Config)
	requireNoError(f.t, err)
	var publications sync.WaitGroup
	defer publications.Wait()
	var pending [3][]record
	pushInterval := time.Second / time.Duration(load.pushesPerSecond)
	pushesPerFlush := int(load.flushInterval/pushInterval) / len(pending)
	for index := range int(load.duration / pushInterval) {
		time.Sleep(pushInterval)
		shape := workload.Push{Index: index, Timestamp: time.Now().UnixNano()}
		if point := f.random.Float64(); point < 0.02 {
			shape.Timestamp -= int64(15 * time.Second)
		} else if point < 0.025 {
			shape.Timestamp -= f.random.Int64N(int64(5 * time.Minute))
		}
		if f.random.Float64() < load.hotFraction {
			shape.HotStreamCount = workload.HotServiceCount
		}
		pending[index%len(pending)] = append(pending[index%len(pending)], encodePush(generator, shape))
		if partition := index / pushesPerFlush % len(pending); (index+1)%pushesPerFlush == 0 {
			object := f.flushRecords(model.PartitionID(partition), pending[partition]...)
			lineCount += int(object.Sections[0].EntryCount)
			pending[partition] = nil
			publications.Go(func() {
				if err := f.flusher.Publish(f.t.Context(), []model.Level0Object{object}); err != nil {
					f.t.Error(err)
				}
			})
		}
	}
	return lineCount
}

// measureReadAmplification returns the largest ratio, among the ranges of duration in covered, of the stored bytes of the
// blocks that overlap the range to the mean stored bytes of that long a time.
func measureReadAmplification(refs []block.Ref, covered model.TimeRange, duration time.Duration) (ratio float64) {
	sumBytes := func(timeRange model.TimeRange) (size float64) {
		for _, ref := range refs {
			if ref.Info.TimeRange.Overlaps(timeRange) {
				size += float64(ref.Info.GetStoredBytes())
			}
		}
		return size
	}
	meanBytes := sumBytes(model.AllTime) * float64(duration) / float64(covered.Max-covered.Min)
	for start := covered.Min; start < covered.Max; start += int64(time.Second / 4) {
		ratio = max(ratio, sumBytes(model.TimeRange{Min: start, Max: start + int64(duration)})/meanBytes)
	}
	return ratio
}

// measureRequestBytes returns the mean size of the requests with which a scan reads all lines of a service, or of all for "".
func (f *fixture) measureRequestBytes(refs []block.Ref, service string) int {
	var selected []block.Ref
	for _, ref := range refs {
		keys := block.KeyRange{From: model.StreamKey(service + "\xff"), To: model.StreamKey(service + "\xff\xff\xff")}
		if service == "" || keys.Overlaps(ref.Info.FirstKey, ref.Info.LastKey) {
			selected = append(selected, ref)
		}
	}
	var requestCount, byteCount int
	fetch := block.NewFetchFunc(func(key string) block.ReadFunc {
		return func(offset int64, dst []byte) error {
			requestCount++
			byteCount += len(dst)
			return f.bucket.ReadRange(f.t.Context(), key, offset, dst)
		}
	})
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime})
	defer scanner.Close()
	requireNoError(f.t, scanner.ScanBlocks(selected, fetch, func(*block.Rows) error { return nil }))
	return byteCount / requestCount
}

func TestAmplificationOfALargeTenant(t *testing.T) {
	if !*agesLargeTenant {
		t.Skip("requires -age-large-tenant")
	}
	for name, load := range map[string]largeLoad{
		"steady": {pushesPerSecond: 18, duration: 35 * time.Minute, flushInterval: 5 * time.Second},
		"burst":  {pushesPerSecond: 130, hotFraction: 0.9, duration: 6 * time.Minute, flushInterval: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) { ageLargeTenant(t, f, load) })
		})
	}
}

func ageLargeTenant(t *testing.T, f *fixture, load largeLoad) {
	tenant := workload.GetTenantName(0)
	f.flusher = f.newCompactorWithConfig(Config{Store: catalog.NewStore(catalog.Config{Bucket: f.bucket}), DeletionDelay: time.Minute})
	*f.flusher.budget = *merge.NewBudget(1 << 30)
	f.sequence = model.LargeTenantSequence
	var node sync.WaitGroup
	t.Cleanup(node.Wait)
	node.Go(func() { _ = f.flusher.Run(t.Context()) })
	start := time.Now()
	lineCount := f.runLargeLoad(load)
	covered := model.TimeRange{Min: start.UnixNano(), Max: start.Add(load.duration).UnixNano()}
	manifest, err := f.flusher.store.ReadManifest(t.Context(), tenant)
	requireNoError(t, err)
	checkLimit := func(name string, actual, limit float64) {
		t.Logf("%s: %.3f", name, actual)
		if actual > limit {
			t.Errorf("%s is %.3f, expected at most %v", name, actual, limit)
		}
	}
	checkLimit("commits a second", float64(manifest.Version())/load.duration.Seconds(), 1)
	for _, stage := range []struct{ age, searched time.Duration }{
		{load.duration, 10 * time.Second}, {170 * time.Minute, 10 * time.Second}, {day, time.Minute},
	} {
		time.Sleep(time.Until(start.Add(stage.age)))
		var refs []block.Ref
		objects := f.listObjects(tenant)
		for _, object := range objects {
			refs = probe.AppendRefs(refs, object.Key(), f.readBlocks(object.Key(), object.Section))
		}
		t.Logf("after %s: %d objects, %d blocks; bytes of a request for all, a hot and a quiet service: %d, %d, %d", stage.age, len(objects), len(refs),
			f.measureRequestBytes(refs, ""), f.measureRequestBytes(refs, workload.GetServiceName(0)), f.measureRequestBytes(refs, workload.GetServiceName(9)))
		checkLimit("read amplification of "+stage.searched.String(), measureReadAmplification(refs, covered, stage.searched), 4)
	}
	m := &f.flusher.metrics
	writeCount := testutil.ToFloat64(m.level0.Entries) + testutil.ToFloat64(m.published.Entries) + testutil.ToFloat64(m.compacted.Entries)
	checkLimit("writes of a line", writeCount/float64(lineCount), 3.1)
}
