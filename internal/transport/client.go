package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

const defaultIdleTimeout = time.Minute

var (
	errClientClosed = errors.New("the RPC client is closed")
	errQueueFull    = errors.New("the send queue is full")
)

// ClientConfig configures a Client. Every field is optional.
type ClientConfig struct {
	// ClusterID must be that of every server.
	ClusterID string
	// Local is this node's server. Calls to it bypass the socket.
	Local *Server
	// Memory, if not nil, limits the buffered messages of all connections together.
	Memory *memory.Manager
	// Versions refuses the peers that do not support the cluster version. The default knows no version.
	Versions *version.Gate
	// TLS turns on mutual TLS.
	TLS *TLSConfig
	// MaxQueueBytes limits the unsent bytes of each connection. The default is 16 MiB.
	MaxQueueBytes int
	// IdleTimeout is the least time for which an unused connection stays open. The default is one minute.
	IdleTimeout time.Duration
	// IsInOtherZone selects the peers whose messages count toward ringlog_rpc_cross_zone_bytes_total. It must not block.
	IsInOtherZone func(model.NodeID) bool
	// Dial replaces the TCP dialer, for fault injection.
	Dial       func(ctx context.Context, address string) (net.Conn, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client sends requests to other nodes. It connects on first use, and is safe for concurrent use. A request
// reaches the node that it names or none.
type Client struct {
	config          ClientConfig
	openConnections prometheus.Gauge
	newLinks        *prometheus.CounterVec
	requests        *prometheus.CounterVec
	// requestCounters caches the elements of requests by method ID.
	requestCounters sync.Map
	failures        prometheus.Counter
	queueRefusals   prometheus.Counter
	crossZoneBytes  prometheus.Counter
	loadObserver    atomic.Pointer[func(model.Peer, uint32)]

	mutex sync.RWMutex
	// links is nil after Close.
	links     map[model.Peer]peerLinks
	idleTimer *time.Timer
}

// peerLinks holds the links to one peer by class. An unused class has nil.
type peerLinks [classCount]*link

// NewClient returns a client, which must be closed.
func NewClient(config ClientConfig) *Client {
	config.MaxQueueBytes = cmp.Or(config.MaxQueueBytes, defaultMaxQueueBytes)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Versions = cmp.Or(config.Versions, version.NewGate(version.Supported))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	metrics := promauto.With(config.Registerer)
	c := &Client{
		config: config,
		links:  map[model.Peer]peerLinks{},
		openConnections: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "ringlog_rpc_connections", Help: "Open outgoing RPC connections."}),
		newLinks: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_rpc_new_connections_total", Help: "Outgoing RPC connections without reconnections, by the ID of the first method."}, []string{"method"}),
		requests: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_rpc_requests_total", Help: "Requests to other nodes, by the ID of their method."}, []string{"method"}),
		failures: metrics.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_rpc_connection_failures_total", Help: "Outgoing RPC connections that failed or could not be opened."}),
		queueRefusals: metrics.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_rpc_queue_refusals_total", Help: "Requests refused because a send queue was full."}),
		crossZoneBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_rpc_cross_zone_bytes_total", Help: "Payload bytes of this node's requests to other zones, and of their replies."}),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer = time.AfterFunc(config.IdleTimeout, c.removeIdleLinks)
	return c
}

// Close closes all connections and fails the outstanding remote requests.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer.Stop()
	for l := range c.iterateLinks {
		l.close()
	}
	c.links = nil
}

// Call sends the concatenation of parts and waits for the response, which the caller must not modify. It does not
// retain parts. The deadline and the cancellation of ctx reach the handler. If the send queue is full, Call waits.
func (c *Client) Call(ctx context.Context, peer model.Peer, method Method, parts ...[]byte) ([]byte, error) {
	type result struct {
		response []byte
		err      error
	}
	results := make(chan result, 1)
	done := func(response []byte, err error) { results <- result{response, err} }
	for ctx.Err() == nil {
		r := &request{peer: peer, method: method, done: done}
		if deadline, ok := ctx.Deadline(); ok {
			r.timeout = max(time.Until(deadline), 1)
		}
		// spaceAvailable is nil if the request was started.
		spaceAvailable := c.startRequest(r, parts)
		select {
		case outcome := <-results:
			return outcome.response, outcome.err
		case <-spaceAvailable:
		case <-ctx.Done():
			r.abort(ctx.Err())
		}
	}
	return nil, newRequestError(peer, method, status.GetCode(ctx.Err()), ctx.Err())
}

