package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// PrintComparison writes the cost, the size and the search CPU time of subject, of peer, and their ratios. It returns
// an error unless both runs succeeded with the same workload and searches.
func PrintComparison(output io.Writer, subject, peer *Report) error {
	if problems := append(subject.ListProblems(), peer.ListProblems()...); len(problems) > 0 {
		return fmt.Errorf("cannot compare a run that failed: %s", strings.Join(problems, "; "))
	}
	lineCount := float64(subject.GetAcknowledged().Lines)
	if subject.Config.Workload != peer.Config.Workload || lineCount != float64(peer.GetAcknowledged().Lines) ||
		!slices.EqualFunc(subject.Suite, peer.Suite, func(a, b SuiteResult) bool { return a.Name == b.Name }) {
		return errors.New("cannot compare runs with different workloads, line counts or searches")
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(name string, value, peerValue float64) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.2f\n", name, value, peerValue, value/peerValue)
	}
	header := fmt.Sprintf("\t%s\t%s\tratio\n", subject.Config.Target.System, peer.Config.Target.System)
	for _, state := range []string{stateLoaded, stateCompacted} {
		var logSum, peerLogSum, count float64
		for index, result := range subject.Suite {
			if result.State != state {
				continue
			}
			if count == 0 {
				fmt.Fprint(table, "warm CPU ms, "+state+header)
			}
			milliseconds := result.Warm.CPUSeconds * 1000
			peerMilliseconds := peer.Suite[index].Warm.CPUSeconds * 1000
			printRow(result.Name, milliseconds, peerMilliseconds)
			logSum += math.Log(milliseconds)
			peerLogSum += math.Log(peerMilliseconds)
			count++
		}
		if count > 0 {
			printRow("geometric mean", math.Exp(logSum/count), math.Exp(peerLogSum/count))
			fmt.Fprintln(table)
		}
	}
	fmt.Fprint(table, "for each line"+header)
	microseconds := subject.sumCPUSeconds("") * 1e6 / lineCount
	printRow("CPU microseconds", microseconds, peer.sumCPUSeconds("")*1e6/lineCount)
	printRow("without the second's forced compaction", microseconds, peer.sumCPUSeconds(stageCompaction)*1e6/lineCount)
	printRow("stored bytes", float64(subject.StoredBytes)/lineCount, float64(peer.StoredBytes)/lineCount)
	return table.Flush()
}

// sumCPUSeconds returns the CPU time of all servers in all stages other than excludedStage.
func (r *Report) sumCPUSeconds(excludedStage string) (seconds float64) {
	for _, stage := range r.Stages {
		if stage.Name != excludedStage {
			seconds += sumValues(stage.CPUSeconds)
		}
	}
	return seconds
}
