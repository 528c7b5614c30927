package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/require"
)

// The searched ports lie below the ephemeral ports, so that no outgoing connection takes one while a process is down.
const firstSearchedPort, searchedPortCount = 10000, 10000

// reservations holds a UDP socket on the number of each assigned TCP port until the process ends. Other test processes
// cannot bind it, so they skip the port even while its server is down.
var reservations = struct {
	sync.Mutex
	nextOffset int
	sockets    []net.PacketConn
}{nextOffset: rand.N(searchedPortCount)}

// FindFreeBasePort returns a base port whose range for nodeCount nodes is unused, and that no other test gets.
func FindFreeBasePort(nodeCount int) (basePort int, err error) {
	reservations.Lock()
	defer reservations.Unlock()
	portCount := 2*nodeCount + 1
	for range searchedPortCount / portCount {
		basePort = firstSearchedPort + reservations.nextOffset%searchedPortCount
		reservations.nextOffset += portCount
		if err = reservePorts(basePort, portCount); err == nil {
			err = localcluster.CheckPorts(basePort, nodeCount)
		}
		if err == nil {
			return basePort, nil
		}
	}
	return 0, err
}

func reservePorts(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		socket, err := net.ListenPacket("udp", formatAddress(port))
		if err != nil {
			return err
		}
		reservations.sockets = append(reservations.sockets, socket)
	}
	return nil
}

// FindFreeAddress returns a loopback address that refuses connections until the test listens on it.
func FindFreeAddress(t *testing.T) string {
	t.Helper()
	port, err := FindFreeBasePort(0)
	require.NoError(t, err)
	return formatAddress(port)
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }
