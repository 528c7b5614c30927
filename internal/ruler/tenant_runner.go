package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket/document"
	"ringlog/internal/wait"
)

// ruleRefreshTimeout bounds the wait of a commit or a delivery for a read of the rules.
const ruleRefreshTimeout = 2 * time.Second

// tenantRunner keeps a groupRunner for each stored group of one tenant.
type tenantRunner struct {
	*Ruler
	tenant string
	// deletionID is the result of GetTenantDeletionID for the owner whose rules and alerts this runner holds.
	deletionID   string
	reloadSignal wait.Signal
	// groups points to an immutable map, which is nil until the rules have been read.
	groups                                                      atomic.Pointer[map[groupID]*groupRunner]
	ruleAccount, alertAccount, resolutionAccount, sampleAccount account
	// A group holds alertLock while it builds alerts within the remainder of alertAccount.
	alertLock, requestSlots *semaphore.Weighted
	// invalidationCount counts the events in which this node may have missed an edit. The rules were read after the first verifiedCount.
	invalidationCount, verifiedCount atomic.Int64
	// isolationTime is when EnsureCurrent has last failed.
	isolationTime  atomic.Pointer[time.Time]
	appliedVersion atomic.Uint64
	// nextRead is closed when a read of the rules that has not started yet has failed or is applied.
	nextRead atomic.Pointer[chan struct{}]
	// stop ends run and waits for it.
	stop func()
}

func newTenantRunner(r *Ruler, tenant string) *tenantRunner {
	t := &tenantRunner{
		Ruler: r, tenant: tenant, deletionID: r.config.GetLifecycle(tenant).GetTenantDeletionID(), reloadSignal: wait.NewSignal(),
		ruleAccount: account{quota: &r.ruleQuota}, alertAccount: account{quota: &r.alertQuota}, resolutionAccount: account{quota: &r.resolutionQuota},
		sampleAccount: account{quota: &r.sampleQuota},
		alertLock:     semaphore.NewWeighted(1), requestSlots: semaphore.NewWeighted(maxParallelOutboxRequests),
	}
	t.nextRead.Store(new(make(chan struct{})))
	return t
}

func (t *tenantRunner) hasOtherOwner() bool {
	return t.config.GetLifecycle(t.tenant).GetTenantDeletionID() != t.deletionID
}

// checkCurrent precedes each write to the bucket or to a receiver. ctx is that of a groupRunner, and ends if its group has changed.
func (t *tenantRunner) checkCurrent(ctx context.Context) error {
	hadHandedOver := t.hasHandedOver()
	t.refreshRules(ctx)
	err := t.detectIsolation(ctx)
	if err == nil && (hadHandedOver || t.hasHandedOver() || !t.isActive(t.tenant) || t.hasOtherOwner()) {
		err = errNotEvaluating
	}
	if err != nil && ctx.Err() == nil {
		t.invalidateRules()
	}
	return cmp.Or(ctx.Err(), err)
}

// detectIsolation is EnsureCurrent.
func (t *tenantRunner) detectIsolation(ctx context.Context) error {
	err := t.config.EnsureCurrent(ctx)
	if err != nil && ctx.Err() == nil {
		t.isolationTime.Store(new(time.Now()))
	}
	return err
}

func (t *tenantRunner) checkMayDeliver(ctx context.Context) error {
	if !t.isDeliveryAllowed.Load() {
		return errDeliveryHold
	}
	return t.checkCurrent(ctx)
}

func (t *tenantRunner) invalidateRules() { t.invalidationCount.Add(1) }

// refreshRules waits for a read of the rules if they are invalidated, and if the bucket answers.
func (t *tenantRunner) refreshRules(ctx context.Context) {
	// CanReadBucket follows the end of an isolation by some seconds.
	isolationTime := t.isolationTime.Load()
	mayReadBucket := t.config.CanReadBucket() || isolationTime != nil && time.Since(*isolationTime) < takeoverTimeout
	if t.invalidationCount.Load() != t.verifiedCount.Load() && mayReadBucket {
		t.waitForRead(ctx, ruleRefreshTimeout)
	}
}

func (t *tenantRunner) waitForRead(ctx context.Context, timeout time.Duration) {
	done := *t.nextRead.Load()
	t.reloadSignal.Notify()
	wait.SleepInterruptibly(ctx, timeout, done)
}

