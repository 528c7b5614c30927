package propagation

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"
)

// An attempt returns soon after its context ends.
type attempt func(ctx context.Context) error

// runHedged returns nil at the first success among attempts, and cancels the others. It starts initialCount of them at
// once, and one more after each failure and after each delay.
//
// Unlike peer.Call, it has no budget for hedges: its callers are coalesced, so load does not multiply them.
func runHedged(ctx context.Context, attempts iter.Seq[attempt], initialCount int, delay time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isDone := make(chan error), make(chan struct{})
	defer close(isDone)
	var failures []string
	startedCount := 0
	for run := range attempts {
		go func() {
			select {
			case results <- run(ctx):
			case <-isDone:
			}
		}()
		if startedCount++; startedCount < initialCount {
			continue
		}
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			failures = append(failures, err.Error())
		case <-time.After(delay):
		}
		if ctx.Err() != nil {
			break
		}
	}
	if startedCount == 0 {
		return errors.New("no replica is reachable")
	}
	for len(failures) < startedCount {
		err := <-results
		if err == nil {
			return nil
		}
		failures = append(failures, err.Error())
	}
	return errors.New(summarizeFailures(failures))
}

// summarizeFailures joins the first few distinct descriptions.
func summarizeFailures(descriptions []string) string {
	const maxCount = 6
	descriptions = slices.Compact(slices.Sorted(slices.Values(descriptions)))
	if len(descriptions) > maxCount {
		descriptions = append(descriptions[:maxCount], "and others")
	}
	return strings.Join(descriptions, "; ")
}
