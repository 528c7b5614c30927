package forward

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

type runRequest struct {
	Query Query  `cbor:"1,keyasint"`
	Actor string `cbor:"2,keyasint,omitempty"`
	// The caller gets the chunks before the last one, under AttemptID.
	CallerID      model.NodeID `cbor:"3,keyasint"`
	CallerAddress string       `cbor:"4,keyasint"`
	AttemptID     uint64       `cbor:"5,keyasint"`
}

// runReply has the last chunk or the error of the query. An error of the call itself means that another node should be
// asked.
type runReply struct {
	Last       Chunk         `cbor:"1,keyasint"`
	ErrorCode  status.Code   `cbor:"2,keyasint,omitempty"`
	ErrorText  []byte        `cbor:"3,keyasint,omitempty"`
	RetryAfter time.Duration `cbor:"4,keyasint,omitempty"`
}

type chunkRequest struct {
	AttemptID uint64 `cbor:"1,keyasint"`
	Chunk     Chunk  `cbor:"2,keyasint"`
}

var errAttemptEnded = status.Errorf(status.Canceled, "the request for this response has ended")

// RegisterMethods implements module.Module.
func (s *Service) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodRunQuery, s.handleRun)
	transport.HandleTyped(server, transport.MethodSendQueryChunk, s.handleChunk)
}

func (s *Service) handleRun(ctx context.Context, request runRequest) (runReply, error) {
	if !request.Query.Class.IsValid() {
		return runReply{}, status.Errorf(status.InvalidArgument, "the query has the unknown class %d",
			uint8(request.Query.Class))
	}
	s.servedCount.Add(1)
	defer s.servedCount.Add(-1)
	if err := s.checkReadiness(); err != nil {
		return runReply{}, err
	}
	caller := model.Peer{ID: request.CallerID, Address: request.CallerAddress}
	last, err := s.owner.submit(ctx, request.Query, request.Actor, func(ctx context.Context, chunk Chunk) error {
		_, err := transport.CallTyped[chunkRequest, struct{}](ctx, s.config.Client, caller,
			transport.MethodSendQueryChunk, chunkRequest{AttemptID: request.AttemptID, Chunk: chunk})
		return err
	})
	if err == nil {
		return runReply{Last: last}, nil
	}
	// These failures may be particular to this node.
	code := status.GetCode(err)
	if code == status.Canceled || code >= status.Internal && s.checkReadiness() != nil {
		return runReply{}, err
	}
	reply := runReply{ErrorCode: code, ErrorText: []byte(err.Error())}
	if classified, isClassified := errors.AsType[*status.Error](err); isClassified {
		reply.RetryAfter = classified.RetryAfter
	}
	return reply, nil
}

// WaitUntilIdle returns when this node runs no query of another node, or ctx ends. A node that stops calls it, since no
// other node can complete a response that has begun.
func (s *Service) WaitUntilIdle(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	for s.servedCount.Load() > 0 && wait.Sleep(ctx, pollInterval) {
	}
}

func (s *Service) checkReadiness() error {
	if s.owner.execute.Load() == nil {
		return status.Errorf(status.Unavailable, "node %s is starting", s.config.Self.ID)
	}
	if err := s.config.CheckReadiness(); err != nil {
		return status.Errorf(status.Unavailable, "node %s is not ready: %w", s.config.Self.ID, err)
	}
	return nil
}

func (s *Service) handleChunk(ctx context.Context, request chunkRequest) (struct{}, error) {
	write, isOpen := s.attempts.Load(request.AttemptID)
	if !isOpen {
		return struct{}{}, errAttemptEnded
	}
	return struct{}{}, write.(ChunkWriter)(ctx, request.Chunk)
}