// Send sends the concatenation of parts. It never blocks and does not retain parts; if the send queue is full, the
// request fails. done is called exactly once, at the latest after timeout, and possibly before Send returns. It must
// not block. It may retain the response, but must not modify it.
func (c *Client) Send(peer model.Peer, method Method, timeout time.Duration, done func(response []byte, err error), parts ...[]byte) {
	r := &request{peer: peer, method: method, timeout: max(timeout, 1), done: done}
	if spaceAvailable := c.startRequest(r, parts); spaceAvailable != nil {
		c.queueRefusals.Inc()
		r.fail(status.Unavailable, errQueueFull)
		return
	}
	r.startTimer()
}

// Reconnect begins a new attempt for each failed connection to peer. Until such an attempt, requests fail at once, also if
// peer is back. Call it before a request whose failure is taken as proof that peer is unreachable.
func (c *Client) Reconnect(peer model.Peer) {
	for _, l := range c.getPeerLinks(peer) {
		if l != nil {
			l.skipReconnectDelay()
		}
	}
}

// Connect begins to open the connection to peer that method uses, or marks it as used. It does not block.
func (c *Client) Connect(peer model.Peer, method Method) {
	_, _ = c.getLink(peer, method) // It fails only after Close.
}

// SelectProbeClass returns ClassControl, unless that would need a handshake with peer beside that of a new connection of another class.
// Such a connection has no backlog, and is often the very reason for which a call is late.
func (c *Client) SelectProbeClass(peer model.Peer) Class {
	for _, l := range c.getPeerLinks(peer) {
		if l != nil && (l.class == ClassControl || time.Since(l.creationTime) < dialTimeout) {
			return l.class
		}
	}
	return ClassControl
}

// IsConnected reports whether a request of class would go to peer without first waiting for a new connection.
func (c *Client) IsConnected(peer model.Peer, class Class) bool {
	return c.getPeerLinks(peer)[class].isConnected()
}

// startRequest starts r or fails it, and returns nil. If the send queue is full, it does neither, and returns a
// channel that is closed when there is space.
func (c *Client) startRequest(r *request, parts [][]byte) (spaceAvailable <-chan struct{}) {
	if err := checkMessageSize(sumLengths(parts)); err != nil {
		r.fail(status.TooLarge, err)
		return nil
	}
	if local := c.config.Local; local != nil && r.peer == local.GetPeer() {
		local.serveLocal(r, parts)
		return nil
	}
	l, err := c.getLink(r.peer, r.method)
	if err == nil {
		spaceAvailable, err = l.send(r, parts)
	}
	if err != nil {
		r.fail(status.Unavailable, err)
	} else if spaceAvailable == nil {
		c.countRequest(r.method)
		c.countPayloadBytes(r.peer, sumLengths(parts))
	}
	return spaceAvailable
}

func (c *Client) countRequest(method Method) {
	counter, isCached := c.requestCounters.Load(method.ID)
	if !isCached {
		counter, _ = c.requestCounters.LoadOrStore(method.ID, c.requests.WithLabelValues(strconv.Itoa(int(method.ID))))
	}
	counter.(prometheus.Counter).Inc()
}

func (c *Client) countPayloadBytes(peer model.Peer, byteCount int) {
	if c.config.IsInOtherZone != nil && c.config.IsInOtherZone(peer.ID) {
		c.crossZoneBytes.Add(float64(byteCount))
	}
}

// getLink marks the link as used while it holds mutex, so removeIdleLinks keeps it for another IdleTimeout.
func (c *Client) getLink(peer model.Peer, method Method) (*link, error) {
	c.mutex.RLock()
	l := c.links[peer][method.Class]
	if l != nil {
		l.markUsed()
		c.mutex.RUnlock()
		return l, nil
	}
	c.mutex.RUnlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.links == nil {
		return nil, errClientClosed
	}
	links := c.links[peer]
	if l = links[method.Class]; l == nil {
		l = newLink(c, peer, method.Class)
		links[method.Class] = l
		c.links[peer] = links
		c.newLinks.WithLabelValues(strconv.Itoa(int(method.ID))).Inc()
	}
	l.markUsed()
	return l, nil
}

func (c *Client) removeIdleLinks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.links == nil {
		return
	}
	for l := range c.iterateLinks {
		if !l.wasUsed.Swap(false) && !l.hasPendingRequests() {
			c.removeLink(l)
		}
	}
	c.idleTimer.Reset(c.config.IdleTimeout)
}

func (c *Client) getPeerLinks(peer model.Peer) peerLinks {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.links[peer]
}

// iterateLinks requires mutex.
func (c *Client) iterateLinks(yield func(*link) bool) {
	for _, links := range c.links {
		for _, l := range links {
			if l != nil && !yield(l) {
				return
			}
		}
	}
}

// removeLink requires mutex.
func (c *Client) removeLink(l *link) {
	l.close()
	links := c.links[l.peer]
	links[l.class] = nil
	if c.links[l.peer] = links; links == (peerLinks{}) {
		delete(c.links, l.peer)
	}
}
