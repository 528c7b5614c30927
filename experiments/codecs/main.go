// Command codecs compares the block codecs: stored size, and speed of writing, scanning and searching an object. It
// measures the benchmark workloads, and any log files that are given as arguments. journal/decisions/block-codecs.md and
// journal/decisions/split-search.md have the results.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/model"
)

const (
	workloadBytes = 24 << 20
	repeatCount   = 5
	startTime     = int64(1.8e18)
)

func main() {
	blockBytes := flag.Int("block-bytes", block.DefaultBlockBytes, "uncompressed size of a block")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	fmt.Println("Speeds are MB of lines for each CPU-second.")
	fmt.Println("| Data | Codec | Ratio | Write | Scan | Absent word | Rare word | Rare number | Word in 1% | Common word | Count 1% | Count common |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|")
	for _, name := range []string{"mixed", "long", "bulk"} {
		printRows(name, generateRuns(name), *blockBytes)
	}
	for _, path := range flag.Args() {
		printRows(filepath.Base(path), readRuns(path), *blockBytes)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// generateRuns returns the lines that the largest tenant of a workload pushes, at 10 pushes a second.
func generateRuns(name string) []model.Run {
	preset, err := workload.GetPreset(name)
	check(err)
	generator, err := workload.New(preset.Config)
	check(err)
	streams := map[string][]model.Entry{}
	for index := 0; index*preset.LinesPerPush*preset.LineBytes < workloadBytes; index++ {
		push := workload.Push{Index: index, Timestamp: startTime + int64(index)*1e8}
		for line := range generator.GetLines(push) {
			key := string(model.AppendStreamKey(nil, model.Labels{
				{Name: workload.PodLabel, Value: generator.GetPodName(line)},
				{Name: model.ServiceNameLabel, Value: workload.GetServiceName(line.Service)},
			}))
			streams[key] = append(streams[key], model.Entry{
				Timestamp: line.Timestamp, Arrival: push.Timestamp / 1e3, Line: generator.AppendText(nil, line), Level: line.GetLevel(),
			})
		}
	}
	var runs []model.Run
	for _, key := range slices.Sorted(maps.Keys(streams)) {
		runs = append(runs, model.Run{Key: model.StreamKey(key), Entries: streams[key]})
	}
	return runs
}

// readRuns returns the lines of a file as one stream, with evenly spaced timestamps.
func readRuns(path string) []model.Run {
	data, err := os.ReadFile(path)
	check(err)
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "file", Value: filepath.Base(path)}})}
	for line := range bytes.Lines(data) {
		run.Entries = append(run.Entries, model.Entry{Timestamp: startTime + int64(len(run.Entries)), Line: bytes.TrimRight(line, "\r\n")})
	}
	return []model.Run{run}
}

func printRows(name string, runs []model.Run, blockBytes int) {
	searches := selectSearches(runs)
	for _, codec := range []block.Codec{block.CodecZstd, block.CodecMinLZ, block.CodecShred} {
		codecName := []string{block.CodecZstd: "zstd", block.CodecMinLZ: "MinLZ", block.CodecShred: "Shred"}[codec]
		var object []byte
		var section model.Section
		writeTime := measureFastest(func() {
			object, section = writeObject(object, runs, block.WriterOptions{Codec: codec, BlockBytes: blockBytes})
		})
		verifyObject(object, section, runs)
		rawBytes := float64(section.RawBytes)
		fmt.Printf("| %s | %s | %.2f | %.0f |", name, codecName, rawBytes/float64(len(object)), rawBytes/writeTime.Seconds()/1e6)
		for _, current := range searches {
			searchTime := measureFastest(func() { current.verify(object, section) })
			fmt.Printf(" %.0f |", rawBytes/searchTime.Seconds()/1e6)
		}
		fmt.Println()
	}
}

func getCPUTime() time.Duration {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// measureFastest returns the least CPU time of several calls of run.
func measureFastest(run func()) time.Duration {
	fastest := time.Hour
	for range repeatCount {
		start := getCPUTime()
		run()
		fastest = min(fastest, getCPUTime()-start)
	}
	return fastest
}

func writeObject(buffer []byte, runs []model.Run, options block.WriterOptions) ([]byte, model.Section) {
	writer := block.NewObjectWriter(buffer, options)
	for _, run := range runs {
		check(writer.WriteRun(run))
	}
	info, err := writer.EndSection("tenant")
	check(err)
	object, _, err := writer.Finish()
	check(err)
	return object, info.Section
}

func scanObject(object []byte, section model.Section, options block.ScanOptions, visit func(model.Run)) {
	read := block.NewBytesReader(object, 0)
	index, err := block.ReadIndex(section, read)
	check(err)
	it := block.Merge([]block.Source{block.NewSectionSource(index.GetBlocks(), read, 1<<20)}, options)
	defer it.Close()
	for it.Next() {
		visit(it.Run())
	}
	check(it.Err())
}

func verifyObject(object []byte, section model.Section, runs []model.Run) {
	var expected []model.Entry
	for _, run := range runs {
		expected = append(expected, run.Entries...)
	}
	scanObject(object, section, block.ScanOptions{TimeRange: model.AllTime}, func(run model.Run) {
		for _, entry := range run.Entries {
			if len(expected) == 0 || model.CompareEntries(&entry, &expected[0]) != 0 {
				log.Fatalf("unexpected line %q", entry.Line)
			}
			expected = expected[1:]
		}
	})
	if len(expected) > 0 {
		log.Fatalf("%d lines are missing", len(expected))
	}
}
