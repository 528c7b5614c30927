// Package recovery turns a panic into the error of one request.
//
// It is only for work that owns all the state that it changes, such as the evaluation of a query. A node also stores other
// tenants' records, so a bug that one input triggers must not end it. A panic in a step that changes a protocol's state is never
// recovered: that state may be inconsistent, and a restart is safe.
package recovery

import (
	"context"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/status"
)

// RecoverTo must be deferred. After a panic, it logs the stack and sets *err to an error with the code status.Internal.
func RecoverTo(err *error) {
	if value := recover(); value != nil {
		slog.Error("a request panicked", "panic", value, "stack", string(debug.Stack()))
		*err = status.Errorf(status.Internal, "internal error; the node's log has the stack of the panic")
	}
}

// Group is an errgroup.Group whose goroutines report a panic as their error.
type Group struct{ *errgroup.Group }

// NewGroup is errgroup.WithContext.
func NewGroup(ctx context.Context) (Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return Group{group}, ctx
}

// Go is errgroup.Group.Go.
func (g Group) Go(run func() error) {
	g.Group.Go(func() (err error) {
		defer RecoverTo(&err)
		return run()
	})
}
