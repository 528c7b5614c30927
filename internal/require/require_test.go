package require

import (
	"fmt"
	"io"
	"testing"

	"ringlog/internal/status"
)

type failureRecorder struct {
	testing.TB
	failureCount int
}

func (r *failureRecorder) Fatal(...any)          { r.failureCount++ }
func (r *failureRecorder) Fatalf(string, ...any) { r.failureCount++ }

func TestAssertionsFailOnlyIfViolated(t *testing.T) {
	unavailable := status.Errorf(status.Unavailable, "no quorum")
	NoError(t, nil)
	ErrorIs(t, fmt.Errorf("read: %w", io.EOF), io.EOF)
	ErrorContains(t, unavailable, "quorum")
	ErrorCode(t, unavailable, status.Unavailable)
	Equal(t, []int{1}, []int{1})

	for name, violate := range map[string]func(testing.TB){
		"NoError":              func(t testing.TB) { NoError(t, io.EOF) },
		"ErrorIs":              func(t testing.TB) { ErrorIs(t, nil, io.EOF) },
		"ErrorContains":        func(t testing.TB) { ErrorContains(t, io.EOF, "quorum") },
		"ErrorContains of nil": func(t testing.TB) { ErrorContains(t, nil, "") },
		"ErrorCode":            func(t testing.TB) { ErrorCode(t, unavailable, status.InvalidArgument) },
		"Equal":                func(t testing.TB) { Equal(t, []int{}, nil) },
	} {
		recorder := &failureRecorder{TB: t}
		if violate(recorder); recorder.failureCount != 1 {
			t.Errorf("%s reported %d failures, expected 1", name, recorder.failureCount)
		}
	}
}
