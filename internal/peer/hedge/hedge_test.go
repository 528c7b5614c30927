package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestRun(t *testing.T) {
	errTransient, errPermanent := errors.New("transient"), errors.New("permanent")
	type attempt struct {
		duration time.Duration
		err      error
	}
	for name, test := range map[string]struct {
		attempts         []attempt
		expectedAttempt  int
		expectedError    error
		expectedDuration time.Duration
	}{
		"first succeeds":       {[]attempt{{5, nil}, {1, nil}}, 0, nil, 5},
		"hedge wins":           {[]attempt{{1000, nil}, {5, nil}}, 1, nil, 15},
		"hedge fails":          {[]attempt{{100, nil}, {5, errTransient}}, 0, nil, 100},
		"retry starts at once": {[]attempt{{1, errTransient}, {5, nil}}, 1, nil, 6},
		"permanent error":      {[]attempt{{1, errPermanent}, {5, nil}}, 0, errPermanent, 1},
		"all fail":             {[]attempt{{1, errTransient}, {5, errTransient}}, 1, errTransient, 6},
	} {
		t.Run(name, func(t *testing.T) {
			// synctest.Test also fails if an attempt that lost is not canceled.
			synctest.Test(t, func(t *testing.T) {
				policy := Policy{
					MaxAttempts: len(test.attempts), PollInterval: 10,
					ShouldHedge: func(int, time.Duration) bool { return true },
					IsRetryable: func(err error) bool { return errors.Is(err, errTransient) },
				}
				start := time.Now()
				actual, err := Run(context.Background(), policy, func(ctx context.Context, index int) (int, error) {
					select {
					case <-time.After(test.attempts[index].duration):
					case <-ctx.Done():
					}
					return index, test.attempts[index].err
				})
				if actual != test.expectedAttempt || !errors.Is(err, test.expectedError) || time.Since(start) != test.expectedDuration {
					t.Errorf("expected %+v, actual attempt %d and error %v after %s", test, actual, err, time.Since(start))
				}
			})
		})
	}
}
