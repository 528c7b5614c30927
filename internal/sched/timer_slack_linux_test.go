package sched

import (
	"os"
	"os/exec"
	"testing"
)

const restartVariable = "RINGLOG_TEST_TIMER_SLACK"

// In the child process, only a restart can reach this function with the slack set.
func init() {
	if os.Getenv(restartVariable) == "" {
		return
	}
	if hasTimerSlack() {
		os.Exit(0)
	}
	RestartWithTimerSlack()
	os.Exit(1)
}

func TestRestartedProcessInheritsTheTimerSlack(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), restartVariable+"=1")
	if err := child.Run(); err != nil {
		t.Errorf("expected a restart with a slack of %s, actual %v", timerSlack, err)
	}
}
