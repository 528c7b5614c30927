package checker

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

const (
	firstTimestamp = 1_800_000_000_000_000_000
	linesPerPush   = 20
)

// The pushes of a fixture, by index. They are one second apart.
const (
	firstPush = iota
	secondPush
	pendingPush
	refusedPush
	latePush // acknowledged after the mark
	unsentPush
)

type fixture struct {
	load    *workload.Workload
	history *History
	mark    Mark
	search  Search // of all pushes
}

func getPush(index int) workload.Push {
	return workload.Push{Index: index, Timestamp: firstTimestamp + int64(index)*1e9 + 5e8}
}

func newFixture(t *testing.T, generatorIndex, generatorCount int) fixture {
	load, err := workload.New(workload.Config{Content: workload.ContentRegular, TenantCount: 2, StreamCount: 8, LineBytes: 300, LinesPerPush: linesPerPush,
		GeneratorIndex: generatorIndex, GeneratorCount: generatorCount})
	if err != nil {
		t.Fatal(err)
	}
	history := NewHistory(load)
	for _, index := range []int{secondPush, firstPush, latePush, pendingPush, refusedPush} {
		history.RecordEvent(getPush(index), Sent)
	}
	history.RecordEvent(getPush(firstPush), Acknowledged)
	history.RecordEvent(getPush(secondPush), Acknowledged)
	history.RecordEvent(getPush(refusedPush), Refused)
	mark := history.GetMark()
	history.RecordEvent(getPush(latePush), Acknowledged)
	return fixture{load, history, mark, Search{Start: firstTimestamp, End: firstTimestamp + 6e9, Limit: 1000, Forward: true}}
}

var labelPattern = regexp.MustCompile(`(\w+)="([^"]*)"`)

// listEntries returns the lines of the pushes with indexes, as a server would.
func (f fixture) listEntries(indexes ...int) (entries []client.Entry) {
	for _, index := range indexes {
		push := getPush(index)
		push.GeneratorIndex = f.load.GeneratorIndex
		for line := range f.load.GetLines(push) {
			entry := client.Entry{Timestamp: line.Timestamp, Line: string(f.load.AppendText(nil, line))}
			for _, match := range labelPattern.FindAllStringSubmatch(string(f.load.AppendLabels(nil, line)), -1) {
				entry.Labels = append(entry.Labels, model.Label{Name: match[1], Value: match[2]})
			}
			entry.Labels.Sort()
			entries = append(entries, entry)
		}
	}
	return entries
}

func (f fixture) expectVerdict(t *testing.T, name string, search Search, result client.Result, expected ViolationKind) {
	t.Helper()
	actual := cmp.Or(f.history.CheckAnswer(search, f.mark, result), &Violation{})
	if actual.Kind != expected {
		t.Errorf("%s: the verdict is %q; expected %q", name, actual, expected)
	}
}

func TestCheckerFindsEachFaultInLines(t *testing.T) {
	f := newFixture(t, 0, 1)
	change := func(apply func(entries []client.Entry)) []client.Entry {
		entries := f.listEntries(firstPush, secondPush)
		apply(entries)
		return entries
	}
	cases := []struct {
		name     string
		entries  []client.Entry
		expected ViolationKind
	}{
		{"only acknowledged lines", f.listEntries(firstPush, secondPush), ""},
		{"also optional lines", f.listEntries(firstPush, secondPush, pendingPush, latePush), ""},
		{"dropped line", slices.Delete(f.listEntries(firstPush, secondPush), 7, 8), MissingLine},
		{"empty answer", nil, MissingLine},
		{"duplicated line", slices.Insert(f.listEntries(firstPush, secondPush), 7, f.listEntries(firstPush)[7]), DuplicateLine},
		{"duplicated optional line", append(f.listEntries(firstPush, secondPush, pendingPush), f.listEntries(pendingPush)[19]), DuplicateLine},
		{"reordered line", change(func(entries []client.Entry) {
			next := 1 + slices.IndexFunc(entries[1:], func(e client.Entry) bool { return slices.Equal(e.Labels, entries[0].Labels) })
			entries[0], entries[next] = entries[next], entries[0]
		}), MisorderedLine},
		{"altered text", change(func(entries []client.Entry) { entries[7].Line = strings.Replace(entries[7].Line, "T", "t", 1) }), AlteredLine},
		{"altered timestamp", change(func(entries []client.Entry) { entries[7].Timestamp++ }), AlteredLine},
		{"altered label", change(func(entries []client.Entry) { entries[7].Labels[1].Value = "x" }), AlteredLine},
		{"added metadata", change(func(entries []client.Entry) { entries[7].Fields = []byte(`{"structuredMetadata":{"a":"b"}}`) }), AlteredLine},
		{"foreign line", change(func(entries []client.Entry) { entries[7].Line = "hello" }), UnexpectedLine},
		{"refused push", f.listEntries(firstPush, secondPush, refusedPush), UnexpectedLine},
		{"unsent push", f.listEntries(firstPush, secondPush, unsentPush), UnexpectedLine},
	}
	for _, c := range cases {
		f.expectVerdict(t, c.name, f.search, client.Result{Entries: c.entries}, c.expected)
	}
}

