package httpserver

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringlog/internal/sched"
)

const (
	// memoryBytesPerConnection is the part of the memory limit that admits one request, and one connection without TLS.
	memoryBytesPerConnection = 128 << 10
	// These are the buffers and goroutine stacks that an HTTP/2 connection keeps between its requests.
	cleartextConnectionBytes, encryptedConnectionBytes = 48 << 10, 96 << 10
	// stallTimeout is how long a client may keep the server waiting while another one needs its connection.
	stallTimeout = 2 * time.Second
	// majorityStallTimeout replaces stallTimeout while most connections have waited that long. The listen queue may then
	// hold thousands more idle connections, ahead of an active one.
	majorityStallTimeout = 50 * time.Millisecond
	// evictionDivisor sets the fraction of the connections that one scan may close, which amortizes the scan.
	evictionDivisor      = 8
	capacityPollInterval = 5 * time.Millisecond
	limitReportInterval  = time.Minute
)

// ListenConfig configures the listener of a node.
type ListenConfig struct {
	Address string
	// CertificateFile and KeyFile, unless both are empty, make the listener use TLS. Changes of them apply within a second.
	CertificateFile, KeyFile string
	// MemoryLimit is that of the process, in bytes.
	MemoryLimit int64
	// AddUnreservedBytes is that of memory.Manager. It may be nil.
	AddUnreservedBytes func(size int64)
	// WriteError answers a request that exceeds a limit, with an error of the code status.Unavailable. The default writes text.
	WriteError func(writer http.ResponseWriter, request *http.Request, err error)
	Logger     *slog.Logger
}

// limitedListener leaves half of the process's file descriptors to its own work, however many clients connect.
//
// At the limit, a new client replaces the ones that have kept the server waiting longest: for a request, for a body, or
// to read a response. If the server is working for every connection, the new client waits in the listen queue, and
// responses close their connections meanwhile. A WebSocket never ends by itself, so WebSockets get half of the limit.
type limitedListener struct {
	*net.TCPListener
	logger *slog.Logger
	// maxByMemory limits both the connections and the requests, of which an HTTP/2 connection has many.
	maxByMemory  int64
	getFileLimit func() int64
	// addUnreservedBytes, which may be nil, gets connectionBytes for each element of connections.
	addUnreservedBytes func(size int64)
	connectionBytes    int64
	writeError         func(writer http.ResponseWriter, request *http.Request, err error)

	// requestWeight and webSocketCount sum trackedRequest.weight, and headBytes sums headCounter.chargedBytes.
	requestWeight, webSocketCount, headBytes atomic.Int64
	isClientWaiting, isClosed                atomic.Bool
	// headConfirmationTime is the uptime at which the latest full wait of waitForHeadBudget began.
	headConfirmationTime atomic.Int64
	pauses               pauseMonitor
	refusedBodies        refusedBodies

	mutex                       sync.Mutex
	connections                 map[*connection]struct{}
	lastReport, lastRequestScan time.Time

	tenantsMutex sync.Mutex
	// tenantWeights has no zero values.
	tenantWeights map[string]int64
}

// Listen returns a listener for Serve that limits its connections.
func Listen(config ListenConfig) (net.Listener, error) {
	logger := cmp.Or(config.Logger, slog.Default())
	inner, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	listener := &limitedListener{
		TCPListener: inner.(*net.TCPListener), logger: logger, maxByMemory: config.MemoryLimit / memoryBytesPerConnection,
		getFileLimit: getFileLimit, connections: map[*connection]struct{}{}, tenantWeights: map[string]int64{},
		addUnreservedBytes: config.AddUnreservedBytes, connectionBytes: cleartextConnectionBytes, writeError: config.WriteError,
	}
	listener.pauses.lastProbe = getUptime()
	go listener.pauses.runProbes(listener.isClosed.Load)
	if config.CertificateFile == "" && config.KeyFile == "" {
		return listener, nil
	}
	listener.connectionBytes = encryptedConnectionBytes
	loader := &certificateLoader{certificateFile: config.CertificateFile, keyFile: config.KeyFile, logger: logger}
	if err := loader.loadCertificate(); err != nil {
		listener.Close()
		return nil, err
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: loader.getCertificate, NextProtos: []string{"h2", "http/1.1"}}), nil
}

