package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ringlog/internal/localcluster"
)

func TestNodesWorkWithMoreClientsThanDescriptorsAndAfterSIGHUP(t *testing.T) {
	t.Parallel()
	const openFileLimit = 128
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for _, node := range cluster.Nodes {
		requireNoError(t, node.Signal(syscall.SIGHUP))
		requireNoError(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: openFileLimit, Max: openFileLimit}, nil))
		for range 3 * openFileLimit {
			socket, err := net.Dial("tcp", strings.TrimPrefix(node.HTTPURL, "http://"))
			requireNoError(t, err)
			defer socket.Close()
			_, err = io.WriteString(socket, "GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
			requireNoError(t, err)
		}
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
		requireNoError(t, err)
		if len(descriptors) >= openFileLimit {
			t.Fatalf("%s uses all of its %d descriptors", node.ID, openFileLimit)
		}
	}
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "line"))
	cluster.flush(t)
	cluster.compact(t, 1)
	requireEqual(t, []string{"line"}, cluster.getClient(t, 2, "acme").queryLines(`{app="a"}`))
}
