package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bench/machine"
)

const (
	backlogMetric = "ringlog_ingester_backlog_bytes"
	// maxWaitRowCount bounds the rows for the functions in which requests of one kind wait.
	maxWaitRowCount = 6
	// warmUpFraction is the first part of the time before a burst, which gets its own column.
	warmUpFraction = 0.5
)

// timeTable prints where the time of a run went, from its report and the records of its machines.
type timeTable struct {
	*Report
	options PrintOptions
	byRole  map[string][]*machine.Record
	byName  map[string]*machine.Record
	columns []column
}

// column is a part of the run. Those of the load consist of whole windows.
type column struct {
	name string
	machine.Interval
	cells []Cell
}

func (r *Report) printTimeTable(table io.Writer, options PrintOptions, cells []Cell) {
	if len(options.Machines) == 0 || r.StartTime.IsZero() {
		return
	}
	t := &timeTable{Report: r, options: options, byRole: map[string][]*machine.Record{}, byName: map[string]*machine.Record{}}
	for _, record := range slices.SortedFunc(slices.Values(options.Machines), func(a, b *machine.Record) int { return compareNames(a.Name, b.Name) }) {
		t.byRole[record.GetRole()], t.byName[record.Name] = append(t.byRole[record.GetRole()], record), record
	}
	t.divideRun(cells)
	t.printMachines(table)
	t.printPhases(table)
	t.printRow(table, "where the time goes", func(c column) string { return c.name })
	t.printRow(table, "seconds", func(c column) string {
		return fmt.Sprintf("%.0f to %.0f", c.Start.Sub(t.StartTime).Seconds(), c.End.Sub(t.StartTime).Seconds())
	})
	t.printRequests(table)
	t.printCosts(table)
	for _, role := range []string{RoleNode, RoleStore, RoleGenerator} {
		t.printMachineUse(table, role)
	}
	t.printWaits(table, machine.KindPush)
	t.printWaits(table, machine.KindQuery)
	t.printSlowestNodes(table)
	t.printMetrics(table)
	fmt.Fprintln(table)
}

