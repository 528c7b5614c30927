package admission

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ringlog/internal/status"
)

var (
	startTime     = time.Unix(1_800_000_000, 0)
	notOverloaded = math.Inf(1)
)

// simulation runs one tenant's distributors in virtual time. The first live one is the coordinator.
type simulation struct {
	random              *rand.Rand
	baseline, pushBytes int64
	accounts            []*Account
	// entryCount is the number of trailing accounts that receive pushes.
	entryCount   int
	now, renewal time.Time
	renewalCount int
}

func newSimulation(baseline, pushBytes int64, distributorCount, entryCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 2)), baseline: baseline, pushBytes: pushBytes, entryCount: entryCount, now: startTime, renewal: startTime}
	for range distributorCount {
		s.accounts = append(s.accounts, new(Account))
	}
	return s
}

// offer sends Poisson traffic at factor times the baseline, and returns the accepted multiple of the baseline.
func (s *simulation) offer(factor float64, duration time.Duration, maxUsage float64) (acceptedFactor float64, refusalCount int) {
	meanGap := float64(time.Second) * float64(s.pushBytes) / (factor * float64(s.baseline))
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(time.Duration(s.random.ExpFloat64() * meanGap)) {
		for ; s.renewal.Before(s.now); s.renewal = s.renewal.Add(100 * time.Millisecond) {
			s.renewLeases(maxUsage != notOverloaded)
		}
		account := s.accounts[len(s.accounts)-1-s.random.IntN(min(s.entryCount, len(s.accounts)))]
		account.Advance(s.now, s.baseline)
		if account.Offer(s.pushBytes); account.Check(maxUsage, 0) != nil {
			refusalCount++
			continue
		}
		account.Charge(s.pushBytes)
		acceptedFactor += float64(s.pushBytes) / float64(s.baseline) / duration.Seconds()
	}
	return acceptedFactor, refusalCount
}

func (s *simulation) renewLeases(isOverloaded bool) {
	coordinator := s.accounts[0]
	coordinator.Advance(s.renewal, s.baseline)
	for _, account := range s.accounts[1:] {
		if account.IsRenewalDue(isOverloaded) {
			account.Advance(s.renewal, s.baseline)
			account.CompleteRenewal(coordinator.ServeRenewal(account.BeginRenewal()), len(s.accounts))
			s.renewalCount++
		}
	}
}

func runWithEachTopology(t *testing.T, test func(*testing.T, *simulation)) {
	for _, rate := range []struct{ baseline, pushBytes int64 }{{100_000, 10_000}, {1_000_000, 44_000}, {10_000_000, 180_000}} {
		for _, topology := range []struct{ distributorCount, entryCount int }{{1, 1}, {3, 1}, {3, 3}, {9, 9}, {30, 30}} {
			t.Run(fmt.Sprintf("%+v%+v", rate, topology), func(t *testing.T) {
				s := newSimulation(rate.baseline, rate.pushBytes, topology.distributorCount, topology.entryCount)
				s.offer(1, 30*time.Second, notOverloaded)
				test(t, s)
			})
		}
	}
}

func TestTenTimesTheBaselineIsNeverRefused(t *testing.T) {
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		_, refusalCount := s.offer(10, 150*time.Second, notOverloaded)
		if len(s.accounts) > 1 {
			s.accounts = s.accounts[1:] // The coordinator dies at the peak.
		}
		_, laterCount := s.offer(10, 150*time.Second, notOverloaded)
		if refusalCount+laterCount > 0 {
			t.Errorf("%d pushes were refused before the failure and %d after it; expected none", refusalCount, laterCount)
		}
	})
}

func TestTwentyTimesTheBaselineIsLimited(t *testing.T) {
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		for minute := range 2 {
			actual, _ := s.offer(20, time.Minute, notOverloaded)
			t.Logf("minute %d: %.2f times the baseline", minute, actual)
			if actual < 10 || actual > 11 {
				t.Errorf("minute %d: accepted %.2f times the baseline; expected 10 to 11", minute, actual)
			}
		}
	})
}

func TestOverloadLimitsOnlyTheTrafficAboveTheBaseline(t *testing.T) {
	runWithEachTopology(t, func(t *testing.T, s *simulation) {
		if _, refusalCount := s.offer(1, time.Minute, 1); refusalCount > 0 {
			t.Errorf("%d pushes within the baseline were refused", refusalCount)
		}
		s.offer(10, 10*time.Second, 4)
		if actual, _ := s.offer(10, 20*time.Second, 4); actual < 3.5 || actual > 5 {
			t.Errorf("accepted %.2f times the baseline under a limit of 4; expected 3.5 to 5", actual)
		}
	})
}

func TestTenantAtItsBaselineRenewsRarely(t *testing.T) {
	s := newSimulation(100_000, 10_000, 9, 9)
	s.offer(1, 100*time.Second, notOverloaded)
	if s.renewalCount > 100 {
		t.Errorf("1,000 pushes caused %d renewals; expected at most 100", s.renewalCount)
	}
}

func TestBacklogIsLimitedOnlyUnderOverloadAndAboveTheBaseline(t *testing.T) {
	const baseline = 1e6
	var account Account
	account.Advance(startTime, baseline)
	if account.Check(1, 100*baseline) != nil {
		t.Error("a tenant within its baseline was refused")
	}
	account.Offer(100 * baseline)
	if account.Check(1, 0) != nil || account.Check(notOverloaded, baseline) != nil || account.Check(1, baseline) == nil {
		t.Error("above the baseline, expected a refusal only for a backlog under overload")
	}
}

func TestRefundReachesTheCoordinator(t *testing.T) {
	var coordinator, other Account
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
	var account Account
	account.Advance(startTime, 1000)
	if err := account.Check(notOverloaded, 0); err != nil {
		t.Fatal(err)
	}
	account.Charge(minBurstBytes + 20_200)
	refusal, _ := errors.AsType[*status.Error](account.Check(notOverloaded, 0))
	if refusal == nil || refusal.Code != status.RateLimited || refusal.RetryAfter.Round(time.Millisecond) != 2*time.Second ||
		!strings.Contains(refusal.Error(), "10000 bytes per second") {
		t.Fatalf("expected a 429 with the limit and a delay of 2s, actual %+v", refusal)
	}
	account.Advance(startTime.Add(2001*time.Millisecond), 1000)
	if err := account.Check(notOverloaded, 0); err != nil {
		t.Fatal(err)
	}
}
