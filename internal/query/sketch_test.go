package query_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/wire"
	"ringlog/internal/vfs"
)

// sketchWorld is a metricWorld with lines of words and IDs, in objects whose every block has a sketch with a phrase filter.
type sketchWorld struct {
	*metricWorld
	cache     *diskcache.Cache
	directory string
	layout    runLayout
	lines     []string
}

func newSketchWorld(t *testing.T, seed uint64) *sketchWorld {
	w := &sketchWorld{directory: t.TempDir()}
	w.cache = mustSucceed(diskcache.Open(diskcache.Config{Directory: w.directory, GetFreeBytes: vfs.GetFreeBytes}))
	w.metricWorld = newMetricWorld(t, seed, w.cache)
	w.layout = runLayout{
		isChecked: true, withTimestamps: true, objectEntries: choose(w.random, 150, 1000), cache: w.cache,
		options: block.WriterOptions{
			Codec: block.CodecShred, BlockBytes: choose(w.random, 4<<10, 64<<10), MinServiceBytes: choose(w.random, 0, 2<<10),
			MinShreddedBytes: choose(w.random, 0, 0, 4<<10), HasSearchPrefix: true,
		},
	}
	return w
}

// The names are prefixes of each other, and one is empty, because the lists compare services in the order of their keys.
var sketchServices = []string{"", "a", "a-b", "ab", "b"}

func generateSketchLine(random *rand.Rand) string {
	words := strings.Fields("cache miss for user order payment Declined retry after timeout größe K")
	phrase := choose(random, words...) + " " + choose(random, words...) + " " + choose(random, words...)
	return fmt.Sprintf(choose(random,
		`{"msg":"%s","trace":"%016x%016x","n":%d}`, `level=info msg="%s" id=%016x order=ORD-%X n=%d`, `%s: request %016x/%x took %dms`,
	), phrase, random.Uint64(), random.Uint64(), random.IntN(1000))
}

// sendLines sends a push with an entry for each of some streams, at about the given second.
func (w *sketchWorld) sendLines(second, partition int) {
	var runs []model.Run
	for _, stream := range w.random.Perm(2 * len(sketchServices))[:4] {
		run := model.Run{Key: newKey("service_name", sketchServices[stream/2], "pod", fmt.Sprint(stream%2), "env", "prod")}
		for index := range int64(1 + w.random.IntN(30)) {
			w.lines = append(w.lines, generateSketchLine(w.random))
			timestamp := testStart + int64(second)*1e9 + int64(len(w.lines)) + index*1e7
			run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: []byte(w.lines[len(w.lines)-1])})
		}
		runs = append(runs, run)
	}
	w.pushes = append(w.pushes, runs)
	w.sendPush(runs, partition)
}

func (w *sketchWorld) publishLines(fromSecond, toSecond int) {
	for second := fromSecond; second < toSecond; second++ {
		if w.sendLines(second, 0); w.random.IntN(4) == 0 {
			w.sendPush(choose(w.random, w.pushes...), 0)
		}
		if second%5 == 4 {
			w.flushPartition(0, 0)
			w.publishRun(0, w.layout)
		}
	}
}

// drawFilter returns a filter for a part of a stored line, or of a similar one.
func (w *sketchWorld) drawFilter() string {
	drawText := func() string {
		line := []rune(choose(w.random, choose(w.random, w.lines...), choose(w.random, w.lines...), generateSketchLine(w.random)))
		line = line[w.random.IntN(len(line)):]
		return string(line[:min(len(line), 1+w.random.IntN(70))])
	}
	switch w.random.IntN(6) {
	case 0:
		return fmt.Sprintf(`|= %q or %q`, drawText(), drawText())
	case 1:
		return fmt.Sprintf(`|~ %q`, `(?i)\Q`+strings.ToUpper(drawText()))
	case 2:
		return fmt.Sprintf(`|= %q != %q`, drawText(), drawText())
	}
	return fmt.Sprintf(`|= %q`, drawText())
}

// checkSearch compares a log query and a count with the entries of the model. It returns the statistics of the log query.
func (w *sketchWorld) checkSearch(t *testing.T, text string, timeRange model.TimeRange) wire.Statistics {
	t.Helper()
	request := newLogRequest(text, logs.Forward, logs.MaxLimit)
	request.TimeRange = timeRange
	var expected, actual []string
	processor := request.Query.Log.NewProcessor()
	for key, entries := range w.streams {
		processor.SetStream(model.StreamKey(key))
		for _, entry := range entries {
			if timeRange.Contains(entry.Timestamp) && request.Query.Log.Selector().Matches(model.StreamKey(key)) && processor.Matches(&entry) {
				expected = append(expected, string(entry.Line))
			}
		}
	}
	result := mustSucceed(choose(w.random, w.queriers...).Logs.QueryLogs(t.Context(), request))
	for _, entry := range result.Entries {
		actual = append(actual, entry.Line)
	}
	if slices.Sort(expected); !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		t.Fatalf("%s in %v returned %q, expected %q", text, timeRange, actual, expected)
	}
	w.checkQuery(t, `sum by (service_name) (count_over_time(`+text+`[5s]))`, logql.Steps{Start: timeRange.Min, End: timeRange.Min + 30e9, Step: 5e9})
	return result.Statistics
}

