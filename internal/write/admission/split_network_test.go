package admission

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// Each side of the split has its own coordinator.
func TestSidesOfASplitNetworkShareOneRate(t *testing.T) {
	var totalFactor float64
	for range 2 {
		acceptedFactor, _ := newSimulation(1_000_000, 44_000, 1, 1).offer(10, time.Minute)
		totalFactor += acceptedFactor
	}
	knownbug.Expect(t, "A split network admits the rate on each side", "times the baseline", func() error {
		if totalFactor > 15 {
			return fmt.Errorf("%.1f times the baseline was accepted", totalFactor)
		}
		return nil
	})
}

func TestRestartOfAllDistributorsDoesNotRefillTheAllowance(t *testing.T) {
	s := newSimulation(20_000, 10_000, 3, 3)
	s.offer(30, time.Minute)
	if acceptedFactor, _ := s.offer(30, time.Minute); acceptedFactor > 11 {
		t.Fatalf("without a restart, %.1f times the baseline was accepted", acceptedFactor)
	}
	for index := range s.limiters {
		s.limiters[index] = new(Limiter)
	}
	knownbug.Expect(t, "A joint restart refills the allowance", "times the baseline", func() error {
		if acceptedFactor, _ := s.offer(30, time.Minute); acceptedFactor > 11 {
			return fmt.Errorf("%.1f times the baseline was accepted", acceptedFactor)
		}
		return nil
	})
}
