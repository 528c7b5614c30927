package transport

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// request is one outstanding call.
type request struct {
	peer   model.Peer
	method Method
	// timeout is 0 if there is no deadline.
	timeout time.Duration
	done    func([]byte, error)

	// A started remote request has link and id; a local one with a blocking handler has cancelLocal.
	link        *link
	id          uint64
	cancelLocal context.CancelFunc

	isFinished atomic.Bool
	timer      atomic.Pointer[time.Timer]
}

// finish calls done, unless the request has already finished.
func (r *request) finish(response []byte, err error) {
	if r.isFinished.Swap(true) {
		return
	}
	if timer := r.timer.Load(); timer != nil {
		timer.Stop()
	}
	r.done(response, err)
}

func (r *request) fail(code status.Code, cause error) {
	r.finish(nil, newRequestError(r.peer, r.method, code, cause))
}

// abort fails the request with a context error and cancels its handler.
func (r *request) abort(cause error) {
	r.fail(status.GetCode(cause), cause)
	if r.link != nil {
		r.link.cancelRequest(r.id)
	} else if r.cancelLocal != nil {
		r.cancelLocal()
	}
}

func (r *request) startTimer() {
	timer := time.AfterFunc(r.timeout, func() { r.abort(context.DeadlineExceeded) })
	r.timer.Store(timer)
	if r.isFinished.Load() {
		timer.Stop()
	}
}

func newRequestError(peer model.Peer, method Method, code status.Code, cause error) error {
	return &status.Error{Code: code, Cause: fmt.Errorf("RPC method %d to %s: %w", method.ID, peer.Address, cause)}
}
