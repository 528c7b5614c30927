package localcluster

import (
	"os/exec"
	"runtime"
	"testing"
)

func TestChildOutlivesTheThreadThatRequestedIt(t *testing.T) {
	command, started := exec.Command("sleep", "0.2"), make(chan error)
	go func() {
		// The thread exits with the goroutine.
		runtime.LockOSThread()
		started <- StartCommand(command)
	}()
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); err != nil {
		t.Error(err)
	}
}