// verifyRules succeeds once a read that began during the call has found the group of ctx unchanged.
func (t *tenantRunner) verifyRules(ctx context.Context) error {
	invalidationCount := t.invalidationCount.Add(1)
	if t.waitForRead(ctx, 2*takeoverTimeout); t.verifiedCount.Load() < invalidationCount {
		return errNoBucket
	}
	return ctx.Err()
}

// startTask calls run on a new goroutine. The result cancels its context and waits for it.
func startTask(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() { run(ctx) })
	return func() {
		cancel()
		task.Wait()
	}
}

// getGroups returns nil if t is nil, or has yet to read the rules.
func (t *tenantRunner) getGroups() map[groupID]*groupRunner {
	if t == nil || t.groups.Load() == nil {
		return nil
	}
	return *t.groups.Load()
}

// ownsGroup reports whether t, which may be nil, has the state of any group.
func (t *tenantRunner) ownsGroup() bool {
	for _, runner := range t.getGroups() {
		if runner.getEpoch() != 0 {
			return true
		}
	}
	return false
}

// run reads the rules at its start and after each reloadSignal, until ctx ends.
func (t *tenantRunner) run(ctx context.Context) {
	var known document.Snapshot[Namespaces]
	backoff := wait.Backoff{Min: time.Second, Max: takeoverTimeout}
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, t.reloadSignal); {
		done, invalidationCount := *t.nextRead.Swap(new(make(chan struct{}))), t.invalidationCount.Load()
		current, err := t.readDocument(ctx, t.tenant, known)
		var removedKeys []string
		if err == nil {
			if t.getGroups() == nil || current.Version != known.Version || current.Hash != known.Hash {
				removedKeys = t.applyRules(ctx, current)
			}
			// The runners keep the texts that fit.
			current.Value = nil
			known, delay = current, math.MaxInt64
			backoff.Reset()
		} else if ctx.Err() == nil {
			t.config.Logger.Warn("cannot read the rules", "tenant", t.tenant, "error", err)
			delay = backoff.NextWithJitter()
		}
		if err == nil || document.IsDamage(err) {
			t.verifiedCount.Store(invalidationCount)
		} else {
			t.invalidateRules()
		}
		close(done)
		// A runner may have committed again after deleteGroups.
		t.deleteAlerts(ctx, removedKeys)
	}
	for _, runner := range t.getGroups() {
		runner.stop()
		runner.releaseMemory()
	}
}

// applyRules returns the keys of the documents of the groups that it has removed.
func (t *tenantRunner) applyRules(ctx context.Context, current document.Snapshot[Namespaces]) (removedKeys []string) {
	previousVersion := t.appliedVersion.Swap(current.Version)
	t.documents.Invalidate(documentKey{t.tenant, previousVersion})
	removed := maps.Clone(t.getGroups())
	groups := map[groupID]*groupRunner{}
	for namespace, namespaceGroups := range current.Value {
		for _, group := range namespaceGroups {
			id := groupID{namespace, group.Name}
			if groups[id] = t.replaceRunner(removed[id], id, group); current.Version > previousVersion+1 {
				// The group may have been deleted and created again.
				groups[id].requestConfirmation()
			}
			delete(removed, id)
		}
	}
	t.groups.Store(&groups)
	// A runner's resolutions depend on the other groups, so it starts only now.
	for _, runner := range groups {
		if runner.stop == nil {
			runner.stop = startTask(ctx, runner.run)
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(groups)), func(runner *groupRunner) bool { return !runner.text.isResident }) {
		t.documents.Set(documentKey{t.tenant, current.Version}, current.Value, current.Value.measureBytes())
	}
	for _, runner := range removed {
		runner.stop()
		runner.releaseMemory()
		removedKeys = append(removedKeys, runner.key)
	}
	return removedKeys
}

// replaceRunner returns previous if it runs group, or else a runner with its state that has not started. previous may be nil.
func (t *tenantRunner) replaceRunner(previous *groupRunner, id groupID, group Group) *groupRunner {
	if previous == nil {
		return t.newGroupRunner(id, group, t.newGroupResources(id))
	} else if previous.text.digest == describeText(group).digest {
		return previous
	}
	previous.stop()
	runner := t.newGroupRunner(id, group, previous.groupResources)
	if runner.dueTime = previous.dueTime; previous.group.getInterval() == group.getInterval() {
		runner.needsCatchUp = previous.needsCatchUp
		runner.inheritDurations(previous)
	}
	return runner
}
