package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// Silence is counted in watchdog ticks, not in elapsed time, so a pause of this process does not count against a peer.
const (
	watchdogInterval = 200 * time.Millisecond
	unhealthyTicks   = 5
	// disconnectTicks is short because, after a network partition heals, a new connection is faster than TCP's
	// retransmission backoff.
	disconnectTicks = 20

	dialTimeout       = 2 * time.Second
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 800 * time.Millisecond
)

var errPeerSilent = fmt.Errorf("no reply for %v", disconnectTicks*watchdogInterval)

// link keeps one connection of one class to one peer, and reconnects until it is closed.
type link struct {
	client       *Client
	key          linkKey
	close        context.CancelFunc
	creationTime time.Time
	// wasUsed is cleared by each idle check, and wasUsedSinceFailure by each failure.
	wasUsed, wasUsedSinceFailure atomic.Bool
	isUnhealthy                  atomic.Bool
	// isEstablished is set from the end of a handshake until that connection fails.
	isEstablished atomic.Bool
	// hasReceived is cleared by each watchdog tick.
	hasReceived atomic.Bool
	// reconnectSignal ends the delay before the next connection attempt.
	reconnectSignal wait.Signal
	// loadReport is the last one. Only the goroutine that reads replies uses it.
	loadReport uint32

	// mutex guards the fields below.
	mutex sync.Mutex
	// connection is nil between a failure and the next attempt. Requests then fail at once with lastErr.
	connection *clientConnection
	lastErr    error
	// delayEnded is closed when the attempt after lastErr has begun, or the link is closed.
	delayEnded    chan struct{}
	nextRequestID uint64
	pending       map[uint64]*request
}

// clientConnection is one connection attempt. It accepts requests while it is still dialing.
type clientConnection struct {
	ctx   context.Context
	fail  context.CancelCauseFunc
	queue *sendQueue

	// The link's mutex guards these fields. The watchdog runs only while a reply is due.
	watchdog        *time.Timer
	isWatchdogArmed bool
	silentTicks     int
	// hasAbandonedRequest keeps the watchdog running after a request whose timeout is shorter than a tick.
	hasAbandonedRequest bool
	// peerVersions is zero until the handshake, which checks it for the requests that are queued by then.
	peerVersions version.Range
}

func newLink(client *Client, key linkKey) *link {
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &link{client: client, key: key, pending: map[uint64]*request{}, reconnectSignal: wait.NewSignal(), close: func() { cancel(errClientClosed) }}
	l.creationTime = time.Now()
	go l.maintainConnection(ctx, l.openConnection(ctx))
	return l
}

// send queues r. If the queue is full, it instead returns a channel that is closed when there is space.
func (l *link) send(r *request, parts [][]byte) (spaceAvailable <-chan struct{}, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := l.connection
	if c == nil {
		return nil, l.lastErr
	}
	if c.peerVersions != (version.Range{}) {
		// The request may have a field that the peer would ignore.
		if err := l.client.config.Versions.CheckPeer(c.peerVersions, 0); err != nil {
			c.fail(err)
			return nil, err
		}
	}
	l.armWatchdog(c)
	l.nextRequestID++
	header := frameHeader{kind: kindRequest, method: r.method.ID, requestID: l.nextRequestID, timeout: r.timeout}
	if spaceAvailable = c.queue.tryPush(header, r.method.Linger, parts...); spaceAvailable == nil {
		r.link, r.id = l, header.requestID
		l.pending[r.id] = r
	}
	return spaceAvailable, nil
}

func (l *link) cancelRequest(id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, found := l.pending[id]; found {
		delete(l.pending, id)
		l.connection.hasAbandonedRequest = true
		l.connection.queue.push(frameHeader{kind: kindCancel, requestID: id})
	}
}

func (l *link) takeRequest(id uint64) *request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := l.pending[id]
	delete(l.pending, id)
	return r
}

func (l *link) hasPendingRequests() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.pending) > 0
}

func (l *link) openConnection(ctx context.Context) *clientConnection {
	c := &clientConnection{queue: newSendQueue(l.client.config.MaxQueueBytes, newConnectionMemory(l.client.config.Memory, fmt.Sprint(l.key)))}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection = c
	l.armWatchdog(c)
	return c
}

func (l *link) maintainConnection(ctx context.Context, c *clientConnection) {
	backoff := wait.Backoff{Min: minReconnectDelay, Max: maxReconnectDelay}
	lastUseTime := time.Now()
	for {
		c.fail(l.runConnection(c))
		err := context.Cause(c.ctx)
		if ctx.Err() == nil {
			l.client.failures.Inc()
			if l.markUnhealthy(err) {
				backoff.Reset()
				lastUseTime = time.Now()
			}
		}
		delayEnded := make(chan struct{})
		l.closeConnection(c, err, delayEnded)
		if l.wasUsedSinceFailure.Swap(false) {
			lastUseTime = time.Now()
		} else if time.Since(lastUseTime) >= failedIdleTimeout {
			l.client.removeExcessFailedLink(l)
		}
		if !wait.SleepInterruptibly(ctx, backoff.NextWithJitter(), l.reconnectSignal) {
			close(delayEnded)
			return
		}
		c = l.openConnection(ctx)
		close(delayEnded)
	}
}

