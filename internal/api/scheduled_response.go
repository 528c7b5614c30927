package api

import (
	"context"
	"net/http"
	"time"

	"ringlog/internal/httpserver"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/query/admission"
	"ringlog/internal/sched"
	"ringlog/internal/wait"
)

const (
	// scheduledChunkBytes is the output that a handler encodes and compresses in one acquisition of a CPU slot.
	scheduledChunkBytes = 128 << 10
	// A client that takes stallTimeout for one chunk is disconnected if another tenant waits for the memory of results.
	stallTimeout = 500 * time.Millisecond
)

// scheduledResponse makes a handler hold a CPU slot between the chunks of its response, but not while the client reads. The
// first chunk needs none, so a small response waits for nothing.
type scheduledResponse struct {
	http.ResponseWriter
	server *server
	ctx    context.Context
	chunk  []byte
	slot   *sched.Slot
	err    error
	// start is the time of the first Write.
	start time.Time
}

// scheduleResponse wraps a handler that admitRead calls.
func (s *server) scheduleResponse(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		response := &scheduledResponse{ResponseWriter: writer, server: s, ctx: request.Context()}
		defer func() {
			response.slot.Release()
			bufferpool.Put(response.chunk)
		}()
		err := serve(response, request, tenantID)
		if len(response.chunk) > 0 {
			response.sendChunk()
		}
		return err
	}
}

// Unwrap serves http.ResponseController.
func (r *scheduledResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// Write aborts the handler once the client is gone, so that the rest of the result is not encoded.
func (r *scheduledResponse) Write(data []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.chunk == nil {
		admission.MarkFinished(r.ctx)
		r.start = time.Now()
	}
	for rest := data; len(rest) > 0; {
		if len(r.chunk) == scheduledChunkBytes {
			r.sendChunk()
			r.slot, r.err = r.server.Scheduler.Acquire(r.ctx, getSlotRequest(r.ctx))
			r.abortOnError()
		}
		count := min(len(rest), scheduledChunkBytes-len(r.chunk))
		r.chunk = append(bufferpool.Grow(r.chunk, len(r.chunk)+count), rest[:count]...)
		rest = rest[count:]
	}
	return len(data), nil
}

func (r *scheduledResponse) sendChunk() {
	r.slot.Release()
	writeContext, cancel := context.WithCancel(r.ctx)
	watchEnded := make(chan struct{})
	timer := time.AfterFunc(stallTimeout, func() {
		defer close(watchEnded)
		r.interruptStalledWrite(writeContext)
	})
	_, r.err = r.ResponseWriter.Write(r.chunk)
	cancel()
	if !timer.Stop() {
		<-watchEnded
	}
	r.chunk = r.chunk[:0]
	r.abortOnError()
}

// interruptStalledWrite ends the write in progress as soon as another tenant waits for memory or the response has
// timed out. It returns when ctx ends.
func (r *scheduledResponse) interruptStalledWrite(ctx context.Context) {
	for !r.server.Memory.IsDelayingOthers(getSlotRequest(ctx).Tenant) && time.Since(r.start) < responseWriteTimeout {
		if !wait.Sleep(ctx, stallTimeout/5) {
			return
		}
	}
	// An error means that the connection is already closed.
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now())
	for wait.Sleep(ctx, stallTimeout/5) {
		httpserver.CloseBlockedConnection(ctx, stallTimeout)
	}
}

func (r *scheduledResponse) abortOnError() {
	if r.err != nil {
		panic(http.ErrAbortHandler)
	}
}
