package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/bench/machine"
)

// PrintOptions select and divide the operations in the printed table.
type PrintOptions struct {
	// From and To select the windows that begin in From <= time < To after the start of the load. To of 0 is no limit.
	From, To time.Duration
	// ExcludedNodes omits the operations whose first attempt went to one of these nodes.
	ExcludedNodes    []int
	ByWindow, ByNode bool
	// Machines add the tables of where the time went. MetricPattern, unless it is nil, selects further rows for them.
	Machines      []*machine.Record
	MetricPattern *regexp.Regexp
}

// PrintText writes r for a human reader. The last rows are the headline figures and the verdict.
func (r *Report) PrintText(output io.Writer, options PrintOptions) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	cells := slices.DeleteFunc(slices.Clone(r.Cells), func(cell Cell) bool {
		return !r.selectsWindow(options, cell.Window) || slices.Contains(options.ExcludedNodes, cell.Node)
	})
	if options.ByWindow || r.LoadDuration > r.Config.getPeriod()+r.Config.Window {
		r.printOperations(table, options, cells, "window", func(key CellKey) CellKey {
			return CellKey{Operation: key.Operation, Group: key.Group, Window: key.Window - key.Window%r.getRowWindowCount(options)}
		})
	}
	if options.ByNode {
		r.printOperations(table, options, cells, "node", func(key CellKey) CellKey { key.Window = 0; return key })
	}
	r.printOperations(table, options, cells, "", func(key CellKey) CellKey { key.Node, key.Window = 0, 0; return key })
	r.printWindowUsage(table, options)
	r.printServers(table, options)
	r.printTimeTable(table, options, cells)
	r.printSuite(table)
	for _, key := range slices.Sorted(maps.Keys(r.FirstErrors)) {
		fmt.Fprintf(table, "first error (%s): %s\n", key, r.FirstErrors[key])
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "VIOLATION: %s\n", violation)
	}
	r.printRuleRates(table)
	r.printSummary(table)
	return table.Flush()
}

func (r *Report) selectsWindow(options PrintOptions, window int) bool {
	start := time.Duration(window) * r.Config.Window
	return start >= options.From && (options.To == 0 || start < options.To)
}

// getSelectedSeconds returns the length of the part of the load that the selected windows cover.
func (r *Report) getSelectedSeconds(options PrintOptions) (seconds float64) {
	for window := 0; time.Duration(window)*r.Config.Window < r.LoadDuration; window++ {
		if r.selectsWindow(options, window) {
			seconds += min(r.Config.Window, r.LoadDuration-time.Duration(window)*r.Config.Window).Seconds()
		}
	}
	return seconds
}

func formatMilliseconds(duration time.Duration) string {
	if duration == forever {
		return "inf"
	}
	return strconv.FormatFloat(duration.Seconds()*1000, 'f', 1, 64)
}

func formatCount(count float64) string { return humanize.Comma(int64(math.Round(count))) }

