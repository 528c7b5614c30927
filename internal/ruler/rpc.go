package ruler

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	callTimeout = 3 * time.Second
	// epochCallTimeout bounds the wait of a delivery for the other candidates, in an outage of the bucket.
	epochCallTimeout = 500 * time.Millisecond
)

// Nodes notice the start and the end of an outage of the bucket some seconds apart. A handover in those seconds would silence the
// evaluator, or replace its alerts by those from before the outage. It therefore requires that the difference has lasted.
const (
	bucketLossDelay     = 4 * time.Second
	bucketRecoveryDelay = 10 * time.Second
)

// bucketAccess is a result of CanReadBucket, and the time from which it has not changed.
type bucketAccess struct {
	canRead bool
	since   time.Time
}

func (r *Ruler) updateBucketAccess() {
	if canRead := r.config.CanReadBucket(); canRead != r.bucketAccess.Load().canRead {
		r.bucketAccess.Store(&bucketAccess{canRead, time.Now()})
	}
}

func (r *Ruler) hasBucketAccessFor(canRead bool, duration time.Duration) bool {
	access := r.bucketAccess.Load()
	return r.config.CanReadBucket() == canRead && access.canRead == canRead && time.Since(access.since) >= duration
}

var errNotEvaluating = status.Errorf(status.Unavailable, "the tenant's rules are being assigned to a node")

// RegisterMethods registers the RPC methods.
func (r *Ruler) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodCanEvaluateRules, r.serveCanEvaluate)
	transport.HandleTyped(server, transport.MethodReloadRules, r.serveReload)
	transport.HandleTyped(server, transport.MethodGetRuleStatuses, r.serveStatus)
	transport.HandleTyped(server, transport.MethodListRules, r.serveListing)
	transport.HandleTyped(server, transport.MethodGetRuleEpoch, r.serveEpoch)
}

// serveCanEvaluate answers a later candidate, which takes over unless the result is true. A node without the bucket is ready, but
// most of its queries fail. It keeps its runners, because the caller may be about to lose the bucket too.
func (r *Ruler) serveCanEvaluate(_ context.Context, canCallerReadBucket bool) (bool, error) {
	switch {
	case !r.canEvaluate():
	case canCallerReadBucket && r.hasBucketAccessFor(false, bucketLossDelay):
		r.handoverTime.Store(new(time.Now()))
	case !r.hasAssignments.Load():
		// The caller continues until this node has taken its tenants back.
		r.assignmentSignal.Notify()
	case !r.isFailingToLoad():
		return true, nil
	}
	return false, errNotEvaluating
}

// isFailingToLoad reports whether a takeover by this node waits for the bucket.
func (r *Ruler) isFailingToLoad() bool {
	return time.Since(*r.loadFailureTime.Load()) < takeoverTimeout
}

type epochRequest struct {
	Tenant    string `cbor:"1,keyasint"`
	Namespace string `cbor:"2,keyasint"`
	Group     string `cbor:"3,keyasint"`
	// RulesVersion is the version of the tenant's rules that the caller runs.
	RulesVersion uint64 `cbor:"4,keyasint"`
}

// serveEpoch returns 0 unless this node owns the group, or runs later rules that lack it.
func (r *Ruler) serveEpoch(_ context.Context, request epochRequest) (int64, error) {
	runner := (*r.runners.Load())[request.Tenant]
	if group := runner.getGroups()[groupID{request.Namespace, request.Group}]; group != nil {
		return group.getEpoch(), nil
	} else if runner.getGroups() != nil && runner.appliedVersion.Load() > request.RulesVersion {
		return math.MaxInt64, nil
	}
	return 0, nil
}

// fetchLatestEpoch returns the highest epoch of a group among the other candidates that answer.
func (r *Ruler) fetchLatestEpoch(ctx context.Context, request epochRequest) int64 {
	if !r.config.Versions.IsActive(outboxFeature) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, epochCallTimeout)
	defer cancel()
	var epochs [candidateCount]int64
	var calls sync.WaitGroup
	for index, peer := range getCandidates(r.config.Rings.Current(), request.Tenant) {
		if peer.ID != r.config.NodeID {
			calls.Go(func() { epochs[index], _ = r.requestEpoch(ctx, peer, request) })
		}
	}
	calls.Wait()
	return slices.Max(epochs[:])
}

// hasHandedOver reports whether another node probably has newer alerts, which this one cannot read.
func (r *Ruler) hasHandedOver() bool {
	handoverTime := r.handoverTime.Load()
	return handoverTime != nil && time.Since(*handoverTime) < 2*assignmentInterval+callTimeout && !r.config.CanReadBucket()
}

func callPeer[Response, Request any](ctx context.Context, r *Ruler, peer model.Peer, method transport.Method, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.CallTyped[Request, Response](ctx, r.config.Client, peer, method, request)
}

func (r *Ruler) serveReload(_ context.Context, tenant string) (struct{}, error) {
	r.noteChange(tenant)
	return struct{}{}, nil
}

// getStatuses returns the state of the groups of tenant, by namespace and name. If the tenant has rules, it waits for a node
// to evaluate them.
func (r *Ruler) getStatuses(ctx context.Context, tenant string) ([]GroupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	backoff := wait.Backoff{Min: 50 * time.Millisecond, Max: time.Second}
	for {
		for _, candidate := range getCandidates(r.config.Rings.Current(), tenant) {
			if statuses, err := callPeer[[]GroupStatus](ctx, r, candidate, transport.MethodGetRuleStatuses, tenant); err == nil {
				return statuses, nil
			}
		}
		if namespaces, err := r.readRules(ctx, tenant); len(namespaces) == 0 && ctx.Err() == nil {
			return nil, err
		}
		if !wait.Sleep(ctx, backoff.Next()) {
			return nil, errNotEvaluating
		}
	}
}

func (r *Ruler) serveStatus(ctx context.Context, tenant string) (statuses []GroupStatus, _ error) {
	runner := (*r.runners.Load())[tenant]
	if runner.getGroups() == nil || runner.hasOtherOwner() || r.hasHandedOver() {
		return nil, errNotEvaluating
	}
	loadDocument := sync.OnceValues(func() (Namespaces, error) { return runner.loadDocument(ctx) })
	for _, group := range runner.getGroups() {
		if group.getEpoch() == 0 && r.isFailingToLoad() {
			return nil, errNotEvaluating
		}
		complete, err := group.getCompleteGroup(loadDocument)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, group.newGroupStatus(complete))
	}
	slices.SortFunc(statuses, compareGroupStatuses)
	return statuses, nil
}
