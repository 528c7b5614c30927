package admission

import (
	"slices"
	"testing"
	"time"
)

// offerWithRestarts restarts the coordinator twice a minute. The next distributor coordinates for 5 s meanwhile.
func (s *simulation) offerWithRestarts(factor float64) (acceptedFactor float64, refusalCount int) {
	const restartCount, downtime, uptime = 10, 5 * time.Second, 25 * time.Second
	offer := func(duration time.Duration) {
		accepted, count := s.offer(factor, duration)
		acceptedFactor += accepted * duration.Seconds() / (restartCount * (downtime + uptime)).Seconds()
		refusalCount += count
	}
	for range restartCount {
		s.limiters = s.limiters[1:]
		offer(downtime)
		s.limiters = slices.Insert(s.limiters, 0, new(Limiter))
		offer(uptime)
	}
	return acceptedFactor, refusalCount
}

func TestRestartsOfTheCoordinatorDoNotRefillTheAllowance(t *testing.T) {
	for entryCount := 1; entryCount <= 3; entryCount++ {
		s := newSimulation(20_000, 10_000, 3, entryCount)
		s.offer(30, time.Minute)
		if actual, _ := s.offerWithRestarts(30); actual < 10 || actual > 11 {
			t.Errorf("entryCount %d: accepted %.2f times the baseline; expected 10 to 11", entryCount, actual)
		}
	}
}

func TestRestartsRefuseNothingWithinTenTimesTheBaseline(t *testing.T) {
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		if len(s.limiters) == 1 {
			return
		}
		if _, refusalCount := s.offerWithRestarts(10); refusalCount > 0 {
			t.Errorf("%d pushes were refused; expected none", refusalCount)
		}
	})
}

// The charge is that of a push through a third node, which fails and is refunded.
func TestStaleCopyPassesOnNoRefundedCharge(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isRefused, isRestarted bool
		expectedTokens         float64
	}{{"same coordinator", true, false, minBurstBytes}, {"no refusal", false, true, minBurstBytes}, {"no deficit", true, true, 0}} {
		var coordinator, other Limiter
		coordinator.Advance(startTime, 1000)
		other.Advance(startTime, 1000)
		other.AdoptState(coordinator.ServeRenewal(Report{AdmittedBytes: 30 << 20}), 2)
		if test.isRefused && other.Check() == nil {
			t.Fatal("expected a refusal")
		}
		coordinator.ServeRenewal(Report{AdmittedBytes: -30 << 20})
		if test.isRestarted {
			coordinator = Limiter{}
			coordinator.Advance(startTime, 1000)
		}
		if actual := coordinator.ServeRenewal(other.BeginRenewal()).Tokens; actual != test.expectedTokens {
			t.Errorf("%s: the coordinator has %v tokens; expected %v", test.name, actual, test.expectedTokens)
		}
	}
}
