package localcluster

import (
	"fmt"
	"math"
	"strconv"
	"syscall"
)

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// CheckPorts returns an error unless all ports of a cluster of nodeCount nodes are valid and unused.
func CheckPorts(basePort, nodeCount int) error {
	lastPort := basePort + 2*nodeCount
	if basePort < 1 || lastPort > math.MaxUint16 || lastPort < basePort {
		return fmt.Errorf("--base-port %d with %d nodes needs the ports %d to %d, but ports range from 1 to %d",
			basePort, nodeCount, basePort, lastPort, math.MaxUint16)
	}
	for port := basePort; port <= lastPort; port++ {
		if err := probePort(port); err != nil {
			return fmt.Errorf("the cluster needs the ports %d to %d; free them or pass another --base-port: %s: %w",
				basePort, lastPort, formatAddress(port), err)
		}
	}
	return nil
}

// probePort binds port as a listener does, but does not listen. A listener would block the port after its Close while a child
// has a copy of it, and package os clones the process once without syscall.ForkLock.
func probePort(port int) error {
	// Another child must not inherit the socket, which stays open across an exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
}
