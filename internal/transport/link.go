package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	dialTimeout       = 2 * time.Second
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 800 * time.Millisecond
)

// link keeps one connection of one class to one peer, and reconnects until it is closed.
type link struct {
	client       *Client
	peer         model.Peer
	class        Class
	close        context.CancelFunc
	creationTime time.Time
	// wasUsed is cleared by each idle check, and wasUsedSinceFailure by each failure.
	wasUsed, wasUsedSinceFailure atomic.Bool
	isUnhealthy                  atomic.Bool
	// isEstablished is set from the end of a handshake until that connection fails.
	isEstablished atomic.Bool
	// receiveCount increases with each frame, and with each part of a large payload.
	receiveCount atomic.Uint64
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

	// The link's mutex guards these fields.
	watchdog watchdog
	// peerVersions is zero until the handshake, which checks it for the requests that are queued by then.
	peerVersions version.Range
}

func newLink(client *Client, peer model.Peer, class Class) *link {
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &link{
		client: client, peer: peer, class: class, close: func() { cancel(errClientClosed) }, creationTime: time.Now(),
		pending: map[uint64]*request{}, reconnectSignal: wait.NewSignal(),
	}
	go l.maintainConnection(ctx, l.openConnection(ctx))
	return l
}

// isConnected accepts a nil link.
func (l *link) isConnected() bool { return l != nil && l.isEstablished.Load() }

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
		l.connection.watchdog.hasAbandonedRequest = true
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
	c := &clientConnection{queue: newSendQueue(l.client.config.MaxQueueBytes, newConnectionMemory(l.client.config.Memory, fmt.Sprint(l.peer, l.class)))}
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
	c.watchdog.timer.Stop()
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
	socket, err := l.client.config.Dial(c.ctx, l.peer.Address)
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
	l.client.countPayloadBytes(l.peer, len(payload))
	if r := l.takeRequest(header.requestID); r != nil {
		r.finish(decodeReply(header.kind, payload))
	}
	return nil
}
