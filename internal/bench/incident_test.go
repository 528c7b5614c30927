package bench

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
)

// newRunAfterBurst returns a run whose history has a tenfold burst of duration until now. It contacts no server.
func newRunAfterBurst(t testing.TB, linesPerSecond float64, duration time.Duration) (r *run, incidentPushes []workload.Push) {
	preset, _ := workload.GetPreset("test-scale")
	r, err := newRun(Config{Workload: preset.Config, Window: time.Second, Target: TargetConfig{System: SystemRinglog},
		Load:  LoadConfig{LinesPerSecond: linesPerSecond, Duration: duration, Concurrency: 1},
		Noise: NoiseConfig{BurstMultiple: 10, BurstTenantCount: 1, HotStreamCount: 3}})
	if err != nil {
		t.Fatal(err)
	}
	startTime := time.Now().Add(-duration)
	r.firstTimestamp = startTime.UnixNano() - r.load.GetPushSpan()
	for push := range r.generatePastPushes(startTime, duration) {
		r.history.RecordEvent(push, checker.Sent)
		r.history.RecordEvent(push, checker.Acknowledged)
		if push.Tenant == checker.IncidentTenant {
			incidentPushes = append(incidentPushes, push)
		}
	}
	return r, incidentPushes
}

func TestIncidentTextsNeverRepeatAndHaveTheirStatedFrequency(t *testing.T) {
	r, pushes := newRunAfterBurst(t, 200, incidentRange)
	const searchCount = 20
	var texts []string
	for kind, expected := range map[string]struct{ min, max float64 }{operationRare: {10, 99}, operationTrace: {1, 4}, operationAbsent: {0, 0}} {
		matchCount := 0.0
		for index := range searchCount {
			search := r.newIncidentSearch(kind, index)
			if isHot := search.Service < workload.HotServiceCount; isHot != (index%2 == 0) || slices.Contains(texts, search.Filter.LogQL) {
				t.Errorf("%s %d is on service %d, or repeats %s", kind, index, search.Service, search.Filter.LogQL)
			}
			texts = append(texts, search.Filter.LogQL)
			for _, push := range pushes {
				if search.Filter.MayMatchPush(push) {
					matchCount += float64(len(slices.Collect(r.load.GetMatchingLines(push, search.Filter))))
				}
			}
		}
		if mean := matchCount / searchCount; mean < expected.min || mean > expected.max {
			t.Errorf("%s has %.1f matches on average; expected %v", kind, mean, expected)
		}
	}
}

func TestNewCommonTextsDoNotRepeatWithinHalfAnHour(t *testing.T) {
	r, _ := newRunAfterBurst(t, 200, time.Second)
	isUsed, hotCount := map[string]bool{}, 0
	for _, filter := range workload.CommonFilters {
		isUsed[filter.LogQL] = true
	}
	const seconds = 1800
	for kind, searchCount := range map[string]int{operationCommon: seconds, operationNewFilter: seconds / newFilterPeriod} {
		for index := range searchCount {
			search := r.newIncidentSearch(kind, index)
			if !isUsed[search.Filter.LogQL] && search.Service < workload.HotServiceCount {
				hotCount++
			}
			isUsed[search.Filter.LogQL] = true
		}
	}
	expected := seconds/newTextPeriod + seconds/newFilterPeriod
	if newCount := len(isUsed) - len(workload.CommonFilters); newCount != expected || hotCount != expected/2 {
		t.Errorf("%d texts were new, %d of them on hot services; expected %d and half", newCount, hotCount, expected)
	}
}

// BenchmarkCheckIncidentSearch measures the choice of a search and the check of an empty answer, after 20 minutes of a
// burst at the test scale. The check of a log search ends at the first missing line.
func BenchmarkCheckIncidentSearch(b *testing.B) {
	r, _ := newRunAfterBurst(b, 40_000, 20*time.Minute)
	for _, kind := range incidentKinds {
		b.Run(kind, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				r.history.CheckAnswer(r.newIncidentSearch(kind, index), r.history.GetMark(), client.Result{})
			}
		})
	}
}