func TestCheckerAppliesLimitRangeAndTenant(t *testing.T) {
	f := newFixture(t, 0, 1)
	oldest, newest := f.listEntries(firstPush, secondPush), f.listEntries(firstPush, secondPush)
	slices.Reverse(newest)
	all := Search{Start: f.search.Start, End: f.search.End, Limit: 5}
	forward, exact, early, otherTenant := all, f.search, f.search, f.search
	forward.Forward, otherTenant.Tenant, early.End = true, 1, oldest[len(oldest)-1].Timestamp
	exact.Start, exact.End = oldest[3].Timestamp, oldest[25].Timestamp
	cases := []struct {
		name     string
		search   Search
		entries  []client.Entry
		expected ViolationKind
	}{
		{"newest five", all, newest[:5], ""},
		{"five without the newest", all, newest[1:6], MissingLine},
		{"fewer than the limit", all, newest[:4], MissingLine},
		{"more than the limit", all, newest[:6], UnexpectedLine},
		{"oldest five", forward, oldest[:5], ""},
		{"five without the oldest", forward, oldest[1:6], MissingLine},
		{"range within pushes", exact, oldest[3:25], ""},
		{"range without its first line", exact, oldest[4:25], MissingLine},
		{"range without its last line", exact, oldest[3:24], MissingLine},
		{"line at the end of the range", early, oldest, UnexpectedLine},
		{"lines of another tenant", otherTenant, oldest, UnexpectedLine},
	}
	for _, c := range cases {
		f.expectVerdict(t, c.name, c.search, client.Result{Entries: c.entries}, c.expected)
	}
}

func TestCheckerAcceptsOtherGeneratorsOnlyIfSelected(t *testing.T) {
	f := newFixture(t, 0, 2)
	result := client.Result{Entries: append(f.listEntries(firstPush, secondPush), newFixture(t, 1, 2).listEntries(firstPush)...)}
	f.expectVerdict(t, "all clusters", f.search, result, "")
	f.search.IsOwnClusterOnly = true
	f.expectVerdict(t, "own cluster", f.search, result, UnexpectedLine)
}

func TestCheckerBoundsCounts(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.search.Limit = 0
	search := f.search.WithStep(time.Second)
	query := search.GetQuery(f.load)
	if expected := `sum(count_over_time({env="prod"} [1s]))`; query.Expression != expected {
		t.Errorf("the query is %s; expected %s", query.Expression, expected)
	}
	cases := []struct {
		name     string
		counts   []float64 // by push; 0 omits the sample
		expected ViolationKind
	}{
		{"only acknowledged lines", []float64{20, 20}, ""},
		{"also optional lines", []float64{20, 20, 7, 0, 20}, ""},
		{"dropped line", []float64{20, 19}, WrongCount},
		{"duplicated line", []float64{21, 20}, WrongCount},
		{"omitted sample", []float64{0, 20}, WrongCount},
		{"refused line", []float64{20, 20, 0, 1}, WrongCount},
		{"sample after the range", []float64{20, 20, 0, 0, 0, 0, 1}, WrongCount},
	}
	for _, c := range cases {
		var series client.Series
		for index, count := range c.counts {
			if count > 0 {
				series.Samples = append(series.Samples, client.Sample{Timestamp: query.Start + int64(index)*1e9, Value: count})
			}
		}
		f.expectVerdict(t, c.name, search, client.Result{Series: []client.Series{series}}, c.expected)
	}
}