// compareNames orders node-2 before node-10.
func compareNames(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

func (t *timeTable) getInterval(start, end time.Duration) machine.Interval {
	return machine.Interval{Start: t.StartTime.Add(start), End: t.StartTime.Add(end)}
}

// divideRun cuts the load where the burst or the first fault begins or the burst ends, and adds the later stages.
func (t *timeTable) divideRun(cells []Cell) {
	config, loadEnd := &t.Config, t.LoadDuration
	if config.isOpenLoop() {
		loadEnd = min(loadEnd, config.getOpenLoopDuration())
	}
	names := map[time.Duration]string{0: "load"}
	addColumn := func(start time.Duration, name string) {
		if start = start.Truncate(config.Window); start < loadEnd {
			names[start] = name
		}
	}
	if config.hasBurst() {
		addColumn(0, "warm-up")
		addColumn(time.Duration(warmUpFraction*float64(config.Noise.Start)), "baseline")
		addColumn(config.Noise.Start, "burst")
	}
	if len(config.Faults) > 0 {
		addColumn(config.Faults[0].Start, "from the first fault")
	}
	if config.hasBurst() && config.Noise.Duration > 0 {
		addColumn(config.getNoiseEnd(loadEnd), "recovery")
		addColumn(config.getNoiseEnd(loadEnd)+maxRecoveryTime, "after the burst")
	}
	starts := append(slices.Sorted(maps.Keys(names)), loadEnd)
	for index, start := range starts[:len(starts)-1] {
		selected := slices.DeleteFunc(slices.Clone(cells), func(cell Cell) bool { return !config.overlapsWindow(cell.Window, start, starts[index+1]) })
		t.columns = append(t.columns, column{names[start], t.getInterval(start, starts[index+1]), selected})
	}
	for _, s := range t.Stages {
		if s.StartTime.After(t.StartTime) {
			t.columns = append(t.columns, column{name: s.Name, Interval: machine.Interval{Start: s.StartTime, End: s.StartTime.Add(s.Duration)}})
		}
	}
	for _, v := range t.Verifications {
		t.columns = append(t.columns, column{name: "count", Interval: machine.Interval{Start: v.StartTime, End: v.StartTime.Add(v.Duration)}})
	}
	slices.SortFunc(t.columns, func(a, b column) int { return a.Start.Compare(b.Start) })
}

// printRow prints nothing if no column has a value. A quotient without a divisor has none.
func (t *timeTable) printRow(table io.Writer, name string, format func(column) string) {
	row, hasValue := name, false
	for _, c := range t.columns {
		text := format(c)
		if text == "" || strings.Contains(text, "NaN") || strings.Contains(text, "Inf") {
			text = "-"
		}
		row, hasValue = row+"\t"+text, hasValue || text != "-"
	}
	if hasValue {
		fmt.Fprintln(table, row)
	}
}

// measureEach returns the results of measure for the machines of role, except NaN.
func (t *timeTable) measureEach(role string, measure func(*machine.Record) float64) (values []float64) {
	for _, record := range t.byRole[role] {
		if value := measure(record); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	return values
}

func sumFloats(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func (t *timeTable) sumNodeRates(key string, c column) float64 {
	return sumFloats(t.measureEach(RoleNode, func(node *machine.Record) float64 { return node.GetRate(key, c.Interval) }))
}

func (t *timeTable) sumNodeValues(key string, c column) float64 {
	return sumFloats(t.measureEach(RoleNode, func(node *machine.Record) float64 { return node.GetValue(key, c.End) }))
}

func (c column) getLineRate() float64 {
	return float64(sumCells(c.cells, func(key CellKey) bool { return key.Operation == operationPush }).Lines) / c.GetSeconds()
}

func (t *timeTable) printRequests(table io.Writer) {
	t.printRow(table, "acknowledged lines/s", func(c column) string {
		if c.cells == nil {
			return ""
		}
		return formatCount(c.getLineRate())
	})
	isBurstPush := func(key CellKey) bool { return key.Operation == operationPush && key.Group == groupBurst }
	t.printRow(table, "multiple of its baseline that the burst got", func(c column) string {
		if c.cells == nil {
			return ""
		}
		return fmt.Sprintf("%.1f", float64(sumCells(c.cells, isBurstPush).RawBytes)/c.GetSeconds()/t.BurstBaseline)
	})
	getKey := func(key CellKey) CellKey {
		if key.Group != groupBurst {
			key.Group = "other"
		}
		return CellKey{Operation: key.Operation, Group: key.Group}
	}
	for _, total := range aggregateCells(t.Cells, getKey) {
		t.printRow(table, fmt.Sprintf("%s, %s tenants: p50; p99 ms", total.Operation, total.Group), func(c column) string {
			cell := sumCells(c.cells, func(key CellKey) bool { return getKey(key) == total.CellKey })
			if cell.Succeeded+cell.Failed == 0 {
				return ""
			}
			text := formatMilliseconds(cell.Latency.GetPercentile(50)) + "; " + formatMilliseconds(cell.Latency.GetPercentile(99))
			if cell.Failed > 0 {
				text += fmt.Sprintf(", %.3g%% failed", 100*float64(cell.Failed)/float64(cell.Succeeded+cell.Failed))
			}
			if cell.Refusals > 0 {
				text += fmt.Sprintf(", %d 429s", cell.Refusals)
			}
			return text
		})
	}
	t.printRow(table, "lag of the generators: p99; max ms", func(c column) string {
		lag := sumCells(c.cells, func(key CellKey) bool { return key.Operation == operationPush }).Lag
		if lag.Max == 0 {
			return ""
		}
		return formatMilliseconds(lag.GetPercentile(99)) + "; " + formatMilliseconds(lag.Max)
	})
}

func (t *timeTable) printCosts(table io.Writer) {
	t.printRow(table, "cores of the nodes", func(c column) string { return fmt.Sprintf("%.1f", t.sumNodeRates(machine.CPUMetric, c)) })
	t.printRow(table, "µs a line", func(c column) string {
		return fmt.Sprintf("%.1f", 1e6*t.sumNodeRates(machine.CPUMetric, c)/c.getLineRate())
	})
	t.printRow(table, "bytes a line: to the bucket; from it; between zones", func(c column) string {
		written, lineRate := t.sumNodeRates(bucketWrittenBytesMetric, c), c.getLineRate()
		return fmt.Sprintf("%.0f; %.0f; %.0f", written/lineRate, (t.sumNodeRates(bucketBytesMetric, c)-written)/lineRate,
			t.sumNodeRates(crossZoneBytesMetric, c)/lineRate)
	})
	t.printRow(table, "records at the end, MB on all replicas", func(c column) string { return formatCount(t.sumNodeValues(backlogMetric, c) / 1e6) })
	const slotMetric, waitMetric = "ringlog_scheduler_slot_seconds_total", "ringlog_scheduler_wait_seconds_total"
	for _, key := range t.listNodeKeys(slotMetric + "{") {
		label := strings.TrimPrefix(key, slotMetric)
		t.printRow(table, "tasks in a CPU slot; waiting for one "+label, func(c column) string {
			if slots := t.sumNodeRates(key, c); slots >= 0.05 {
				return fmt.Sprintf("%.1f; %.1f", slots, t.sumNodeRates(waitMetric+label, c))
			}
			return ""
		})
	}
}

// listNodeKeys returns the sorted keys with prefix that any node has.
func (t *timeTable) listNodeKeys(prefix string) (keys []string) {
	for _, node := range t.byRole[RoleNode] {
		keys = append(keys, node.ListKeys(prefix)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// printMachineUse prints the use of the CPUs and the links of the machines of role.
func (t *timeTable) printMachineUse(table io.Writer, role string) {
	printDistribution := func(name string, scale float64, measure func(*machine.Record, machine.Interval) float64) {
		t.printRow(table, fmt.Sprintf("a %s %s: mean; max", role, name), func(c column) string {
			values := t.measureEach(role, func(r *machine.Record) float64 { return scale * measure(r, c.Interval) })
			if maxValue := getQuantile(values, 1); maxValue >= 0.5 {
				return fmt.Sprintf("%.0f; %.0f", sumFloats(values)/float64(len(values)), maxValue)
			}
			return ""
		})
	}
	for _, state := range []struct {
		name string
		mode machine.CPUMode
	}{
		{"computes", machine.ModeUser}, {"sends or writes, in the kernel", machine.ModeKernel}, {"waits for its disk", machine.ModeDiskWait},
		{"is withheld by its host", machine.ModeStolen}, {"is idle", machine.ModeIdle},
	} {
		printDistribution(state.name+", %", 100, func(r *machine.Record, i machine.Interval) float64 { return r.GetCPUFraction(state.mode, i) })
	}
	printDistribution("runs the server itself, %", 100, (*machine.Record).GetServerCPUFraction)
	printDistribution("receives MB/s", 1e-6, func(r *machine.Record, i machine.Interval) float64 { return r.GetTraffic(i).ReceivedBytes })
	printDistribution("sends MB/s", 1e-6, func(r *machine.Record, i machine.Interval) float64 { return r.GetTraffic(i).SentBytes })
	printDistribution("drops packets/s", 1, func(r *machine.Record, i machine.Interval) float64 { return r.GetTraffic(i).DroppedPackets })
}

// printWaits prints the functions in which most requests of kind were, by the samples of the nodes' stacks.
func (t *timeTable) printWaits(table io.Writer, kind machine.RequestKind) {
	byColumn, shareSums := map[time.Time]map[string]float64{}, map[string]float64{}
	for _, c := range t.columns {
		counts := map[string]float64{}
		for _, node := range t.byRole[RoleNode] {
			for function, count := range node.GetWaits(kind, c.Interval) {
				counts[function] += count
			}
		}
		byColumn[c.Start] = counts
		for function, count := range counts {
			shareSums[function] += count / sumValues(counts)
		}
	}
	t.printRow(table, fmt.Sprintf("%s requests in progress", kind), func(c column) string { return fmt.Sprintf("%.1f", sumValues(byColumn[c.Start])) })
	functions := slices.SortedFunc(maps.Keys(shareSums), func(a, b string) int { return cmp.Or(cmp.Compare(shareSums[b], shareSums[a]), cmp.Compare(a, b)) })
	for _, function := range functions[:min(len(functions), maxWaitRowCount)] {
		t.printRow(table, "  in "+function, func(c column) string {
			return fmt.Sprintf("%.0f%%", 100*byColumn[c.Start][function]/sumValues(byColumn[c.Start]))
		})
	}
}

func getMeanPushSeconds(node *machine.Record, interval machine.Interval) float64 {
	return getMeanDuration(node, "ringlog_http_request_duration_seconds", "route", "POST /loki/api/v1/push", interval)
}

// printSlowestNodes compares the tenth of the nodes whose pushes took longest with the others. A load has no last node.
func (t *timeTable) printSlowestNodes(table io.Writer) {
	getSeconds := func(c column) map[string]float64 {
		seconds := map[string]float64{}
		for _, node := range t.byRole[RoleNode] {
			if c.cells != nil {
				seconds[node.Name] = getMeanPushSeconds(node, c.Interval)
			}
		}
		return seconds
	}
	t.printRow(table, "mean push of a node, ms: half; 90%; slowest", func(c column) string {
		values := t.measureEach(RoleNode, func(node *machine.Record) float64 { return 1000 * getMeanPushSeconds(node, c.Interval) })
		if c.cells == nil {
			return ""
		}
		return fmt.Sprintf("%.1f; %.1f; %.1f", getQuantile(values, 0.5), getQuantile(values, 0.9), getQuantile(values, 1))
	})
	t.printRow(table, "why the slowest tenth was slow", func(c column) string { return t.explainSlowest(selectHighestTenth(getSeconds(c)), c.Interval) })
}

// printMetrics prints the metrics that PrintOptions.MetricPattern selects, summed over the nodes.
func (t *timeTable) printMetrics(table io.Writer) {
	if t.options.MetricPattern == nil {
		return
	}
	for _, key := range slices.DeleteFunc(t.listNodeKeys(""), func(key string) bool { return !t.options.MetricPattern.MatchString(key) }) {
		name, _, _ := strings.Cut(key, "{")
		sum, unit := t.sumNodeValues, ""
		if strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count") {
			sum, unit = t.sumNodeRates, "/s"
		}
		t.printRow(table, strings.TrimPrefix(key, "ringlog_")+unit, func(c column) string {
			if value := sum(key, c); value != 0 {
				return fmt.Sprintf("%.3g", value)
			}
			return ""
		})
	}
}

// printMachines prints each machine and its link, over the selected windows.
func (t *timeTable) printMachines(table io.Writer) {
	interval := t.getInterval(t.options.From, min(t.LoadDuration, cmp.Or(t.options.To, forever)))
	fmt.Fprintln(table, "machine\tidle %\twithheld %\treceived MB/s\tsent MB/s\tpackets/s\tdropped/s\tserver cores")
	for _, role := range slices.Sorted(maps.Keys(t.byRole)) {
		for _, r := range t.byRole[role] {
			traffic := r.GetTraffic(interval)
			fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.1f\t%.2f\n", r.Name, 100*r.GetCPUFraction(machine.ModeIdle, interval),
				100*r.GetCPUFraction(machine.ModeStolen, interval), traffic.ReceivedBytes/1e6, traffic.SentBytes/1e6, traffic.Packets,
				traffic.DroppedPackets, r.GetRate(machine.CPUMetric, interval))
		}
	}
	fmt.Fprintln(table)
}
