package bench

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
)

func TestPercentilesAreUpperBoundsWithinTwoPercent(t *testing.T) {
	var halves [2]Histogram
	for milliseconds := range 1000 {
		halves[milliseconds%2].addSample(time.Duration(milliseconds+1) * time.Millisecond)
	}
	halves[0].addHistogram(halves[1])
	for percent, expected := range map[float64]time.Duration{50: 500 * time.Millisecond, 99: 990 * time.Millisecond, 100: time.Second} {
		if actual := halves[0].GetPercentile(percent); actual < expected || actual > min(time.Second, expected*102/100) {
			t.Errorf("percentile %v is %s; expected %s", percent, actual, expected)
		}
	}
}

func newGeneratorReport(generatorIndex int, latency time.Duration) *Report {
	cell := Cell{CellKey: CellKey{operationPush, groupQuiet, 0, generatorIndex}, Outcomes: Outcomes{Succeeded: 1}, Volume: Volume{1000, 2e6}}
	cell.Latency.addSample(latency)
	report := &Report{Version: reportVersion, GeneratorIndexes: []int{generatorIndex}, LoadDuration: 10 * time.Second,
		Cells: []Cell{cell}, ViolationCount: generatorIndex, CheckedAnswerCount: 5,
		Config: Config{Window: 10 * time.Second, Workload: workload.Config{GeneratorCount: 2}}}
	if generatorIndex == 0 {
		counters := map[string]float64{bucketRequestsMetric: 3, bucketBytesMetric: 15e5, bucketWrittenBytesMetric: 1e6, crossZoneBytesMetric: 4e5}
		report.Stages = []Stage{{Name: "load", Duration: time.Second, CPUSeconds: map[string]float64{"node-0": 1, "objstore": 0.5}, Counters: counters},
			{Name: "flush", Duration: time.Second, CPUSeconds: map[string]float64{"node-0": 0.5}, Counters: counters}}
		report.StoredBytes, report.Level0Entries = 1e6, 2020
	}
	return report
}

func formatReport(t *testing.T, report *Report, options PrintOptions) string {
	var text strings.Builder
	if err := report.PrintText(&text, options); err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile(` +`).ReplaceAllString(text.String(), " ")
}

func TestMergedReportsGiveTotals(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := newGeneratorReport(0, 10*time.Millisecond).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	first, err := ReadReport(path)
	if err != nil {
		t.Fatal(err)
	}
	if text := formatReport(t, first, PrintOptions{}); strings.Contains(text, "per CPU-second") {
		t.Errorf("the report of one of two generators states a cost:\n%s", text)
	}
	merged, err := MergeReports([]*Report{newGeneratorReport(1, 5*time.Second), first})
	if err != nil {
		t.Fatal(err)
	}
	text := formatReport(t, merged, PrintOptions{ExcludedNodes: []int{1}})
	for _, expected := range []string{"push quiet 1 0 0 0 0 0 10.0 10.0 10.0 10.0 0.0 100 lines/s", "1000 lines per CPU-second, 2.0 raw MB per CPU-second",
		"nodes only 750.0 µs per line", "6 requests; 1000.0 bytes written and 500.0 read per line, 3.00 times", "between zones 400.0 bytes",
		"500.0 stored bytes per line, 0.250 of raw", "1.010 copies per entry", "1 violations in 10 answers"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text)
		}
	}
	if _, err := MergeReports([]*Report{first, first}); err == nil {
		t.Error("two reports of one generator were merged")
	}
}

func TestParseFault(t *testing.T) {
	for text, expected := range map[string]Fault{
		"kill:1@30s":       {Action: actionKill, NodeIndex: 1, Start: 30 * time.Second},
		"pause:12@1m+20s":  {Action: actionPause, NodeIndex: 12, Start: time.Minute, Duration: 20 * time.Second},
		"link=200ms:1@1s":  {Action: actionSlowLink, Delay: 200 * time.Millisecond, NodeIndex: 1, Start: time.Second},
		"slow:bucket@1s":   {Action: actionSlowBucket, NodeIndex: bucketIndex, Start: time.Second},
		"cpu=55%:rank2@1s": {Action: actionThrottle, Speed: 0.55, NodeIndex: 2, IsRank: true, Start: time.Second},
	} {
		if actual, err := ParseFault(text); actual != expected || err != nil {
			t.Errorf("ParseFault(%q) = %+v, %v; expected %+v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"kill:1", "crash:1@1s", "kill:1@30", "kill:-1@1s", "pause:1@1s+", "cpu=0%:1@1s", "kill:rank3@1s", "slow:1@1s", "kill:bucket@1s"} {
		if actual, err := ParseFault(text); err == nil {
			t.Errorf("ParseFault(%q) = %+v; expected an error", text, actual)
		}
	}
}