func TestCheckerComparesGroups(t *testing.T) {
	f := newFixture(t, 0, 1)
	search := Search{Start: f.search.Start, End: f.search.End, GroupBy: workload.PodLabel}.WithStep(0)
	counts := map[string]float64{}
	for _, entry := range f.listEntries(firstPush, secondPush) {
		counts[entry.Labels.Get(workload.PodLabel)]++
	}
	var series []client.Series
	for pod, count := range counts {
		series = append(series, client.Series{Labels: model.Labels{{Name: workload.PodLabel, Value: pod}},
			Samples: []client.Sample{{Timestamp: search.End - 1, Value: count}}})
	}
	slices.SortFunc(series, func(a, b client.Series) int { return cmp.Compare(b.Samples[0].Value, a.Samples[0].Value) })
	f.expectVerdict(t, "all groups", search, client.Result{Series: series}, "")
	f.expectVerdict(t, "omitted group", search, client.Result{Series: series[:len(series)-1]}, WrongCount)
	f.expectVerdict(t, "repeated group", search, client.Result{Series: append(series[:len(series):len(series)], series[0])}, WrongCount)
	search.TopCount = 1
	f.expectVerdict(t, "largest group", search, client.Result{Series: series[:1]}, "")
	f.expectVerdict(t, "smallest group as the largest", search, client.Result{Series: series[len(series)-1:]}, WrongCount)
}

func TestLevelHistogramEqualsLineByLineCount(t *testing.T) {
	f := newFixture(t, 0, 1)
	// The lines of this push lie on both sides of the end of an interval.
	f.history.RecordEvent(workload.Push{Index: unsentPush, Timestamp: firstTimestamp + 1e9 + 1e5}, Sent)
	for _, filter := range []workload.Filter{{}, workload.RegexFilter} {
		search := Search{Start: firstTimestamp + 1, End: f.search.End, IsSingleService: true, Service: 1, Filter: filter,
			GroupBy: model.DetectedLevelLabel}.WithStep(time.Second)
		expected := f.history.computeBounds(&search, f.mark)
		search.CoversAllGenerators = true
		if !search.canUseEventCounts() || (len(expected) == 0 && filter.LogQL == "") {
			t.Fatal("the search does not exercise the event counts")
		}
		if actual := f.history.computeBounds(&search, f.mark); !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("with the filter %q the bounds are %v; expected %v", filter.LogQL, actual, expected)
		}
	}
}

func TestCheckerCoversCopiedHistory(t *testing.T) {
	f := newFixture(t, 0, 2)
	other := workload.Push{Index: firstPush, GeneratorIndex: 1, Timestamp: getPush(firstPush).Timestamp}
	f.history.RecordEvent(other, Sent)
	f.history.RecordEvent(other, Acknowledged)
	f.mark = f.history.GetMark()
	f.search.CoversAllGenerators = true
	entries := append(f.listEntries(firstPush, secondPush, latePush), newFixture(t, 1, 2).listEntries(firstPush)...)
	f.expectVerdict(t, "all lines", f.search, client.Result{Entries: entries}, "")
	f.expectVerdict(t, "dropped line of another generator", f.search, client.Result{Entries: entries[:len(entries)-1]}, MissingLine)
}

// BenchmarkComputeBounds measures the expected counts of the largest tenant after ten minutes of the test-scale load.
func BenchmarkComputeBounds(b *testing.B) {
	preset, _ := workload.GetPreset("test-scale")
	load, err := workload.New(preset.Config)
	if err != nil {
		b.Fatal(err)
	}
	history := NewHistory(load)
	for index := range 200_000 {
		push := workload.Push{Index: index, Tenant: load.ChooseTenant(index, load.TenantCount), Timestamp: firstTimestamp + int64(index)*3e6}
		history.RecordEvent(push, Sent)
		history.RecordEvent(push, Acknowledged)
	}
	search := Search{End: firstTimestamp + 600e9, Start: firstTimestamp + 1, GroupBy: model.DetectedLevelLabel,
		IsSingleService: true, CoversAllGenerators: true}.WithStep(10 * time.Second)
	for b.Loop() {
		history.computeBounds(&search, history.GetMark())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(history.GetPushTimestamps(0))*load.LinesPerPush), "ns/line")
}