// getFileLimit returns the current limit on open files, which another process can change.
func getFileLimit() int64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}

func (l *limitedListener) getConnectionLimit() int {
	return int(max(1, min(l.maxByMemory*cleartextConnectionBytes/l.connectionBytes, l.getFileLimit()/2)))
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		// Without a free descriptor, as after the limit was lowered, the server calls again.
		l.evictIfFull()
		return nil, err
	}
	defer l.isClientWaiting.Store(false)
	for !l.evictIfFull() {
		if l.isClosed.Load() {
			socket.Close()
			return nil, net.ErrClosed
		}
		l.isClientWaiting.Store(true)
		time.Sleep(capacityPollInterval)
	}
	accepted := &connection{Socket: sched.NewSocket(socket), listener: l, acceptTime: getUptime()}
	accepted.recordProgress()
	accepted.defaultBufferBytes.Store(l.refusedBodies.defaultBufferBytes.Load())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[accepted] = struct{}{}
	l.addConnectionMemory(1)
	return accepted, nil
}

// Close implements net.Listener.
func (l *limitedListener) Close() error {
	l.isClosed.Store(true)
	return l.TCPListener.Close()
}

// evictIfFull closes stalled connections if the limit is reached, and reports whether another connection fits.
func (l *limitedListener) evictIfFull() bool {
	limit := l.getConnectionLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) < limit {
		return true
	}
	if time.Since(l.lastReport) >= limitReportInterval {
		l.lastReport = time.Now()
		l.logger.Warn("the limit on HTTP connections is reached, so idle ones are closed; it follows from --memory-limit and the limit on open files",
			"connections", limit, "open_files_limit", l.getFileLimit())
	}
	stalls := l.listStalls(majorityStallTimeout)
	for index, longest := range stalls {
		isMajority := len(stalls)-index > (limit-int(l.webSocketCount.Load()))/2
		if len(l.connections) < limit-limit/evictionDivisor || !isMajority && longest.duration < stallTimeout {
			break
		}
		if longest.isConfirmed() {
			l.evictConnection(longest.connection)
		}
	}
	return len(l.connections) < limit
}

// The remaining methods require l.mutex.

type stall struct {
	connection *connection
	// measurementTime is a reading of getUptime.
	duration, measurementTime time.Duration
}

// isConfirmed reports whether the client causes the stall, and the stall has not ended since its measurement.
func (s stall) isConfirmed() bool {
	return !s.connection.isWaitingForServer() && s.connection.getStallDuration(s.measurementTime) >= s.duration
}

// listStalls returns the connections that have kept the server waiting for at least minDuration, longest first.
func (l *limitedListener) listStalls(minDuration time.Duration) (stalls []stall) {
	now := getUptime()
	for candidate := range l.connections {
		if duration := candidate.getStallDuration(now); duration >= minDuration {
			stalls = append(stalls, stall{candidate, duration, now})
		}
	}
	slices.SortFunc(stalls, func(a, b stall) int { return cmp.Compare(b.duration, a.duration) })
	return stalls
}

func (l *limitedListener) evictConnection(evicted *connection) {
	l.removeConnection(evicted)
	evicted.TCPConn.Close()
}

func (l *limitedListener) removeConnection(closed *connection) {
	if _, isOpen := l.connections[closed]; isOpen {
		l.addConnectionMemory(-1)
	}
	delete(l.connections, closed)
	closed.updateHead(func(head *headCounter) { head.isClosed = true })
}

func (l *limitedListener) addConnectionMemory(connectionCount int64) {
	if l.addUnreservedBytes != nil {
		l.addUnreservedBytes(connectionCount * l.connectionBytes)
	}
}
