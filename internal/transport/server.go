package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched/stack"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// acceptRetryDelay follows a failed accept, such as one for lack of file descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// ServerConfig configures a Server.
type ServerConfig struct {
	// ClusterID and NodeID identify the server. It refuses connections that are meant for another.
	ClusterID string
	NodeID    model.NodeID
	// ListenAddress is a host and port. Port 0 selects a free port.
	ListenAddress string
	// AdvertiseAddress is the address that other nodes dial. The default is the listener's address.
	AdvertiseAddress string
	// Memory, if not nil, limits the buffered messages of all connections together.
	Memory *memory.Manager
	// Versions refuses the peers that do not support the cluster version. The default knows no version.
	Versions *version.Gate
	// TLS turns on mutual TLS.
	TLS    *TLSConfig
	Logger *slog.Logger
}

// Server dispatches requests to handlers. Handlers may be registered at any time.
//
// The panic of a handler ends the process, since a replica that stopped in the middle of an update must not go on voting.
// A handler that changes only the state of its own request defers recovery.RecoverTo.
type Server struct {
	config   ServerConfig
	listener net.Listener
	// handlers maps a method ID to a *handler.
	handlers sync.Map

	// lifetime ends when the server stops, and is the parent of each handler's context.
	lifetime context.Context
	stop     context.CancelFunc
	// stopMutex orders the start of tasks before the wait for them.
	stopMutex sync.RWMutex
	tasks     sync.WaitGroup

	suspension      suspension
	exclusiveMethod atomic.Pointer[Method]
	loadReport      atomic.Uint32
	// refusalLogTicks limits the warnings about refused connections, which anyone can cause.
	refusalLogTicks <-chan time.Time
}

// handler has exactly one function.
type handler struct {
	// borrowsRequest is set if the request of blocking may be reused once its reply is queued.
	borrowsRequest bool
	blocking       func(ctx context.Context, request []byte) ([]byte, error)
	async          func(request []byte, reply func([]byte, error))
}

// Listen binds the listen address. Connections are served once Run is called.
func Listen(config ServerConfig) (*Server, error) {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for RPC: %w", err)
	}
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, listener.Addr().String())
	config.Versions = cmp.Or(config.Versions, version.NewGate(version.Supported))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Server{config: config, listener: listener, refusalLogTicks: time.Tick(time.Second)}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.SetSuspended(false)
	return s, nil
}

// GetAddress returns the advertised address.
func (s *Server) GetAddress() string { return s.config.AdvertiseAddress }

// GetPeer returns the target of calls to this server.
func (s *Server) GetPeer() model.Peer {
	return model.Peer{ID: s.config.NodeID, Address: s.GetAddress()}
}

// Handle registers handle, which runs on its own goroutine and owns request. Its context ends at the caller's
// deadline, on cancellation and when the connection fails. It must not modify the response after it returns.
func (s *Server) Handle(method Method, handle func(ctx context.Context, request []byte) ([]byte, error)) {
	s.register(method, &handler{blocking: handle})
}

// HandleBorrowing is Handle for large and frequent requests. They come from a pool, so handle must not retain them.
func (s *Server) HandleBorrowing(method Method, handle func(ctx context.Context, request []byte) ([]byte, error)) {
	s.register(method, &handler{blocking: handle, borrowsRequest: true})
}

// HandleAsync registers handle, which runs on the connection's read goroutine (on the caller's goroutine for a local
// call) and should return promptly. request is valid only until it returns. reply must be called once, from any
// goroutine; it never blocks and does not retain the response.
func (s *Server) HandleAsync(method Method, handle func(request []byte, reply func([]byte, error))) {
	s.register(method, &handler{async: handle})
}

func (s *Server) register(method Method, h *handler) {
	if _, exists := s.handlers.LoadOrStore(method.ID, h); exists {
		panic(fmt.Sprintf("transport: method %d is registered twice", method.ID))
	}
}

// Run serves connections until ctx ends or Close is called. It returns nil, after all handlers have returned.
func (s *Server) Run(ctx context.Context) error {
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	for {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			s.config.Logger.Warn("cannot accept an RPC connection", "error", err)
			time.Sleep(acceptRetryDelay)
		} else if s.startTask(func() { s.serveSocket(socket) }) != nil {
			socket.Close()
		}
	}
}

// Close closes the listener and all connections, cancels the handlers and waits for them.
func (s *Server) Close() {
	s.stopMutex.Lock()
	s.stop()
	s.stopMutex.Unlock()
	s.listener.Close()
	s.tasks.Wait()
}

// startTask runs task on a goroutine that Close waits for.
func (s *Server) startTask(task func()) error {
	s.stopMutex.RLock()
	defer s.stopMutex.RUnlock()
	if s.lifetime.Err() != nil {
		return s.newStoppedError()
	}
	s.tasks.Go(task)
	return nil
}

func (s *Server) newStoppedError() error {
	return status.Errorf(status.Unavailable, "the RPC server at %s has stopped", s.GetAddress())
}

// getHandler returns the handler of a method, or one that fails: the node is starting, or lacks the role.
func (s *Server) getHandler(methodID uint16) *handler {
	if h, found := s.handlers.Load(methodID); found && s.isMethodEnabled(methodID) {
		return h.(*handler)
	}
	return &handler{async: func(_ []byte, reply func([]byte, error)) {
		reply(nil, status.Errorf(status.Unavailable, "the node at %s does not serve RPC method %d", s.GetAddress(), methodID))
	}}
}

// runBlocking calls reply with the result of h.
func (s *Server) runBlocking(ctx context.Context, h *handler, request []byte, reply func([]byte, error)) {
	stack.Grow()
	response, err := h.blocking(ctx, request)
	if err != nil && s.lifetime.Err() != nil {
		// The caller did not cancel, so it must not see the handler's context.Canceled.
		err = s.newStoppedError()
	}
	reply(response, err)
}

// encodeReply returns the kind and payload of the frame that carries a handler's result.
func encodeReply(response []byte, err error) (frameKind, []byte) {
	if err == nil {
		err = checkMessageSize(len(response))
	}
	if err != nil {
		return kindError, encodeError(err)
	}
	return kindResponse, response
}

// decodeReply is the inverse of encodeReply.
func decodeReply(kind frameKind, payload []byte) ([]byte, error) {
	if kind == kindError {
		return nil, decodeError(payload)
	}
	return payload, nil
}

// newHandlerContext returns a context that ends after timeout, unless that is 0.
func newHandlerContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(parent)
	}
	return context.WithTimeout(parent, timeout)
}
