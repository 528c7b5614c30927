package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"ringlog/internal/wait"
)

// A direction of a connection has at most maxChunksInFlight reads of up to chunkBytes in flight.
const (
	chunkBytes        = 256 << 10
	maxChunksInFlight = 1024
)

// Links carries all RPC connections of a cluster, so that it can delay those of one node without any privilege. Each node
// advertises the address of its proxy. It is safe for concurrent use.
type Links struct {
	addresses []string // by node index
	// connections has the open ones as keys of type *proxiedConnection.
	connections sync.Map
}

type proxiedConnection struct {
	serverIndex int
	clientPort  uint64
	// delay is that of each direction, in nanoseconds.
	delay atomic.Int64
}

// startLinks starts a proxy for each node of config, on ephemeral ports. They run until ctx ends.
func startLinks(ctx context.Context, config Config) (*Links, error) {
	links := new(Links)
	for index := range config.NodeCount {
		listener, err := net.Listen("tcp", formatAddress(0))
		if err != nil {
			return nil, fmt.Errorf("start the proxy of node %d: %w", index, err)
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		links.addresses = append(links.addresses, listener.Addr().String())
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go links.serveConnection(ctx, client, index, formatAddress(config.BasePort+config.NodeCount+index))
			}
		}()
	}
	return links, nil
}

func (l *Links) serveConnection(ctx context.Context, client net.Conn, serverIndex int, serverAddress string) {
	defer client.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	connection := &proxiedConnection{serverIndex: serverIndex, clientPort: uint64(client.RemoteAddr().(*net.TCPAddr).Port)}
	l.connections.Store(connection, nil)
	defer l.connections.Delete(connection)
	go connection.copyWithDelay(ctx, client, server)
	connection.copyWithDelay(ctx, server, client)
}

// copyWithDelay closes destination when source has ended, a write has failed, or ctx has ended.
func (c *proxiedConnection) copyWithDelay(ctx context.Context, destination, source net.Conn) {
	defer destination.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, maxChunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			select {
			case chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(time.Duration(c.delay.Load()))}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for next := range chunks {
		if !wait.SleepUntil(ctx, next.dueTime) {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

// SetRoundTrip adds roundTrip to the open connections to and from the node with index and pid. It does not affect later
// connections, and needs Linux.
func (l *Links) SetRoundTrip(index, pid int, roundTrip time.Duration) error {
	ports, err := listLocalPorts(pid)
	if err != nil {
		return fmt.Errorf("list the connections of process %d: %w", pid, err)
	}
	for key := range l.connections.Range {
		if connection := key.(*proxiedConnection); connection.serverIndex == index || slices.Contains(ports, connection.clientPort) {
			connection.delay.Store(int64(roundTrip / 2))
		}
	}
	return nil
}

func listLocalPorts(pid int) (ports []uint64, _ error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	process, err := fileSystem.Proc(pid)
	if err != nil {
		return nil, err
	}
	descriptors, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	sockets, err := fileSystem.NetTCP() //nolint:staticcheck // Netlink is faster, but is not worth a dependency here.
	for _, socket := range sockets {
		if slices.Contains(descriptors, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			ports = append(ports, socket.LocalPort)
		}
	}
	return ports, err
}
