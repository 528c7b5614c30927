package admission

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

var (
	startTime = time.Unix(1_800_000_000, 0)
)

// simulation runs one tenant's distributors in virtual time. The first live one is the coordinator.
type simulation struct {
	random              *rand.Rand
	baseline, pushBytes int64
	limiters            []*Limiter
	// entryCount is the number of trailing limiters that receive pushes.
	entryCount   int
	now, renewal time.Time
	renewalCount int
}

func newSimulation(baseline, pushBytes int64, distributorCount, entryCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 2)), baseline: baseline, pushBytes: pushBytes, entryCount: entryCount, now: startTime, renewal: startTime}
	for range distributorCount {
		s.limiters = append(s.limiters, new(Limiter))
	}
	return s
}

// offer sends Poisson traffic at factor times the baseline, and returns the accepted multiple of the baseline.
func (s *simulation) offer(factor float64, duration time.Duration) (acceptedFactor float64, refusalCount int) {
	meanGap := float64(time.Second) * float64(s.pushBytes) / (factor * float64(s.baseline))
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(time.Duration(s.random.ExpFloat64() * meanGap)) {
		for ; s.renewal.Before(s.now); s.renewal = s.renewal.Add(100 * time.Millisecond) {
			s.renewLeases()
		}
		limiter := s.limiters[len(s.limiters)-1-s.random.IntN(min(s.entryCount, len(s.limiters)))]
		limiter.Advance(s.now, s.baseline)
		if limiter.Offer(s.pushBytes); limiter.Check() != nil {
			refusalCount++
			continue
		}
		limiter.Charge(s.pushBytes)
		acceptedFactor += float64(s.pushBytes) / float64(s.baseline) / duration.Seconds()
	}
	return acceptedFactor, refusalCount
}

func (s *simulation) renewLeases() {
	coordinator := s.limiters[0]
	coordinator.Advance(s.renewal, s.baseline)
	for _, limiter := range s.limiters[1:] {
		if limiter.IsRenewalDue() {
			limiter.Advance(s.renewal, s.baseline)
			limiter.AdoptState(coordinator.ServeRenewal(limiter.BeginRenewal()), len(s.limiters))
			s.renewalCount++
		}
	}
}

func runWithEachTopology(t *testing.T, test func(*testing.T, *simulation)) {
	for _, rate := range []struct{ baseline, pushBytes int64 }{{100_000, 10_000}, {1_000_000, 44_000}, {10_000_000, 180_000}} {
		for _, topology := range []struct{ distributorCount, entryCount int }{{1, 1}, {3, 1}, {3, 3}, {9, 9}, {30, 30}} {
			t.Run(fmt.Sprintf("%+v%+v", rate, topology), func(t *testing.T) {
				s := newSimulation(rate.baseline, rate.pushBytes, topology.distributorCount, topology.entryCount)
				s.offer(1, 30*time.Second)
				test(t, s)
			})
		}
	}
}

func TestTenTimesTheBaselineIsNeverRefused(t *testing.T) {
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		_, refusalCount := s.offer(10, 150*time.Second)
		if len(s.limiters) > 1 {
			s.limiters = s.limiters[1:] // The coordinator dies at the peak.
		}
		_, laterCount := s.offer(10, 150*time.Second)
		if refusalCount+laterCount > 0 {
			t.Errorf("%d pushes were refused before the failure and %d after it; expected none", refusalCount, laterCount)
		}
	})
}

func TestTwentyTimesTheBaselineIsLimited(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		for minute := range 2 {
			actual, _ := s.offer(20, time.Minute)
			t.Logf("minute %d: %.2f times the baseline", minute, actual)
			if actual < 10 || actual > 11 {
				t.Errorf("minute %d: accepted %.2f times the baseline; expected 10 to 11", minute, actual)
			}
		}
	})
}

func TestTenantAtItsBaselineRenewsRarely(t *testing.T) {
	s := newSimulation(100_000, 10_000, 9, 9)
	s.offer(1, 100*time.Second)
	if s.renewalCount > 100 {
		t.Errorf("1,000 pushes caused %d renewals; expected at most 100", s.renewalCount)
	}
}

func TestBurstStartsBeforeTheTenantIsAboveItsBaseline(t *testing.T) {
	s := newSimulation(10_000_000, 100_000, 1, 1)
	for _, step := range []struct {
		factor   float64
		duration time.Duration
		expected [2]bool
	}{{1, time.Minute, [2]bool{}}, {10, time.Second / 2, [2]bool{true, false}}, {10, 3 * time.Second, [2]bool{true, true}}, {1, time.Minute, [2]bool{}}} {
		s.offer(step.factor, step.duration)
		if burst := s.limiters[0].GetBurst(); [2]bool{burst.IsActive, burst.IsAboveBaseline} != step.expected {
			t.Errorf("after %+v, the burst is %+v", step, burst)
		}
	}
}

func TestBatchesCountAgainstTheBaselineUntilTheyAreRepaid(t *testing.T) {
	const baseline = 200_000
	for _, test := range []struct{ factor, intervalSeconds int64 }{{9, 5}, {5, 3}, {3, 60}, {1, 45}, {1, 600}} {
		var limiter Limiter
		var burst Burst
		for index := range int64(20) {
			limiter.Advance(startTime.Add(time.Duration(index*test.intervalSeconds)*time.Second), baseline)
			burst = limiter.GetBurst()
			limiter.Offer(test.factor * test.intervalSeconds * baseline)
			limiter.Charge(test.factor * test.intervalSeconds * baseline)
		}
		if expected := test.factor > 1; burst.IsActive != expected || burst.IsAboveBaseline != expected {
			t.Errorf("with %+v, the burst before a push is %+v", test, burst)
		}
	}
}

func TestRefundReachesTheCoordinator(t *testing.T) {
	var coordinator, other Limiter
	coordinator.Advance(startTime, 1000)
	other.Advance(startTime, 1000)
	other.Charge(300)
	coordinator.ServeRenewal(other.BeginRenewal())
	other.Refund(300)
	other.Charge(100)
	if actual := coordinator.ServeRenewal(other.BeginRenewal()).Tokens; actual != minBurstBytes-100 {
		t.Errorf("the coordinator has %v tokens; expected %d", actual, minBurstBytes-100)
	}
}

func TestPushOfAnySizeIsAdmittedAndThenRepaid(t *testing.T) {
	var limiter Limiter
	limiter.Advance(startTime, 1000)
	if err := limiter.Check(); err != nil {
		t.Fatal(err)
	}
	limiter.Charge(minBurstBytes + 20_600)
	refusal, _ := errors.AsType[*status.Error](limiter.Check())
	if refusal == nil || refusal.Code != status.RateLimited || refusal.RetryAfter.Round(time.Millisecond) != 2*time.Second ||
		!strings.Contains(refusal.Error(), "10000 bytes per second") {
		t.Fatalf("expected a 429 with the limit and a delay of 2s, actual %+v", refusal)
	}
	limiter.Advance(startTime.Add(2001*time.Millisecond), 1000)
	if err := limiter.Check(); err != nil {
		t.Fatal(err)
	}
}
