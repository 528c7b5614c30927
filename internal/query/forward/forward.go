// Package forward runs each query on its tenant's owner, and returns the response through the node that received the
// request.
//
// Clients use random nodes, so none of those sees more than a few of a tenant's queries. The owner sees all of them. It
// can therefore bound them with one gate, and answer equal ones with one execution. It also has the tenant's manifest,
// and open connections to its partitions. No answer depends on the choice of the node: if the owner fails, the next one
// takes over.
//
// A tenant with a large shard has further owners, which divide its log queries. See owners.go.
//
// The receiving node's call stays open for the whole response, so its end cancels the query. Its reply is the last
// chunk of the response, which is usually the only one. The owner sends each earlier chunk in a call of its own, which
// returns when the client has taken the chunk. A slow client thus slows the encoder, and the result stays in the
// owner's accounted memory.
package forward

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// Feature covers MethodRunQuery and MethodSendQueryChunk. Without it, each node runs the queries that it receives.
var Feature = version.Feature{Name: "forwarding of queries to their tenant's owner", Version: 3}

// Query is everything that determines the response to an authorized read request. The owner gets no credential and no
// context value. Equal values may share one response.
type Query struct {
	Tenant string `cbor:"1,keyasint"`
	// Route is the endpoint's pattern without a method. Path and the next three fields are URL-encoded.
	Route      string          `cbor:"2,keyasint"`
	Path       string          `cbor:"3,keyasint"`
	PathValues string          `cbor:"4,keyasint,omitempty"`
	Form       string          `cbor:"5,keyasint,omitempty"`
	Header     string          `cbor:"6,keyasint,omitempty"`
	Class      admission.Class `cbor:"7,keyasint,omitempty"`
	// Kind is as in admission.Gate.Enqueue.
	Kind     string           `cbor:"8,keyasint,omitempty"`
	Priority control.Priority `cbor:"9,keyasint,omitempty"`
	// IsLogQuery lets the query run on any owner of a tenant that has several.
	IsLogQuery bool `cbor:"10,keyasint,omitempty"`
}

// Chunk is a part of a response. Its receiver must not modify it.
type Chunk struct {
	// Only the first chunk has StatusCode and Header.
	StatusCode int         `cbor:"1,keyasint,omitempty"`
	Header     http.Header `cbor:"2,keyasint,omitempty"`
	Body       []byte      `cbor:"3,keyasint,omitempty"`
}

// ChunkWriter passes a chunk to the client. It does not retain the chunk, and returns soon after ctx ends.
type ChunkWriter func(ctx context.Context, chunk Chunk) error

// Config configures a Service.
type Config struct {
	Gate       *admission.Gate
	Registerer prometheus.Registerer

	// ListOwners returns the first count owners and successors of tenant, or nothing if this node must run the query.
	// If it is nil, the remaining fields are unused. CountOwners, which may be nil, returns how many of those are
	// owners.
	ListOwners  func(tenant string, count int) []model.Peer
	CountOwners func(tenant string) int
	Self        model.Peer
	Client      *transport.Client
	Peers       *peer.Nodes
	// CheckReadiness returns the reason, if any, for which this node should run no query of another node.
	CheckReadiness func() error
}

// Service is one node's side of the forwarding, both as the receiver of requests and as an owner. It is safe for
// concurrent use.
type Service struct {
	config Config
	owner  owner
	// narrowLatency has the durations of the forwarded queries of admission.ClassNarrow.
	narrowLatency peer.Latency
	// attempts holds the ChunkWriter of each open call of MethodRunQuery, by runRequest.AttemptID.
	attempts       sync.Map
	forwardedCount prometheus.Counter
	// servedCount counts the calls of MethodRunQuery that this node is handling.
	servedCount atomic.Int64
}

// New returns a service. It runs no query until SetExecutor.
func New(config Config) *Service {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Service{
		config: config,
		owner: owner{
			gate: config.Gate, waiting: map[Query]*execution{}, queueBytes: map[queueKey]int{},
			sharedCount: newCounter("ringlog_query_shared_total", "Requests that joined an equal query at the gate."),
		},
		forwardedCount: newCounter("ringlog_query_forwarded_total", "Attempts to run a query on another node."),
	}
}

// SetExecutor sets the function that runs the admitted queries.
func (s *Service) SetExecutor(execute Executor) { s.owner.execute.Store(&execute) }

// Run returns the last chunk of the response to query, after it has passed all earlier ones to write, one at a time.
// actor is as in control.Description.
func (s *Service) Run(ctx context.Context, query Query, actor string, write ChunkWriter) (Chunk, error) {
	targets := s.listTargets(query)
	// This node is the last resort, and never refuses its own requests.
	if index := slices.IndexFunc(targets, func(target model.Peer) bool { return target.ID == s.config.Self.ID }); index >= 0 {
		targets = targets[:index]
	}
	if len(targets) == 0 {
		return s.owner.submit(ctx, query, actor, write)
	}
	call := &hedgedCall{
		service: s, query: query, actor: actor, write: write, targets: append(slices.Clip(targets), s.config.Self),
		startTime: time.Now(),
	}
	// A target is left only if it fails, is silent or is known to be slow. A long wait at its gate is no reason: a
	// hedge would open a second gate in each overload. Only the cheapest class is hedged when it is merely late.
	request := peer.Request[model.Peer]{
		Targets: call.targets, Acceptable: peer.Slow, MinHedgeDelay: minHedgeDelay, IsRetryable: call.isRetryable,
	}
	if query.Class == admission.ClassNarrow {
		request.Latency = &s.narrowLatency
	}
	last, err := peer.Call(ctx, s.config.Peers, request, call.runAttempt)
	if err != nil && call.isRetryable(err) && call.firstFailure != nil {
		// That error names the cause, unlike the failed call of a further node.
		err = call.firstFailure.err
	}
	return last, err
}

// runRemotely does not call write after it has returned.
func (s *Service) runRemotely(ctx context.Context, target model.Peer, request runRequest, write ChunkWriter,
) (Chunk, error) {
	var writeMutex sync.Mutex
	ctx, cancel := context.WithCancel(ctx)
	request.CallerID, request.CallerAddress, request.AttemptID = s.config.Self.ID, s.config.Self.Address, rand.Uint64()
	s.attempts.Store(request.AttemptID, ChunkWriter(func(writeContext context.Context, chunk Chunk) error {
		writeMutex.Lock()
		defer writeMutex.Unlock()
		if ctx.Err() != nil {
			return errAttemptEnded
		}
		writeContext, cancelWrite := context.WithCancel(writeContext)
		defer cancelWrite()
		defer context.AfterFunc(ctx, cancelWrite)()
		return write(writeContext, chunk)
	}))
	defer func() {
		s.attempts.Delete(request.AttemptID)
		writeMutex.Lock()
		defer writeMutex.Unlock()
	}()
	defer cancel()
	s.forwardedCount.Inc()
	reply, err := transport.CallTyped[runRequest, runReply](ctx, s.config.Client, target, transport.MethodRunQuery,
		request)
	if err == nil && reply.ErrorCode != 0 {
		cause := errors.New(string(reply.ErrorText))
		err = queryError{&status.Error{Code: reply.ErrorCode, RetryAfter: reply.RetryAfter, Cause: cause}}
	}
	return reply.Last, err
}
