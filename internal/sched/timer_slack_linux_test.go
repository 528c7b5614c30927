package sched

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const restartVariable = "RINGLOG_TEST_TIMER_SLACK"

// In the child process, only a restart can reach this function with the slack set.
func init() {
	mode := os.Getenv(restartVariable)
	if mode == "" {
		return
	}
	isRestarted := hasTimerSlack()
	switch mode {
	case "replaced":
		_, _ = os.Remove(os.Args[0]), os.Symlink("/bin/true", os.Args[0])
	case "failing":
		os.Args = append(os.Args, strings.Repeat("x", 8<<20)) // execve fails with E2BIG.
	}
	RestartWithTimerSlack()
	var fileLimit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &fileLimit)
	name, _ := os.ReadFile("/proc/self/comm")
	fmt.Printf("isRestarted=%t isFileLimitRaised=%t name=%s", isRestarted, fileLimit.Cur > 64, name)
	os.Exit(0)
}

func TestRestartChangesOnlyTheTimerSlack(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for mode, isRestarted := range map[string]bool{"unchanged": true, "replaced": false, "failing": false} {
		child := exec.CommandContext(t.Context(), "sh", "-c", "ulimit -Sn 64 && exec ./symlink")
		child.Dir, child.Env = t.TempDir(), append(os.Environ(), restartVariable+"="+mode)
		if err := os.Symlink(executable, filepath.Join(child.Dir, "symlink")); err != nil {
			t.Fatal(err)
		}
		expected := fmt.Sprintf("isRestarted=%t isFileLimitRaised=true name=symlink\n", isRestarted)
		if actual, err := child.Output(); err != nil || string(actual) != expected {
			t.Errorf("%s executable: expected %q, actual %q and %v", mode, expected, actual, err)
		}
	}
}
