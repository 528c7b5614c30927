// Package control tracks the queries that a node coordinates, so that an operator can list and cancel them. It also applies
// their tenants' limits, and writes the slow-query log.
package control

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// DefaultSlowThreshold is the default of the flag for Registry.SlowThreshold.
const DefaultSlowThreshold = 10 * time.Second

// maxRequestBytes bounds Status.Request, and so a line of the log.
const maxRequestBytes = 2048

// Status describes a running query.
type Status struct {
	// ID is the coordinator's node ID, a period and a random number.
	ID     string `json:"id"     cbor:"1,keyasint"`
	Tenant string `json:"tenant" cbor:"2,keyasint"`
	Actor  string `json:"actor"  cbor:"3,keyasint"`
	// Request has the endpoint and the parameters.
	Request        string  `json:"request"         cbor:"4,keyasint"`
	ElapsedSeconds float64 `json:"elapsed_seconds" cbor:"5,keyasint"`
	// ScannedBytes counts the tasks that have finished.
	ScannedBytes int64 `json:"scanned_bytes" cbor:"6,keyasint"`
}

// Description identifies a query.
type Description struct {
	Tenant string
	// Actor is as in audit.Entry, or "ruler".
	Actor string
	// FormatRequest returns Status.Request. Only a listing and the log call it, from any goroutine.
	FormatRequest func() string
}

// Registry holds the running queries of one node. It is safe for concurrent use.
type Registry struct {
	NodeID    model.NodeID
	GetLimits func(tenant string) tenant.Limits
	// Logger gets each query that takes at least SlowThreshold.
	Logger        *slog.Logger
	SlowThreshold time.Duration

	// queries holds each *query by its number.
	queries sync.Map
}

type query struct {
	Description
	number       uint64
	startTime    time.Time
	limits       tenant.QueryLimits
	cancel       context.CancelCauseFunc
	scannedBytes atomic.Int64
	// isFinished exempts the work that keeps the values of the query's context, such as an open tail.
	isFinished atomic.Bool
	priority   atomic.Uint32
	phases     phaseLog
}

type queryKey struct{}

// RunQuery calls execute as a query. A cancellation or an exceeded limit ends its context, and is the error.
func (r *Registry) RunQuery(ctx context.Context, description Description, execute func(context.Context) error) error {
	running := &query{Description: description, number: rand.Uint64(), startTime: time.Now(), limits: r.GetLimits(description.Tenant).Query}
	ctx, running.cancel = context.WithCancelCause(context.WithValue(ctx, queryKey{}, running))
	r.queries.Store(running.number, running)
	// A handler panics if its client leaves during the response.
	code := int(status.Canceled)
	defer func() {
		running.isFinished.Store(true)
		running.cancel(nil)
		r.queries.Delete(running.number)
		r.logIfSlow(running, code)
	}()
	err := execute(ctx)
	if code = http.StatusOK; err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		code = int(status.GetCode(err))
	}
	return err
}

func (r *Registry) logIfSlow(finished *query, code int) {
	if duration := time.Since(finished.startTime); duration >= r.SlowThreshold {
		described := r.describeQuery(finished)
		r.Logger.Warn("slow query", "id", described.ID, "tenant", described.Tenant, "actor", described.Actor, "status", code,
			"duration", duration.Round(time.Millisecond), "scanned_bytes", described.ScannedBytes,
			"phases", finished.phases.format(finished.startTime),
			"request", described.Request)
	}
}

func (r *Registry) describeQuery(q *query) Status {
	request := q.FormatRequest()
	if len(request) > maxRequestBytes {
		request = request[:maxRequestBytes] + "…"
	}
	return Status{
		ID: fmt.Sprintf("%s.%016x", r.NodeID, q.number), Tenant: q.Tenant, Actor: q.Actor, Request: strings.ToValidUTF8(request, "\uFFFD"),
		ElapsedSeconds: time.Since(q.startTime).Seconds(), ScannedBytes: q.scannedBytes.Load(),
	}
}

// ListQueries returns the running queries, in no order.
func (r *Registry) ListQueries() (statuses []Status) {
	for _, value := range r.queries.Range {
		statuses = append(statuses, r.describeQuery(value.(*query)))
	}
	return statuses
}

// ParseID returns the parts of a Status.ID.
func ParseID(id string) (coordinator model.NodeID, number uint64, _ error) {
	index := strings.LastIndexByte(id, '.')
	number, err := strconv.ParseUint(id[index+1:], 16, 64)
	if index < 1 || err != nil {
		return "", 0, status.Errorf(status.InvalidArgument, "%.100q is not a query ID; 'ringlog admin query list' shows them", id)
	}
	return model.NodeID(id[:index]), number, nil
}

// CancelQuery reports whether the query with number was running. Its client gets a status that clients do not retry.
func (r *Registry) CancelQuery(number uint64) bool {
	value, isRunning := r.queries.Load(number)
	if isRunning {
		value.(*query).cancel(status.Errorf(status.Conflict, "an operator canceled the query"))
	}
	return isRunning
}
