package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/bench/machine"
)

// The roles in the names of machine records.
const (
	RoleNode      = "node"
	RoleStore     = "store"
	RoleGenerator = "generator"
)

const (
	// startRoundTrips is the least number of sequential bucket requests of a start: identity, settings, registration and ring.
	startRoundTrips = 5
	// countRoundTrips is the least number of them in a count of one tenant: its manifest, and an object.
	countRoundTrips = 2
	// A machine counts as slower if its host withholds minExtraStolenFraction more of its time than from the median one,
	// and as busier if its server takes minExtraWorkRatio times the median CPU time.
	minExtraStolenFraction = 0.1
	minExtraWorkRatio      = 1.3
)

// completion is the time that one machine took for a phase. It is forever if the machine had not finished.
type completion struct {
	name     string
	duration time.Duration
}

// phase is a part of the run that each of several machines must finish.
type phase struct {
	name        string
	start       time.Time
	limit       time.Duration
	limitMethod string
	completions []completion
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// getQuantile returns the least of values that fraction of them do not exceed, or the zero value if there are none.
func getQuantile[Value cmp.Ordered](values []Value, fraction float64) (quantile Value) {
	if len(values) == 0 {
		return quantile
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(fraction*float64(len(values))))-1, 0)]
}

// getBucketRoundTrip returns the mean time of a GET in the first window, on the median node.
func (t *timeTable) getBucketRoundTrip() time.Duration {
	interval := t.getInterval(0, t.Config.Window)
	return toDuration(getQuantile(t.measureEach(RoleNode, func(node *machine.Record) float64 {
		return getMeanDuration(node, "ringlog_bucket_request_duration_seconds", "operation", "get", interval)
	}), 0.5))
}

// getMeanDuration returns the mean of the series of a histogram that have one label, in seconds.
func getMeanDuration(record *machine.Record, histogram, labelName, labelValue string, interval machine.Interval) float64 {
	return record.GetRate(machine.FormatKey(histogram+"_sum", labelName, labelValue), interval) /
		record.GetRate(machine.FormatKey(histogram+"_count", labelName, labelValue), interval)
}

func (t *timeTable) listPhases() []phase {
	roundTrip := t.getBucketRoundTrip()
	start := phase{name: "start, until ready", limit: startRoundTrips * roundTrip, limitMethod: fmt.Sprint(startRoundTrips, " bucket round trips")}
	restart := start
	restart.name = "restart, until ready"
	loadEnd := t.StartTime.Add(t.LoadDuration)
	drain := phase{name: "flush of all records, after the load", start: loadEnd, limitMethod: "a round trip, and its bytes at the highest rate of writes"}
	drain.limit = roundTrip + t.getMinFlushTime()
	for _, node := range t.byRole[RoleNode] {
		for index, interval := range node.ListStarts() {
			target := []*phase{&start, &restart}[min(index, 1)]
			target.start = cmp.Or(target.start, interval.Start)
			target.completions = append(target.completions, completion{node.Name, interval.End.Sub(interval.Start)})
		}
		if emptyTime, isFound := node.FindFirstZero(backlogMetric, loadEnd); isFound {
			drain.completions = append(drain.completions, completion{node.Name, emptyTime.Sub(loadEnd)})
		} else if !t.isFaultyMachine(node.Name) {
			drain.completions = append(drain.completions, completion{node.Name, forever})
		}
	}
	load := phase{name: "load", start: t.StartTime, limitMethod: "the schedule"}
	if t.Config.isOpenLoop() {
		load.limit = t.Config.getOpenLoopDuration()
	}
	coreCount := sumFloats(t.measureEach(RoleNode, func(node *machine.Record) float64 { return node.GetCoreCount(t.getInterval(0, t.LoadDuration)) }))
	count := phase{name: "final count", limitMethod: fmt.Sprint(countRoundTrips, " round trips, and its CPU time on all cores")}
	count.limit = countRoundTrips*roundTrip + toDuration(t.VerificationCPUSeconds/float64(max(len(t.Verifications), 1))/max(coreCount, 1))
	for _, generator := range t.Generators {
		name := RoleGenerator + "-" + strconv.Itoa(generator.Index)
		load.completions = append(load.completions, completion{name, generator.LoadDuration})
		count.completions = append(count.completions, completion{name, cmp.Or(generator.CountDuration, forever)})
	}
	if len(t.Verifications) > 0 {
		count.start = t.Verifications[len(t.Verifications)-1].StartTime
	}
	return []phase{start, load, drain, restart, count}
}