// printOperations prints the sums of cells by getKey. division is "window", "node" or "".
func (r *Report) printOperations(table io.Writer, options PrintOptions, cells []Cell, division string, getKey func(CellKey) CellKey) {
	fmt.Fprintf(table, "operation\ttenants\t%s\tok\tfailed\tdropped\t429\t503\terrors\tp50 ms\tp90 ms\tp99 ms\tmax ms\tlag p99 ms\tgoodput\n", division)
	for _, cell := range aggregateCells(cells, getKey) {
		part, seconds := "", r.getSelectedSeconds(options)
		switch start := time.Duration(cell.Window) * r.Config.Window; division {
		case "window":
			end := start + time.Duration(r.getRowWindowCount(options))*r.Config.Window
			part, seconds = start.String(), r.getSelectedSeconds(PrintOptions{From: max(start, options.From), To: min(end, cmp.Or(options.To, end))})
			if seconds < r.Config.Window.Seconds()/2 {
				seconds = 0 // the remainder after the last window is too short for a rate
			}
		case "node":
			if part = strconv.Itoa(cell.Node); cell.Node == otherNodesIndex {
				part = "others"
			}
		}
		goodput := ""
		if cell.Operation == operationPush && cell.Lines > 0 && seconds > 0 {
			goodput = fmt.Sprintf("%s lines/s", formatCount(float64(cell.Lines)/seconds))
			if cell.Group == groupBurst && r.Config.Load.Preload == 0 {
				goodput += fmt.Sprintf(", %.2fx baseline", float64(cell.RawBytes)/seconds/r.BurstBaseline)
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t", cell.Operation, cell.Group, part,
			cell.Succeeded, cell.Failed, cell.Dropped, cell.Refusals, cell.Unavailable, cell.Errors)
		for _, percent := range []float64{50, 90, 99, 100} {
			fmt.Fprint(table, formatMilliseconds(cell.Latency.GetPercentile(percent)), "\t")
		}
		fmt.Fprintf(table, "%s\t%s\n", formatMilliseconds(cell.Lag.GetPercentile(99)), goodput)
	}
	fmt.Fprintln(table)
}

// getRowWindowCount returns the number of windows in a row of a table by time.
func (r *Report) getRowWindowCount(options PrintOptions) int {
	if options.ByWindow {
		return 1
	}
	return r.getPeriodWindowCount()
}

// printWindowUsage prints the CPU use of all servers, and the traffic between the nodes and the bucket, by time.
func (r *Report) printWindowUsage(table io.Writer, options PrintOptions) {
	if len(r.Windows) == 0 {
		return
	}
	fmt.Fprintln(table, "window\tcores\tbucket requests/s\tGETs/s\tread MB/s\twritten MB/s")
	var start time.Duration
	for windows := range slices.Chunk(r.Windows, r.getRowWindowCount(options)) {
		duration := time.Duration(len(windows)) * r.Config.Window
		rates := map[string]float64{}
		for _, window := range windows {
			rates[cpuMetric] += sumValues(window.CPUSeconds) / duration.Seconds()
			for name, increase := range window.Counters {
				rates[name] += increase / duration.Seconds()
			}
		}
		fmt.Fprintf(table, "%s\t%.2f\t%.0f\t%.0f\t%.1f\t%.1f\n", start, rates[cpuMetric], rates[bucketRequestsMetric],
			rates[bucketReadsMetric]+rates[bucketRangeReadsMetric],
			(rates[bucketBytesMetric]-rates[bucketWrittenBytesMetric])/1e6, rates[bucketWrittenBytesMetric]/1e6)
		start += duration
	}
	fmt.Fprintln(table)
}

// printServers prints the CPU time of each server in all stages, and its mean use in the selected, complete windows.
func (r *Report) printServers(table io.Writer, options PrintOptions) {
	if len(r.PeakRSS) == 0 {
		return
	}
	fmt.Fprintln(table, "server\tCPU s\tcores in the selected windows\tpeak RSS")
	names := slices.SortedFunc(maps.Keys(r.PeakRSS), compareNames)
	var nodeCores []float64
	for _, name := range names {
		var cpuSeconds, windowCPUSeconds, windowSeconds float64
		for _, stage := range r.Stages {
			cpuSeconds += stage.CPUSeconds[name]
		}
		for window, usage := range r.Windows {
			if r.selectsWindow(options, window) {
				windowCPUSeconds, windowSeconds = windowCPUSeconds+usage.CPUSeconds[name], windowSeconds+r.Config.Window.Seconds()
			}
		}
		cores := "-"
		if windowSeconds > 0 {
			cores = fmt.Sprintf("%.2f", windowCPUSeconds/windowSeconds)
			if slices.Contains(r.ShardNodes, name) {
				nodeCores = append(nodeCores, windowCPUSeconds/windowSeconds)
			}
		}
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%s\n", name, cpuSeconds, cores, humanize.IBytes(uint64(r.PeakRSS[name])))
	}
	if len(nodeCores) > 1 {
		var sum float64
		for _, cores := range nodeCores {
			sum += cores
		}
		fmt.Fprintf(table, "shard of the largest tenant: the busiest node uses %.2fx the mean CPU of its %d nodes\n", slices.Max(nodeCores)*float64(len(nodeCores))/sum, len(nodeCores))
	}
	fmt.Fprintln(table)
}

func (r *Report) printSuite(table io.Writer) {
	if len(r.Suite) == 0 {
		return
	}
	fmt.Fprintln(table, "search\tdata\tfirst ms\tfirst CPU ms\twarm ms\twarm CPU ms")
	for _, result := range r.Suite {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%s\t%.1f\n", result.Name, result.State, formatMilliseconds(result.First.Latency),
			result.First.CPUSeconds*1000, formatMilliseconds(result.Warm.Latency), result.Warm.CPUSeconds*1000)
	}
	fmt.Fprintln(table)
	if !r.Config.Load.SpansMonth {
		return
	}
	fmt.Fprintln(table, "search\tfirst GETs\tfirst MB\twarm GETs\twarm MB")
	for _, result := range r.Suite {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%d\t%.1f\n", result.Name,
			result.First.ReadCount, float64(result.First.ReadBytes)/1e6, result.Warm.ReadCount, float64(result.Warm.ReadBytes)/1e6)
	}
	fmt.Fprintln(table)
}

