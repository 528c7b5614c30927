package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"ringlog/internal/httpserver"
	"ringlog/internal/memory"
	"ringlog/internal/query/forward"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// scheduledChunkBytes is the output that a handler encodes and compresses in one acquisition of a CPU slot.
	scheduledChunkBytes = 128 << 10
	// A client that takes stallTimeout for one chunk is disconnected if another tenant waits for the memory of results.
	stallTimeout = 500 * time.Millisecond
)

var errStalledClient = status.Errorf(status.Canceled, "the client has stopped reading the response")

// chunkedResponse divides the response of a query's handler into chunks, on the node that runs the query. The handler
// holds a CPU slot while it produces a chunk, but not while the client reads. The first chunk needs none, so a small
// response waits for nothing.
type chunkedResponse struct {
	server    *server
	ctx       context.Context
	execution forward.Execution
	header    http.Header
	chunk     forward.Chunk
	slot      *sched.Slot
	// startTime is that of the first WriteHeader or Write.
	startTime time.Time
	err       error
}

// collectResponse calls serve, and returns the last chunk of its response.
func (r *chunkedResponse) collectResponse(serve func() error) (_ forward.Chunk, err error) {
	defer func() {
		r.slot.Release()
		if value := recover(); value == http.ErrAbortHandler { //nolint:errorlint // It is a panic's value.
			err = cmp.Or(context.Cause(r.ctx), r.err)
		} else if value != nil {
			panic(value)
		}
	}()
	if err = serve(); err == nil {
		r.WriteHeader(http.StatusOK)
	}
	return r.chunk, err
}

func (r *chunkedResponse) Header() http.Header { return r.header }

func (r *chunkedResponse) WriteHeader(statusCode int) {
	if r.startTime.IsZero() {
		r.startTime = time.Now()
		r.chunk.StatusCode, r.chunk.Header = statusCode, r.header
		r.execution.ReleasePermit()
	}
}

// Write aborts the handler once the client is gone, so that the rest of the result is not encoded.
func (r *chunkedResponse) Write(data []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	r.WriteHeader(http.StatusOK)
	for rest := data; len(rest) > 0; {
		if len(r.chunk.Body) == scheduledChunkBytes {
			if r.err = r.sendChunk(); r.err != nil {
				panic(http.ErrAbortHandler)
			}
		}
		count := min(len(rest), scheduledChunkBytes-len(r.chunk.Body))
		r.chunk.Body = append(r.chunk.Body, rest[:count]...)
		rest = rest[count:]
	}
	return len(data), nil
}

func (r *chunkedResponse) sendChunk() (err error) {
	r.slot.Release()
	ctx, stop := r.server.watchForStall(r.ctx, r.execution.Query.Tenant, r.startTime.Add(responseWriteTimeout))
	defer stop()
	if err := r.execution.Write(ctx, r.chunk); err != nil {
		return err
	}
	r.chunk = forward.Chunk{Body: r.chunk.Body[:0]}
	r.slot, err = r.server.Scheduler.Acquire(r.ctx, getSlotRequest(r.ctx))
	return err
}

// watchForStall returns the context for the write of one chunk. After stallTimeout, it ends as soon as a tenant other
// than tenantID waits for memory, or deadline has passed.
func (s *server) watchForStall(ctx context.Context, tenantID string, deadline time.Time,
) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(stallTimeout, func() {
		for !s.Memory.IsDelayingOthers(tenantID) && time.Now().Before(deadline) && wait.Sleep(ctx, stallTimeout/5) {
		}
		cancel(errStalledClient)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// clientResponse writes the chunks of a response to the client, on the node that has received the request.
type clientResponse struct {
	server   *server
	writer   http.ResponseWriter
	request  *http.Request
	tenantID string
	// deadline is zero until the first chunk.
	deadline time.Time
	// hasStarted means that the client may have a part of the response, so that an error can only abort it.
	hasStarted bool
}

// writeChunk is a forward.ChunkWriter.
func (r *clientResponse) writeChunk(ctx context.Context, chunk forward.Chunk) error {
	controller := http.NewResponseController(r.writer)
	if r.deadline.IsZero() {
		r.deadline = time.Now().Add(responseWriteTimeout)
		_ = controller.SetWriteDeadline(r.deadline) // An error means that the connection is closed.
		for name, values := range chunk.Header {
			r.writer.Header()[name] = values
		}
		r.writer.WriteHeader(chunk.StatusCode)
	}
	// The chunk is in memory already, so a lack of memory only limits the time for which it may stay.
	chunkMemory := memory.Request{Class: memory.Query, Tenant: r.tenantID, Bytes: int64(len(chunk.Body))}
	reservation, isGranted := r.server.Memory.TryReserve(chunkMemory)
	defer reservation.Release()
	stallDeadline := r.deadline
	if !isGranted {
		stallDeadline = time.Now()
	}
	ctx, stopWatch := r.server.watchForStall(ctx, r.tenantID, stallDeadline)
	defer stopWatch()
	written, interrupted := make(chan struct{}), make(chan struct{})
	stopInterruption := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = controller.SetWriteDeadline(time.Now())
		for {
			select {
			case <-written:
				return
			case <-time.After(stallTimeout / 5):
				httpserver.CloseBlockedConnection(r.request.Context(), stallTimeout)
			}
		}
	})
	_, err := r.writer.Write(chunk.Body)
	_, isWithheld := errors.AsType[withheldResponseError](err)
	r.hasStarted = !isWithheld
	if close(written); !stopInterruption() {
		<-interrupted
		return context.Cause(ctx)
	}
	return err
}
