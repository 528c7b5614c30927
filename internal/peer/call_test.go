package peer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/wait"
)

const testHedgeDelay = 100 * time.Millisecond

var errRetryable, errPermanent = errors.New("retryable"), errors.New("permanent")

// fakeTarget answers with err after delay, and is unreachable from unreachableTime on if that is set.
type fakeTarget struct {
	delay           time.Duration
	err             error
	unreachableTime time.Time
	callCount       int
}

func newFakeTable() *Table[*fakeTarget] {
	return NewTable(func(target *fakeTarget) Condition {
		if !target.unreachableTime.IsZero() && !time.Now().Before(target.unreachableTime) {
			return Unreachable
		}
		return Healthy
	})
}

func callTargets(table *Table[*fakeTarget], latency *Latency, targets ...*fakeTarget) (winner int, elapsed time.Duration, err error) {
	start := time.Now()
	winner, err = Call(context.Background(), table, Request[*fakeTarget]{
		Targets: targets, Latency: latency, MinHedgeDelay: testHedgeDelay, IsRetryable: func(err error) bool { return errors.Is(err, errRetryable) },
	}, func(ctx context.Context, index int) (int, error) {
		targets[index].callCount++
		if !wait.Sleep(ctx, targets[index].delay) {
			return index, ctx.Err()
		}
		return index, targets[index].err
	})
	return winner, time.Since(start), err
}

func TestCallOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			first, second     fakeTarget
			expectedIndex     int
			expectedTime      time.Duration
			expectedError     error
			expectedCondition Condition
		}{
			"success":         {},
			"failure":         {first: fakeTarget{err: errRetryable}, expectedIndex: 1, expectedCondition: Slow},
			"permanent error": {first: fakeTarget{err: errPermanent}, expectedError: errPermanent},
			"unreachable":     {first: fakeTarget{unreachableTime: time.Now()}, expectedIndex: 1, expectedCondition: Unreachable},
			"hedge wins":      {first: fakeTarget{delay: time.Hour}, expectedIndex: 1, expectedTime: testHedgeDelay, expectedCondition: Slow},
			"hedge fails":     {first: fakeTarget{delay: time.Second}, second: fakeTarget{err: errRetryable}, expectedTime: time.Second},
		} {
			table := newFakeTable()
			index, elapsed, err := callTargets(table, new(Latency), &test.first, &test.second)
			condition := table.GetCondition(&test.first)
			if index != test.expectedIndex || elapsed != test.expectedTime || !errors.Is(err, test.expectedError) || condition != test.expectedCondition {
				t.Errorf("%s: target %d after %v with error %v, and the first target's condition is %d", name, index, elapsed, err, condition)
			}
		}
	})
}

func TestHedgesStopUnderOverloadButFailoverDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 300
		table, first, second := newFakeTable(), &fakeTarget{delay: time.Second}, &fakeTarget{delay: time.Second}
		for range callCount {
			_, _, _ = callTargets(table, new(Latency), first, second)
		}
		if limit := maxSavedHedges + callCount/callsPerHedge; second.callCount < callCount/callsPerHedge || second.callCount > limit {
			t.Errorf("%d of %d calls were hedged; the limit is %d", second.callCount, callCount, limit)
		}
		*first = fakeTarget{delay: time.Hour, unreachableTime: time.Now().Add(time.Second)}
		if index, elapsed, _ := callTargets(table, nil, first, second); index != 1 || elapsed != 2*time.Second {
			t.Errorf("expected target 1 after 2s, actual target %d after %v", index, elapsed)
		}
	})
}

func TestOverdueCallIsHedgedWithoutBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, stalled := newFakeTable(), &fakeTarget{delay: time.Hour}
		for number := range 3 * maxSavedHedges {
			time.Sleep(slowDuration)
			if index, elapsed, _ := callTargets(table, new(Latency), stalled, &fakeTarget{}); index != 1 || elapsed > 5*time.Second {
				t.Fatalf("call %d: expected target 1 within 5s, actual target %d after %v", number, index, elapsed)
			}
		}
	})
}

func TestStragglerIsHedgedOnceWithoutBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, targets := newFakeTable(), []*fakeTarget{{delay: time.Hour}, {delay: time.Second}, {}}
		request := Request[*fakeTarget]{
			Targets: targets, Acceptable: Slow,
			IsStraggler: func(elapsed time.Duration) bool { return elapsed >= pollInterval },
		}
		for number := range 3 * maxSavedHedges {
			index, _ := Call(t.Context(), table, request, func(ctx context.Context, index int) (int, error) {
				wait.Sleep(ctx, targets[index].delay)
				return index, ctx.Err()
			})
			if index != 1 {
				t.Fatalf("call %d: expected target 1, actual %d", number, index)
			}
		}
	})
}

func TestHedgeDelayFollowsTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latency, first, second := new(Latency), &fakeTarget{delay: time.Second}, &fakeTarget{delay: time.Second}
		for range 100 {
			_, _, _ = callTargets(newFakeTable(), latency, first, second)
		}
		if second.callCount == 0 || second.callCount > 10 {
			t.Errorf("%d of 100 equally slow calls were hedged; expected only the first few", second.callCount)
		}
	})
}

func TestSheddableCallFailsOverButIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		targets := []*fakeTarget{{delay: time.Hour, unreachableTime: start.Add(time.Second)}, {}}
		request := Request[*fakeTarget]{Targets: targets, Latency: new(Latency), MinHedgeDelay: testHedgeDelay, IsSheddable: true}
		index, _ := Call(t.Context(), newFakeTable(), request, func(ctx context.Context, index int) (int, error) {
			wait.Sleep(ctx, targets[index].delay)
			return index, ctx.Err()
		})
		if index != 1 || time.Since(start) != time.Second {
			t.Errorf("expected target 1 after 1s, actual target %d after %v", index, time.Since(start))
		}
	})
}

func TestCallIsOverdueHalfwayToItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		table, targets := newFakeTable(), []*fakeTarget{{delay: time.Hour}, {}}
		for number := range 3 * maxSavedHedges {
			time.Sleep(slowDuration)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			request := Request[*fakeTarget]{Targets: targets, Latency: new(Latency), MinHedgeDelay: timeout / 3}
			_, err := Call(ctx, table, request, func(ctx context.Context, index int) (int, error) {
				wait.Sleep(ctx, targets[index].delay)
				return index, ctx.Err()
			})
			if cancel(); err != nil {
				t.Fatalf("call %d: %v", number, err)
			}
		}
	})
}
