package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"ringlog/internal/envelope"
)

// ErrPeerAbsent means that the host at a peer's address answered, but the peer does not listen there. Unlike a
// timeout, it shows that the peer's process is not merely paused or cut off.
var ErrPeerAbsent = errors.New("the node does not listen at this address")

// newConnectionError returns the error of the requests on a connection that failed. It does not wrap cause, because a
// timeout of the dial is not a timeout of a request's context.
//
//nolint:errorlint
func newConnectionError(cause error) error {
	if errors.Is(cause, syscall.ECONNREFUSED) || errors.Is(cause, errWrongTarget) {
		return fmt.Errorf("%w: %v", ErrPeerAbsent, cause)
	}
	if errors.Is(cause, envelope.ErrUnsupportedVersion) {
		return cause
	}
	return fmt.Errorf("connection failed: %v", cause)
}

// suspension holds the parent context of a server's connections. It is canceled while the server is suspended.
type suspension struct {
	mutex            sync.Mutex
	connections      context.Context
	closeConnections context.CancelFunc
}

// SetSuspended closes all connections and refuses new ones while isSuspended is true, so that other nodes treat this
// one as dead. Local calls are still served.
func (s *Server) SetSuspended(isSuspended bool) {
	state := &s.suspension
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if isSuspended {
		state.closeConnections()
	} else if state.connections == nil || state.connections.Err() != nil {
		state.connections, state.closeConnections = context.WithCancel(s.lifetime)
	}
}

func (s *Server) getConnectionContext() context.Context {
	s.suspension.mutex.Lock()
	defer s.suspension.mutex.Unlock()
	return s.suspension.connections
}

// SetExclusiveMethod makes the server treat every other method as unknown, unless method is nil. It lets a node answer
// probes while its services are being built.
func (s *Server) SetExclusiveMethod(method *Method) { s.exclusiveMethod.Store(method) }

func (s *Server) isMethodEnabled(methodID uint16) bool {
	exclusive := s.exclusiveMethod.Load()
	return exclusive == nil || exclusive.ID == methodID
}
