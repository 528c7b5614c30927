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

func TestExpectFailsOnlyOnceTheBugIsGone(t *testing.T) {
	for _, checkResult := range []error{errors.New("wrong answer"), nil} {
		recorder := &failureRecorder{TB: t}
		Expect(recorder, "example", func() error { return checkResult })
		if expected := checkResult == nil; recorder.hasFailed != expected {
			t.Errorf("check returned %v: hasFailed = %v, expected %v", checkResult, recorder.hasFailed, expected)
		}
	}
}
