package admission

import (
	"testing"
	"time"
)

// observeWindows repeats samples 10 times in each of windowCount windows, and returns the limit afterwards.
func observeWindows(s *Shedder, now *time.Time, windowCount int, samples ...Sample) float64 {
	for range windowCount {
		for range 10 {
			for _, sample := range samples {
				s.Observe(*now, sample)
			}
		}
		*now = now.Add(shedderWindow)
	}
	return s.GetMaxUsage(*now)
}

func TestShedderLowersTheLimitFromTheTopAndRecovers(t *testing.T) {
	var s Shedder
	now := startTime
	congested := Sample{QueueTime: 2 * targetLatency, ExcessUsage: 5}
	if actual := observeWindows(&s, &now, minCongestedWindows-1, congested); actual != notOverloaded {
		t.Errorf("after brief queueing, the limit is %v; expected none", actual)
	}
	if actual := observeWindows(&s, &now, 1, congested); actual != 4 {
		t.Errorf("after lasting queueing, the limit is %v; expected 4", actual)
	}
	if actual := observeWindows(&s, &now, 3, Sample{Latency: 2 * maxLatency, ExcessUsage: 5}); actual != 4 {
		t.Errorf("after pushes that started before the decrease, the limit is %v; expected 4", actual)
	}
	if actual := observeWindows(&s, &now, 20, Sample{QueueTime: 2 * targetLatency, ExcessUsage: 5}, Sample{}, Sample{}); actual != 1 {
		t.Errorf("after lasting congestion, the limit is %v; expected 1", actual)
	}
	if actual := s.GetMaxUsage(now.Add(time.Minute)); actual != notOverloaded {
		t.Errorf("after an idle minute, the limit is %v; expected none", actual)
	}
}

func TestShedderIgnoresWhatIsNotOverload(t *testing.T) {
	fast, slow := Sample{Latency: time.Millisecond, ExcessUsage: 10}, Sample{Latency: 2 * maxLatency, ExcessUsage: 10}
	for name, samples := range map[string][]Sample{
		"fast pushes":              {fast},
		"slow disks":               {{Latency: 5 * targetLatency, ExcessUsage: 10}},
		"a failover":               {fast, fast, slow},
		"no tenant above baseline": {{Latency: 2 * maxLatency}},
	} {
		now := startTime
		if actual := observeWindows(new(Shedder), &now, 20, samples...); actual != notOverloaded {
			t.Errorf("%s: the limit is %v; expected none", name, actual)
		}
	}
}
