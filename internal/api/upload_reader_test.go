package api

import (
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
)

// pacedUpload yields one window of 64 KiB in each round trip, until its deadline.
type pacedUpload struct {
	http.ResponseWriter
	roundTrip time.Duration
	deadline  time.Time
}

func (u *pacedUpload) SetReadDeadline(deadline time.Time) error {
	u.deadline = deadline
	return nil
}

func (u *pacedUpload) Read(buffer []byte) (int, error) {
	if time.Sleep(u.roundTrip); time.Now().After(u.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return min(len(buffer), 64<<10), nil
}

func TestUploadOutlastsTheBodyTimeoutWhileItMakesProgress(t *testing.T) {
	for _, test := range []struct {
		roundTrip                time.Duration
		hasWaiter, expectsFinish bool
	}{{250 * time.Millisecond, false, true}, {time.Second, false, true}, {5 * time.Second, false, false}, {250 * time.Millisecond, true, false}} {
		s := newAdmissionServer(t)
		synctest.Test(t, func(t *testing.T) {
			if test.hasWaiter {
				memorytest.ExhaustClass(s.Memory, memory.PushBody, "other")
				go func() {
					_, _ = s.Memory.Reserve(t.Context(), memory.Request{Class: memory.PushBody, Tenant: "other", Bytes: 1 << 20})
				}()
			}
			upload := &pacedUpload{roundTrip: test.roundTrip, deadline: time.Now().Add(requestBodyTimeout)}
			if _, err := io.ReadFull(s.newUploadReader(upload, upload), make([]byte, 20<<20)); (err == nil) != test.expectsFinish {
				t.Errorf("%+v: actual error %v", test, err)
			}
		})
	}
}
