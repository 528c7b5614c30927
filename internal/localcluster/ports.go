package localcluster

import (
	"fmt"
	"math"
	"net"
	"strconv"
	"syscall"
	"time"
)

// portReleaseTimeout bounds the wait for used ports. A port can be reported as used just after a successful probe.
const portReleaseTimeout = time.Second

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// CheckPorts returns an error unless all ports of a cluster of nodeCount nodes are valid and unused.
func CheckPorts(basePort, nodeCount int) error {
	lastPort := basePort + 2*nodeCount
	if basePort < 1 || lastPort > math.MaxUint16 || lastPort < basePort {
		return fmt.Errorf("--base-port %d with %d nodes needs the ports %d to %d, but ports range from 1 to %d",
			basePort, nodeCount, basePort, lastPort, math.MaxUint16)
	}
	deadline := time.Now().Add(portReleaseTimeout)
	for port := basePort; port <= lastPort; port++ {
		for err := probePort(port); err != nil; err = probePort(port) {
			if time.Now().After(deadline) {
				return fmt.Errorf("the cluster needs the ports %d to %d; free them or pass another --base-port: %w", basePort, lastPort, err)
			}
			time.Sleep(portReleaseTimeout / 50)
		}
	}
	return nil
}

func probePort(port int) error {
	// A child forked meanwhile would keep the port bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