// getMinFlushTime returns the time of the bytes that the flush stage wrote, at the highest rate of any window.
func (r *Report) getMinFlushTime() time.Duration {
	index := slices.IndexFunc(r.Stages, func(s Stage) bool { return s.Name == stageFlush })
	var maxWindowBytes float64
	for _, window := range r.Windows {
		maxWindowBytes = max(maxWindowBytes, window.Counters[bucketWrittenBytesMetric])
	}
	if index < 0 || maxWindowBytes == 0 {
		return 0
	}
	flush := r.Stages[index]
	return min(flush.Duration, time.Duration(flush.Counters[bucketWrittenBytesMetric]/maxWindowBytes*float64(r.Config.Window)))
}

func formatSeconds(duration time.Duration) string {
	if duration == forever {
		return "unfinished"
	}
	return fmt.Sprintf("%.1f s", duration.Seconds())
}

func (t *timeTable) printPhases(table io.Writer) {
	fmt.Fprintln(table, "phase\tmachines\thalf\t90%\tlast\tlimit\twhy the last tenth was last")
	for _, p := range t.listPhases() {
		if len(p.completions) == 0 {
			continue
		}
		durations := map[string]float64{}
		var sorted []time.Duration
		for _, c := range p.completions {
			durations[c.name], sorted = c.duration.Seconds(), append(sorted, c.duration)
		}
		// The machines are compared while nearly all of them still work.
		interval := machine.Interval{Start: p.start, End: p.start.Add(getQuantile(sorted, 0.9))}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s: %s\t%s\n", p.name, len(sorted), formatSeconds(getQuantile(sorted, 0.5)),
			formatSeconds(getQuantile(sorted, 0.9)), formatSeconds(slices.Max(sorted)), formatSeconds(p.limit), p.limitMethod,
			t.explainSlowest(selectHighestTenth(durations), interval))
	}
	fmt.Fprintln(table)
}

// selectHighestTenth returns the names with the highest tenth of the values, and at least one.
func selectHighestTenth(values map[string]float64) (names []string) {
	for name, value := range values {
		if !math.IsNaN(value) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
	return names[:(len(names)+9)/10]
}

func (t *timeTable) isFaultyMachine(name string) bool {
	index, err := strconv.Atoi(strings.TrimPrefix(name, RoleNode+"-"))
	return err == nil && t.Config.isFaulty(index)
}

// explainSlowest counts the machines with names by what distinguished each from the median one of its role in interval.
func (t *timeTable) explainSlowest(names []string, interval machine.Interval) string {
	getStolen := func(r *machine.Record) float64 { return r.GetCPUFraction(machine.ModeStolen, interval) }
	getWork := func(r *machine.Record) float64 { return r.GetRate(machine.CPUMetric, interval) }
	causes := []string{"a fault", "a slower machine", "more work", "waiting for others", "no record"}
	counts := make([]int, len(causes))
	for _, name := range names {
		record := t.byName[name]
		switch {
		case t.isFaultyMachine(name):
			counts[0]++
		case record == nil:
			counts[4]++
		case getStolen(record) > getQuantile(t.measureEach(record.GetRole(), getStolen), 0.5)+minExtraStolenFraction:
			counts[1]++
		case getWork(record) > getQuantile(t.measureEach(record.GetRole(), getWork), 0.5)*minExtraWorkRatio:
			counts[2]++
		default:
			counts[3]++
		}
	}
	var parts []string
	for index, count := range counts {
		if count > 0 {
			parts = append(parts, fmt.Sprint(causes[index], ": ", count))
		}
	}
	return strings.Join(parts, ", ")
}