func (w *sketchWorld) checkRandomSearches(t *testing.T) {
	t.Helper()
	for range 25 {
		selector := choose(w.random, `{env="prod"}`, `{service_name=~"a.*"}`, fmt.Sprintf(`{env="prod", service_name=%q}`, choose(w.random, sketchServices...)))
		start := testStart + w.random.Int64N(25e9)
		w.checkSearch(t, selector+w.drawFilter(), choose(w.random, testRange, model.TimeRange{Min: start, Max: start + w.random.Int64N(10e9)}))
	}
}

func (w *sketchWorld) clearMemoryCaches() {
	for _, node := range w.queriers {
		node.config.Memory.ClearCache()
	}
}

func TestSketchesChangeNoResult(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newSketchWorld(t, seed)
			w.publishLines(0, 22)
			w.checkRandomSearches(t)

			stored := w.streams
			w.deletions.Store(&model.Deletions{{Query: `{env="prod"} |= "payment"`, TimeRange: model.AllTime}})
			w.streams = map[string][]model.Entry{}
			for key, entries := range stored {
				w.streams[key] = slices.DeleteFunc(slices.Clone(entries), func(entry model.Entry) bool { return bytes.Contains(entry.Line, []byte("payment")) })
			}
			w.checkRandomSearches(t)
			w.deletions.Store(nil)
			w.streams = stored

			// The sketches end each file.
			for _, path := range mustSucceed(filepath.Glob(filepath.Join(w.directory, "*"))) {
				data := mustSucceed(os.ReadFile(path))
				clear(data[max(len(data)-1-w.random.IntN(2000), 0) : len(data)-4*w.random.IntN(2)])
				mustSucceed(0, os.WriteFile(path, data, 0o600))
			}
			w.clearMemoryCaches()
			w.checkRandomSearches(t)
			w.publishLines(22, 30)
			w.checkRandomSearches(t)
		})
	}
}

func TestFirstSearchSkipsTheObjectsOfAnEncoderAndLaterOnesAfterTheLossOfItsCache(t *testing.T) {
	t.Parallel()
	w := newSketchWorld(t, 1)
	w.layout.options.MinShreddedBytes, w.layout.options.BlockBytes = 0, 64<<10
	w.publishLines(0, 20)
	for _, text := range []string{"OutOfMemoryError", "retry until the order is paid", "0123456789abcdef0123456789abcdef"} {
		if statistics := w.checkSearch(t, fmt.Sprintf(`{env="prod"} |= %q`, text), testRange); statistics.ProcessedBytes+statistics.BucketRequests > 0 {
			t.Errorf("the first search for %q has the statistics %+v, expected no processed byte and no request", text, statistics)
		}
	}

	mustSucceed(0, w.cache.EraseObjects(func(key string) bool {
		tenant, _ := catalog.ParseKeyTenant(key)
		return tenant == testTenant
	}))
	if paths := mustSucceed(filepath.Glob(filepath.Join(w.directory, "*"))); len(paths) > 0 {
		t.Errorf("the erasure of the tenant left the files %v", paths)
	}
	w.clearMemoryCaches()
	const text = `{env="prod"} |= "OutOfMemoryError"`
	if statistics := w.checkSearch(t, text, testRange); statistics.ProcessedBytes == 0 {
		t.Errorf("the search after the erasure has the statistics %+v, expected processed bytes", statistics)
	}
	for deadline := time.Now().Add(time.Minute); w.checkSearch(t, text, testRange).ProcessedBytes > 0; {
		if time.Now().After(deadline) {
			t.Fatal("the searches of one minute did not build every sketch")
		}
	}
}

func TestProcessedBytesOmitSkippedData(t *testing.T) {
	t.Parallel()
	w := newSketchWorld(t, 1)
	w.layout.options.MinShreddedBytes, w.layout.options.BlockBytes, w.layout.objectEntries, w.layout.cache = 0, 1<<20, 1<<20, nil
	for second := range 100 {
		w.sendLines(second, 0)
	}
	w.flushPartition(0, 0)
	w.publishRun(0, w.layout)
	rawBytes := int64(len(strings.Join(w.lines, "")))
	getProcessedBytes := func(grouping, filter string) int64 {
		text := fmt.Sprintf(`sum %s (count_over_time({env="prod"} %s [1h]))`, grouping, filter)
		return w.checkQuery(t, text, logql.Steps{Start: testRange.Max - 1, End: testRange.Max - 1}).ProcessedBytes
	}
	if actual := getProcessedBytes("", `|= "0123456789abcdef0123456789abcdef"`); actual <= 0 || actual > rawBytes/10 {
		t.Errorf("a cold search for an ID processed %d of %d bytes, expected up to a tenth", actual, rawBytes)
	}
	for _, grouping := range []string{"", "by (pod)"} {
		if actual := getProcessedBytes(grouping, ""); actual != 0 {
			t.Errorf("a count %s processed %d bytes, expected 0", grouping, actual)
		}
	}
	for _, filter := range []string{`|= "order"`, `|~ "\\d{3}"`, `| logfmt | n > 5`} {
		if actual := getProcessedBytes("", filter); actual != rawBytes {
			t.Errorf("a count with %s processed %d bytes, expected %d", filter, actual, rawBytes)
		}
	}
}
