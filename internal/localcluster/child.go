package localcluster

import (
	"os/exec"
	"runtime"
	"sync"
)

// getStarter returns the queue of a thread that never exits. The parent-death signal is sent when the thread that
// started a child exits, and the runtime may end any other thread.
var getStarter = sync.OnceValue(func() chan<- func() {
	starts := make(chan func())
	go func() {
		runtime.LockOSThread()
		for start := range starts {
			start()
		}
	}()
	return starts
})

// StartCommand starts command in its own process group. On Linux, it is killed when this process ends.
func StartCommand(command *exec.Cmd) error {
	command.SysProcAttr = newProcessAttributes()
	result := make(chan error)
	getStarter() <- func() { result <- command.Start() }
	return <-result
}
