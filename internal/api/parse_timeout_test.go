package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

func TestQueryTimeoutIncludesTheWaitForTheSlotOfParsing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{Config: Config{Clock: clock.System, Scheduler: sched.New(1), QueryTimeout: time.Second}}
		// Beside an overrunning holder, the tenant gets one further slot.
		for range 2 {
			slot, err := s.Scheduler.Acquire(t.Context(), getSlotRequest(t.Context()))
			if err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(time.Minute, slot.Release).Stop()
		}
		parsed := s.parseParameters(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		parsed.runInSlot(func() error { return nil })
		if parsed.err == nil || status.GetCode(parsed.err) != status.Timeout {
			t.Errorf("the error is %v, expected a timeout", parsed.err)
		}
	})
}
