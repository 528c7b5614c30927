package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectPassesOnlyWithTheExpectedError(t *testing.T) {
	for checkResult, expected := range map[error]bool{errors.New("2 wrong answers"): false, errors.New("timeout"): true, nil: true} {
		recorder := &failureRecorder{TB: t}
		Expect(recorder, "example", `\d wrong answers`, func() error { return checkResult })
		if recorder.hasFailed != expected {
			t.Errorf("check returned %v: hasFailed = %v, expected %v", checkResult, recorder.hasFailed, expected)
		}
	}
}
