package tail

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/require"
	"ringlog/internal/sched"
)

func TestTailOmitsEntriesThatWereDeletedAfterTheirRead(t *testing.T) {
	// The entries 0 to 3 are read before the request, and the source has applied it to entry 4.
	for text, expected := range map[string]string{
		`{app="a"} | logfmt`:              "sent [0 2 3 4], dropped []",
		`{app="a"} | line_format "other"`: "sent [0 4], dropped [1 2 3]",
		`{app="a"} | drop app`:            "sent [0 4], dropped [1 2 3]",
	} {
		synctest.Test(t, func(t *testing.T) {
			var deletions atomic.Pointer[model.Deletions]
			deletions.Store(&model.Deletions{})
			batches := make(chan []logs.StoredEntry, 1)
			first := newEntries(0, 4)
			first[0].Line, first[1].Line = []byte("secret"), []byte("secret")
			batches <- first
			opened := newTestTail(t, text, fakeSource{func() (entries []logs.StoredEntry, _ error) {
				if len(batches) > 0 {
					entries = <-batches
				}
				return entries, nil
			}})
			opened.service.querier = &query.Services{
				Coordinator: plan.NewCoordinator(plan.Config{GetDeletions: func(string) model.Deletions { return *deletions.Load() }}),
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var sent, dropped []int64
			_ = opened.Run(ctx, func(message Message) error {
				if sent == nil {
					deletions.Store(&model.Deletions{{Query: `{app="a"} |= "secret"`, TimeRange: model.TimeRange{Min: 1, Max: 9}}})
					batches <- newEntries(4, 1)
				}
				message, err := opened.OmitDeleted(ctx, message)
				for _, entry := range message.Entries {
					sent = append(sent, entry.Timestamp)
				}
				for _, stream := range message.Dropped {
					dropped = append(dropped, stream.Timestamps...)
				}
				return err
			})
			if actual := fmt.Sprintf("sent %v, dropped %v", sent, dropped); actual != expected {
				t.Errorf("%s: expected %s, actual %s", text, expected, actual)
			}
		})
	}
}

func TestOmittingDeletedEntriesWaitsForASlotAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := newTestTail(t, `{app="a"}`, fakeSource{})
		deletions := model.Deletions{{Query: `{app="a"} |~ "a.*b"`, TimeRange: model.TimeRange{Min: 0, Max: 9}}}
		opened.service.querier = &query.Services{
			Coordinator: plan.NewCoordinator(plan.Config{GetDeletions: func(string) model.Deletions { return deletions }}),
		}
		opened.service.scheduler = sched.New(1)
		slot, err := opened.service.scheduler.Acquire(t.Context(), sched.Request{Tenant: "other"})
		require.NoError(t, err)
		defer slot.Release()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err = opened.OmitDeleted(ctx, Message{Entries: make([]logql.Entry, 1), Copies: make([]Copy, 1)})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected %v while another tenant holds the only slot, actual %v", context.DeadlineExceeded, err)
		}
	})
}
