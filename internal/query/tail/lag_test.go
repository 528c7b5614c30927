package tail

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// endlessReplay has a page for each pageInterval of arrivals, from an hour before start on.
type endlessReplay struct {
	fakeSource
	start        time.Time
	pageInterval time.Duration
}

func (s endlessReplay) ReadRecords(context.Context, Visitor) error { return nil }

func (s endlessReplay) ReadObjects(ctx context.Context, visit Visitor) error {
	for arrival := s.start.Add(-time.Hour); ctx.Err() == nil; arrival = arrival.Add(s.pageInterval) {
		entries := newEntries(0, 1)
		entries[0].Arrival = arrival.UnixMicro()
		if err := visit(Batch{Entries: entries, IsReplay: true}); err != nil {
			return err
		}
		time.Sleep(time.Second)
	}
	return ctx.Err()
}

func TestConnectedTailClosesOnlyIfItsLagKeepsGrowing(t *testing.T) {
	for pageInterval, expected := range map[time.Duration]error{time.Second / 2: errTooSlow, time.Second: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			source := endlessReplay{start: time.Now(), pageInterval: pageInterval}
			if err := runTail(t, 3*failureTimeout, source, func(Message) error { return nil }); !errors.Is(err, expected) {
				t.Errorf("with %s of arrivals in each second, the tail ended with %v; expected %v", pageInterval, err, expected)
			}
		})
	}
}
