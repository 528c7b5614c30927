package admission

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// leaseDelay is how long a query runs without a lease, unless its window has refused one in the last refusalLifetime.
	leaseDelay      = 150 * time.Millisecond
	refusalLifetime = time.Minute
	// maxDecisionWait is how long a query that asks first waits for the owner. A later refusal cancels it.
	maxDecisionWait = 250 * time.Millisecond
	// renewalInterval is also the age at which a search is late. A heavy query is late after heavyRenewalCount renewals.
	renewalInterval   = time.Second
	heavyRenewalCount = 8
	// A renewal that is over maxRenewalDelay behind its time shows that the process was paused.
	maxRenewalDelay = time.Second
	// ownerCandidateCount leaves a tenant a reachable owner while a zone is lost, almost always.
	ownerCandidateCount = 6
)

// Controller admits the queries that one node receives, and holds the windows of the tenants that the node owns. It is safe
// for concurrent use.
type Controller struct {
	id          uint64
	windows     windowTable
	recentScans signatureTable
	sendUpdate  func(context.Context, leaseUpdate) error

	mutex        sync.Mutex
	refusalTimes map[windowKey]time.Time
}

// NewController returns a controller that owns all tenants.
func NewController() *Controller {
	c := &Controller{
		id: rand.Uint64(), windows: windowTable{windows: map[windowKey]*window{}, lagTimes: map[string]time.Time{}},
		refusalTimes: map[windowKey]time.Time{},
	}
	c.sendUpdate = func(_ context.Context, update leaseUpdate) error { return c.windows.applyUpdate(update) }
	return c
}

// NewClusterController returns a controller that divides the tenants with the other nodes, and registers its RPC method.
func NewClusterController(server *transport.Server, client *transport.Client, rings ring.Provider) *Controller {
	c := NewController()
	transport.HandleTyped(server, transport.MethodRenewQueryLease, func(_ context.Context, update leaseUpdate) (struct{}, error) {
		return struct{}{}, c.windows.applyUpdate(update)
	})
	c.sendUpdate = func(ctx context.Context, update leaseUpdate) error {
		for _, node := range rings.Current().GetFirstOwners("queries/"+update.Window.Tenant, ownerCandidateCount) {
			if client.IsHealthy(node.GetPeer()) {
				_, err := transport.CallTyped[leaseUpdate, struct{}](ctx, client, node.GetPeer(), transport.MethodRenewQueryLease, update)
				return err
			}
		}
		return c.windows.applyUpdate(update)
	}
	return c
}

// ReportLag tells the owner of tenant that the tenant's publishing lacks CPU time. It does not block, and applies for lagTimeout.
func (c *Controller) ReportLag(tenant string) {
	go func() { _ = c.notifyOwner(leaseUpdate{Window: windowKey{Tenant: tenant}, Event: eventLag}) }() // No owner refuses it.
}

// acquireLease holds a lease until release is called or ctx ends, or else calls refuse.
func (c *Controller) acquireLease(ctx context.Context, key windowKey, firstEvent leaseEvent, refuse func(error)) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	// A refusal that arrives after the release would abort the response of a finished query.
	var leaseEnd sync.Once
	start := time.Now()
	decided := make(chan struct{})
	holdLease := func() {
		update := leaseUpdate{Window: key, ID: rand.Uint64(), Event: firstEvent, CoordinatorID: c.id}
		refusal := c.notifyOwner(update)
		if refusal == nil {
			close(decided)
			refusal = c.renewLease(ctx, update, start)
		}
		if refusal != nil {
			c.recordRefusal(key)
			leaseEnd.Do(func() { refuse(refusal) })
		}
	}
	if c.hasRecentRefusal(key) {
		go holdLease()
		wait.SleepInterruptibly(ctx, maxDecisionWait, decided)
		return func() { leaseEnd.Do(cancel) }
	}
	timer := time.AfterFunc(leaseDelay, holdLease)
	return func() {
		timer.Stop()
		leaseEnd.Do(cancel)
	}
}

// renewLease releases the lease when ctx ends. It measures the query's age in renewals, and a pause of the process resets that age.
func (c *Controller) renewLease(ctx context.Context, update leaseUpdate, start time.Time) (refusal error) {
	update.Event = eventRenew
	lateCount := 1
	if update.Window.Class == classHeavy {
		lateCount = heavyRenewalCount
	}
	for count := 1; wait.SleepUntil(ctx, start.Add(renewalInterval)); count++ {
		if time.Since(start) > renewalInterval+maxRenewalDelay {
			count = 0
		}
		start = time.Now()
		update.IsLate = update.IsLate || count >= lateCount
		if refusal := c.notifyOwner(update); refusal != nil {
			return refusal
		}
	}
	update.Event = eventRelease
	return c.notifyOwner(update)
}

// notifyOwner ignores all errors but a refusal: a lease that the owner does not hear of expires.
func (c *Controller) notifyOwner(update leaseUpdate) (refusal error) {
	ctx, cancel := context.WithTimeout(context.Background(), leaseTimeout)
	defer cancel()
	if err := c.sendUpdate(ctx, update); err != nil && status.GetCode(err) == status.RateLimited {
		return err
	}
	return nil
}

func (c *Controller) recordRefusal(key windowKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.refusalTimes[key]; !exists {
		maps.DeleteFunc(c.refusalTimes, func(_ windowKey, refusalTime time.Time) bool { return time.Since(refusalTime) >= refusalLifetime })
	}
	c.refusalTimes[key] = time.Now()
}

func (c *Controller) hasRecentRefusal(key windowKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	refusalTime, exists := c.refusalTimes[key]
	return exists && time.Since(refusalTime) < refusalLifetime
}
