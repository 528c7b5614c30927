package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

const (
	// maxRunningHandlers limits the blocking handlers of one connection.
	maxRunningHandlers = 4096
	// readBufferBytes is small because crypto/tls has its own buffer. Payloads above it are copied only once.
	readBufferBytes = 4 << 10
)

// serverConnection is the accepting end of a connection.
type serverConnection struct {
	server *Server
	queue  *sendQueue
	reader frameReader
	// isAnonymous is set for a TLS client without a certificate. anonymousBytes is the size of the frames that it has sent.
	isAnonymous    bool
	anonymousBytes int
	// peerVersions is checked for each frame, since the cluster version may rise while the connection is open.
	peerVersions version.Range

	mutex sync.Mutex
	// running holds the cancel function of each blocking handler, by request ID.
	running map[uint64]context.CancelFunc
	// requests counts the requests of the blocking handlers.
	requests connectionMemory
}

func (s *Server) serveSocket(socket net.Conn) {
	ctx, cancel := context.WithCancelCause(s.getConnectionContext())
	defer cancel(nil)
	if ctx.Err() != nil {
		socket.Close()
		return
	}
	name := socket.RemoteAddr().String()
	queue := newSendQueue(defaultMaxQueueBytes, newConnectionMemory(s.config.Memory, name))
	c := &serverConnection{server: s, queue: queue, running: map[uint64]context.CancelFunc{}}
	context.AfterFunc(ctx, func() {
		socket.Close()
		c.queue.close()
	})
	stream, class, err := c.performHandshake(ctx, socket, cancel)
	if err != nil {
		// The client logs a wrong target, once instead of at each attempt.
		if !errors.Is(err, io.EOF) && !errors.Is(err, errWrongTarget) && ctx.Err() == nil {
			select {
			case <-s.refusalLogTicks:
				s.config.Logger.Warn("refused an RPC connection", "remote_address", name, "error", err)
			default:
			}
		}
		return
	}
	if class == ClassBulk {
		// The handler of a forwarded push reserves its body itself.
		c.requests = newConnectionMemory(s.config.Memory, name)
	}
	c.reader = frameReader{bufio.NewReaderSize(stream, readBufferBytes), c.sendPong}
	s.tasks.Go(func() {
		defer cancel(nil)
		_ = c.queue.writeTo(ctx, stream) // The read loop fails too, and logs the end of the connection.
	})
	for err == nil {
		err = c.serveFrame(ctx)
	}
	s.config.Logger.Debug("RPC connection ended", "remote_address", socket.RemoteAddr(), "error", err)
}

func (c *serverConnection) serveFrame(ctx context.Context) error {
	// A client that does not read its replies gets no more of them.
	c.queue.waitForSpace()
	header, err := c.reader.readHeader()
	if err == nil {
		err = c.server.config.Versions.CheckPeer(c.peerVersions, 0)
	}
	if err == nil && c.isAnonymous {
		err = c.checkAnonymousFrame(header)
	}
	if err != nil {
		return err
	}
	switch header.kind {
	case kindRequest:
		return c.serveRequest(ctx, header)
	case kindCancel:
		c.cancelHandler(header.requestID)
	case kindPing:
		c.sendPong()
	default:
		return fmt.Errorf("a client sent a frame of kind %d", header.kind)
	}
	return nil
}

func (c *serverConnection) sendPong() { c.queue.push(frameHeader{kind: kindPong}) }

func (c *serverConnection) serveRequest(ctx context.Context, header frameHeader) error {
	requestID := header.requestID
	reply := func(response []byte, err error) {
		kind, payload := encodeReply(response, err)
		c.queue.push(frameHeader{kind: kind, requestID: requestID, loadReport: c.server.loadReport.Load()}, payload)
	}
	h := c.server.getHandler(header.method)
	if h.async != nil {
		return c.reader.visitPayload(header.payloadSize, func(request []byte) { h.async(request, reply) })
	}
	var request []byte
	if h.borrowsRequest {
		request = bufferpool.Get(header.payloadSize)[:header.payloadSize]
	} else {
		request = make([]byte, header.payloadSize)
	}
	if err := c.reader.readPayload(request); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, repeated := c.running[requestID]; repeated {
		return fmt.Errorf("request ID %d is already in use", requestID)
	}
	if len(c.running) >= maxRunningHandlers || !c.requests.tryReserve() {
		reply(nil, status.Errorf(status.Unavailable, "the node at %s is already running %d requests of this connection", c.server.GetAddress(), len(c.running)))
		return nil
	}
	handlerContext, cancel := newHandlerContext(ctx, header.timeout)
	c.running[requestID] = cancel
	c.requests.heldBytes += len(request)
	c.server.tasks.Go(func() {
		defer c.cancelHandler(requestID)
		defer c.releaseRequest(header.payloadSize)
		if h.borrowsRequest {
			defer bufferpool.Put(request)
		}
		c.server.runBlocking(handlerContext, h, request, func(response []byte, err error) {
			c.queue.waitForSpace()
			// After the connection has failed, err is probably a cancellation that the caller did not request.
			if ctx.Err() == nil {
				reply(response, err)
			}
		})
	})
	return nil
}

func (c *serverConnection) releaseRequest(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests.releaseBytes(size)
}

func (c *serverConnection) cancelHandler(requestID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cancel, found := c.running[requestID]; found {
		cancel()
		delete(c.running, requestID)
	}
}