func (r *Report) printSummary(table io.Writer) {
	total := r.GetAcknowledged()
	lineCount, rawBytes := float64(total.Lines), float64(total.RawBytes)
	fmt.Fprintf(table, "system\t%s, %d of %d generators\n", r.Config.Target.System, len(r.GeneratorIndexes), r.Config.Workload.GeneratorCount)
	fmt.Fprintf(table, "acknowledged\t%s lines, %s in %.1f s\n", formatCount(lineCount), humanize.Bytes(uint64(rawBytes)), r.LoadDuration.Seconds())
	for _, cell := range aggregateCells(r.Cells, func(CellKey) CellKey { return CellKey{} }) {
		if refusals := cell.RefusalLatency; refusals.Max > 0 {
			fmt.Fprintf(table, "expected refusals\t%d, with a p99 of %s ms\n", sumValues(refusals.Buckets), formatMilliseconds(refusals.GetPercentile(99)))
		}
	}
	if r.Config.Scenario.ExpectsOverload {
		lineRates, searchRates := r.measureGoodput()
		fmt.Fprintf(table, "goodput in the overload\t%.0f lines/s, %.1f searches/s\n", lineRates, searchRates)
	}
	cpuSeconds := r.sumCPUSeconds("")
	var stageCosts []string
	for _, stage := range r.Stages {
		stageCosts = append(stageCosts, fmt.Sprintf("%s %.2f in %.1f s", stage.Name, sumValues(stage.CPUSeconds), stage.Duration.Seconds()))
	}
	// The figures of only some servers, generators or stages would be wrong.
	if cpuSeconds > 0 && lineCount > 0 && len(r.MissingSamples)+len(r.Failures) == 0 && r.CheckComplete() == nil {
		if r.Config.SkipsCompaction {
			stageCosts = append(stageCosts, "final compaction excluded")
		}
		if r.Config.hasSearches() {
			stageCosts = append(stageCosts, "searches included")
		}
		fmt.Fprintf(table, "CPU seconds\t%.2f (%s); verification %.2f, not counted\n", cpuSeconds, strings.Join(stageCosts, ", "), r.VerificationCPUSeconds)
		fmt.Fprintf(table, "cost\t%.0f lines per CPU-second, %.1f raw MB per CPU-second\n", lineCount/cpuSeconds, rawBytes/1e6/cpuSeconds)
		if last := r.Stages[len(r.Stages)-1]; last.Name == stageCompaction {
			fmt.Fprintf(table, "before the forced compaction\t%.0f lines/CPU-s\n", lineCount/(cpuSeconds-sumValues(last.CPUSeconds)))
		}
		if stored := float64(r.StoredBytes); stored > 0 {
			fmt.Fprintf(table, "storage\t%.1f stored bytes per line, %.3f of raw, %s\n", stored/lineCount, stored/rawBytes, humanize.Bytes(uint64(stored)))
		}
		r.printLineCosts(table, lineCount)
		if r.Level0Entries > 0 {
			fmt.Fprintf(table, "level 0\t%.3f copies per entry\n", float64(r.Level0Entries)/lineCount)
		}
	}
	for _, verification := range r.Verifications {
		tenantCount := r.Config.Workload.TenantCount
		if r.Config.VerifiesTotals {
			tenantCount = verification.TotalCount
		}
		fmt.Fprintf(table, "after %s\tcounts of %d tenants checked, %s lines compared in %.1f s\n", verification.AfterStage,
			tenantCount, formatCount(float64(verification.ComparedLineCount)), verification.Duration.Seconds())
	}
	fmt.Fprintf(table, "checker\t%d violations in %d answers\n", r.ViolationCount, r.CheckedAnswerCount)
}