// skipReconnectDelay returns once the outcome of a request no longer depends on a failure before the call.
func (l *link) skipReconnectDelay() {
	l.mutex.Lock()
	isDelayed, delayEnded := l.connection == nil, l.delayEnded
	l.mutex.Unlock()
	if isDelayed {
		l.reconnectSignal.Notify()
		<-delayEnded
	}
}

// closeConnection fails the requests that were sent on c.
func (l *link) closeConnection(c *clientConnection, cause error, delayEnded chan struct{}) {
	err := newConnectionError(cause)
	l.mutex.Lock()
	pending := l.pending
	l.connection, l.lastErr, l.delayEnded, l.pending = nil, err, delayEnded, map[uint64]*request{}
	c.watchdog.Stop()
	l.mutex.Unlock()
	c.queue.close()
	for _, r := range pending {
		r.fail(status.Unavailable, err)
	}
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	return dialer.DialContext(ctx, "tcp", address)
}

// runConnection dials, then reads replies until c fails.
func (l *link) runConnection(c *clientConnection) error {
	socket, err := l.client.config.Dial(c.ctx, l.key.peer.Address)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { socket.Close() })
	stream, err := l.performHandshake(c, socket)
	if err != nil {
		return fmt.Errorf("handshake: %w", err)
	}
	go func() { c.fail(c.queue.writeTo(c.ctx, stream)) }()
	l.client.openConnections.Inc()
	defer l.client.openConnections.Dec()
	l.isEstablished.Store(true)
	defer l.isEstablished.Store(false)
	l.markReceived()
	reader := frameReader{bufio.NewReaderSize(stream, readBufferBytes), l.markReceived}
	for {
		if err := l.receiveFrame(&reader); err != nil {
			return err
		}
	}
}

func (l *link) receiveFrame(reader *frameReader) error {
	header, err := reader.readHeader()
	if err != nil {
		return err
	}
	l.markReceived()
	l.receiveLoadReport(header.loadReport)
	if header.kind == kindPong {
		return nil
	}
	if header.kind != kindResponse && header.kind != kindError {
		return fmt.Errorf("the server sent a frame of kind %d", header.kind)
	}
	payload := make([]byte, header.payloadSize)
	if err := reader.readPayload(payload); err != nil {
		return err
	}
	l.client.countPayloadBytes(l.key.peer, len(payload))
	if r := l.takeRequest(header.requestID); r != nil {
		r.finish(decodeReply(header.kind, payload))
	}
	return nil
}

func (l *link) markReceived() {
	l.hasReceived.Store(true)
	if l.isUnhealthy.CompareAndSwap(true, false) {
		l.client.config.Logger.Info("RPC peer is reachable again", "peer", l.key.peer.ID, "address", l.key.peer.Address, "class", l.key.class)
	}
}

// markUnhealthy reports whether the link was healthy.
func (l *link) markUnhealthy(cause error) bool {
	changed := l.isUnhealthy.CompareAndSwap(false, true)
	if changed {
		l.client.config.Logger.Warn("RPC peer is unreachable", "peer", l.key.peer.ID, "address", l.key.peer.Address, "class", l.key.class, "error", cause)
	}
	return changed
}

// armWatchdog requires mutex.
func (l *link) armWatchdog(c *clientConnection) {
	if c.isWatchdogArmed {
		return
	}
	c.isWatchdogArmed = true
	l.hasReceived.Store(false)
	if c.watchdog == nil {
		c.watchdog = time.AfterFunc(watchdogInterval, func() { l.checkSilence(c) })
	} else {
		c.watchdog.Reset(watchdogInterval)
	}
}

// checkSilence is one watchdog tick. A ping distinguishes a slow handler from an unreachable peer.
func (l *link) checkSilence(c *clientConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != c {
		return
	}
	if l.hasReceived.Swap(false) {
		c.silentTicks = 0
		// A frame that raced with the previous tick may have left the link marked unhealthy.
		l.isUnhealthy.Store(false)
		if len(l.pending) == 0 && !c.hasAbandonedRequest {
			c.isWatchdogArmed = false
			return
		}
		c.hasAbandonedRequest = false
	} else {
		c.silentTicks++
	}
	switch c.silentTicks {
	case 1:
		c.queue.push(frameHeader{kind: kindPing})
	case unhealthyTicks:
		l.markUnhealthy(fmt.Errorf("no reply for %v", unhealthyTicks*watchdogInterval))
	case disconnectTicks:
		c.fail(errPeerSilent)
	}
	c.watchdog.Reset(watchdogInterval)
}
