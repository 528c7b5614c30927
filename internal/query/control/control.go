// Package control tracks the read requests that a node coordinates, so that an operator can limit, list and cancel them, and
// writes the query log.
package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const (
	// maxDescriptionBytes bounds a line of the query log, and an element of a listing.
	maxDescriptionBytes = 2048
	idLength            = 12
)

// Status describes a running request.
type Status struct {
	ID     string       `json:"id" cbor:"1,keyasint"`
	Node   model.NodeID `json:"node" cbor:"2,keyasint"`
	Tenant string       `json:"tenant" cbor:"3,keyasint"`
	// Actor names the token, or the ruler.
	Actor string `json:"actor" cbor:"4,keyasint"`
	// Description has the path and the parameters.
	Description  string    `json:"description" cbor:"5,keyasint"`
	StartTime    time.Time `json:"start_time" cbor:"6,keyasint"`
	ScannedBytes int64     `json:"scanned_bytes" cbor:"7,keyasint"`
}

// Registry holds the running requests of one node. It is safe for concurrent use.
type Registry struct {
	Node      model.NodeID
	GetLimits func(tenant string) tenant.Limits
	Logger    *slog.Logger
	// CountScannedBytes is called at the end of each request, also of one that failed.
	CountScannedBytes func(tenant string, byteCount int64)

	// requests holds each *Request by its ID.
	requests sync.Map
}

// Request is a running request. The methods of a nil *Request do nothing.
type Request struct {
	status       Status
	limits       tenant.Limits
	cancel       context.CancelCauseFunc
	scannedBytes atomic.Int64
}

type requestKey struct{}

// Run calls serve as a request of tenantID, and logs it.
func (r *Registry) Run(ctx context.Context, tenantID, actor, description string, serve func(context.Context) error) error {
	request := &Request{limits: r.GetLimits(tenantID), status: Status{
		ID: rand.Text()[:idLength], Node: r.Node, Tenant: tenantID, Actor: actor,
		Description: strings.Clone(description[:min(len(description), maxDescriptionBytes)]), StartTime: time.Now(),
	}}
	ctx, request.cancel = context.WithCancelCause(context.WithValue(ctx, requestKey{}, request))
	defer request.cancel(nil)
	r.requests.Store(request.status.ID, request)
	defer r.requests.Delete(request.status.ID)

	err := serve(ctx)
	r.CountScannedBytes(tenantID, request.scannedBytes.Load())
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	r.Logger.Info("query", "tenant", tenantID, "actor", actor, "status", status.GetHTTPStatus(err), "duration", time.Since(request.status.StartTime),
		"scanned_bytes", request.scannedBytes.Load(), "request", request.status.Description)
	return err
}

// ListRequests returns the running requests, in no order.
func (r *Registry) ListRequests() (statuses []Status) {
	for _, value := range r.requests.Range {
		request := value.(*Request)
		current := request.status
		current.ScannedBytes = request.scannedBytes.Load()
		statuses = append(statuses, current)
	}
	return statuses
}

// CancelRequest reports whether the request id was running. Its client gets a status that is not retried.
func (r *Registry) CancelRequest(id string) bool {
	value, isRunning := r.requests.Load(id)
	if isRunning {
		value.(*Request).cancel(status.Errorf(status.Conflict, "an operator canceled the query"))
	}
	return isRunning
}

// GetRequest returns the request that ctx belongs to, or nil.
func GetRequest(ctx context.Context) *Request {
	request, _ := ctx.Value(requestKey{}).(*Request)
	return request
}

// GetTimeout returns the tenant's own time limit, or 0.
func (r *Request) GetTimeout() time.Duration {
	if r == nil {
		return 0
	}
	return r.limits.QueryTimeout
}

// AddScannedBytes cancels the request once it has exceeded its tenant's limit.
func (r *Request) AddScannedBytes(byteCount int64) {
	if r == nil {
		return
	}
	if limit := r.limits.MaxQueryBytes; r.scannedBytes.Add(byteCount) > limit && limit > 0 {
		r.cancel(status.Errorf(status.InvalidArgument, "the query scans more than %s, the tenant's limit (max_query_bytes); "+
			"shorten the time range or narrow the selector", humanize.IBytes(uint64(limit))))
	}
}
