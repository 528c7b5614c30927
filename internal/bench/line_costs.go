package bench

import (
	"fmt"
	"io"
	"strings"
)

// printLineCosts prints the CPU time of the nodes and the network traffic, over all stages.
func (r *Report) printLineCosts(table io.Writer, lineCount float64) {
	var nodeSeconds float64
	counters := map[string]float64{}
	for _, stage := range r.Stages {
		for name, seconds := range stage.CPUSeconds {
			if !strings.HasPrefix(name, objstoreName) {
				nodeSeconds += seconds
			}
		}
		for name, increase := range stage.Counters {
			counters[name] += increase
		}
	}
	fmt.Fprintf(table, "nodes only\t%.1f µs per line\n", nodeSeconds*1e6/lineCount)
	if total, written := counters[bucketBytesMetric], counters[bucketWrittenBytesMetric]; total > 0 {
		fmt.Fprintf(table, "bucket traffic\t%s requests; %.1f bytes written and %.1f read per line",
			formatCount(counters[bucketRequestsMetric]), written/lineCount, (total-written)/lineCount)
		// Before the compaction, the stored bytes include objects that await their deletion.
		if r.StoredBytes > 0 && !r.Config.SkipsCompaction {
			fmt.Fprintf(table, ", %.2f times the stored bytes", total/float64(r.StoredBytes))
		}
		fmt.Fprintln(table)
	}
	if total := counters[crossZoneBytesMetric]; total > 0 {
		fmt.Fprintf(table, "between zones\t%.1f bytes per line\n", total/lineCount)
	}
}
