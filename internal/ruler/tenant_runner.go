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

// tenantRunner keeps a groupRunner for each stored group of one tenant.
type tenantRunner struct {
	*Ruler
	tenant string
	// deletionID is the result of GetTenantDeletionID for the owner whose rules and alerts this runner holds.
	deletionID   string
	reloadSignal wait.Signal
	// isTakeover is set if an earlier candidate has just stopped answering.
	isTakeover bool
	// predecessorTime is the declineTime at the start. Until then, a candidate without the bucket has sent alerts that it has not stored.
	predecessorTime time.Time
	// assignmentTime is when no earlier candidate has last answered. It belongs to the goroutine of Ruler.Run.
	assignmentTime time.Time
	// readTime is when the last successful read of the rules began. It belongs to the goroutine of run.
	readTime time.Time
	// groups points to an immutable map, which is nil until the rules have been read.
	groups                                       atomic.Pointer[map[groupID]*groupRunner]
	ruleAccount, alertAccount, resolutionAccount account
	// sampleAccounts holds an *account for the URL of each receiver.
	sampleAccounts sync.Map
	// A group holds alertLock while it builds alerts within the remainder of alertAccount.
	alertLock, objectSlots *semaphore.Weighted
	// invalidationCount counts the events in which this node may have missed an edit. The rules were read after the first verifiedCount.
	invalidationCount, verifiedCount atomic.Int64
	// interruptionCount is the invalidationCount of the last event other than a failed query.
	interruptionCount atomic.Int64
	// isolationTime is when EnsureCurrent has last failed.
	isolationTime  atomic.Pointer[time.Time]
	appliedVersion atomic.Uint64
	// runningVersion follows appliedVersion once groups has that version.
	runningVersion atomic.Uint64
	// laterCopy is a copy with later rules than runningVersion, until run has applied it or read the rules. It may be nil.
	laterCopy atomic.Pointer[tenantCopy]
	// isAwaitingRules is set from the start of a read of the rules until one has succeeded. Another candidate may have an edit meanwhile.
	isAwaitingRules atomic.Bool
	// cancelRead ends the read of the rules that is in progress.
	cancelRead atomic.Pointer[context.CancelFunc]
	// nextRead is closed when a read of the rules that has not started yet has failed or is applied.
	nextRead atomic.Pointer[chan struct{}]
	// stop ends run and waits for it.
	stop func()
}

func newTenantRunner(r *Ruler, tenant string) *tenantRunner {
	t := &tenantRunner{
		Ruler: r, tenant: tenant, deletionID: r.config.GetLifecycle(tenant).GetTenantDeletionID(), reloadSignal: wait.NewSignal(),
		ruleAccount: account{quota: &r.ruleQuota}, alertAccount: account{quota: &r.alertQuota}, resolutionAccount: account{quota: &r.resolutionQuota},
		alertLock: semaphore.NewWeighted(1), objectSlots: semaphore.NewWeighted(maxParallelAlertObjects), predecessorTime: *r.declineTime.Load(),
		assignmentTime: time.Now(),
	}
	t.nextRead.Store(new(make(chan struct{})))
	t.cancelRead.Store(new(context.CancelFunc(func() {})))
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
	later := t.laterCopy.Load()
	if err == nil && (hadHandedOver || t.hasHandedOver() || !t.isActive(t.tenant) || t.hasOtherOwner() || later != nil && !later.isRulesOnly) {
		err = errNotEvaluating
	}
	if err != nil && ctx.Err() == nil {
		t.invalidateRules()
	} else if later != nil {
		// A standby has only read an edit sooner. That is no interruption, which would drop the queued samples.
		err = errNotEvaluating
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

func (t *tenantRunner) invalidateRules() { t.interruptionCount.Store(t.invalidationCount.Add(1)) }

// refreshRules waits for a read of the rules if they are invalidated, and if the bucket answers.
func (t *tenantRunner) refreshRules(ctx context.Context) {
	// CanReadBucket follows the end of an isolation by some seconds.
	isolationTime := t.isolationTime.Load()
	mayReadBucket := t.config.CanReadBucket() || isolationTime != nil && time.Since(*isolationTime) < takeoverTimeout
	if t.invalidationCount.Load() != t.verifiedCount.Load() && mayReadBucket {
		done := *t.nextRead.Load()
		t.reloadSignal.Notify()
		wait.SleepInterruptibly(ctx, changeDetectionTimeout, done)
	}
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

func (t *tenantRunner) getGroups() map[groupID]*groupRunner {
	if groups := t.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

// run reads the rules at its start and after each reloadSignal, until ctx ends.
func (t *tenantRunner) run(ctx context.Context) {
	if !t.isTakeover {
		t.fetchOwnCopy(ctx)
	}
	var known document.Snapshot[Namespaces]
	backoff := wait.Backoff{Min: time.Second, Max: takeoverTimeout}
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, t.reloadSignal); {
		done, invalidationCount := *t.nextRead.Swap(new(make(chan struct{}))), t.invalidationCount.Load()
		readTime := time.Now()
		t.isAwaitingRules.Store(true)
		current, copied, err := t.readRulesAndCopy(ctx, known)
		invalidateRules := t.invalidateRules
		if copied != nil && copied.isRulesOnly {
			// As in checkCurrent, this is no interruption. The copy may have canceled a read that was only slow.
			invalidateRules = func() { t.invalidationCount.Add(1) }
		}
		var removedKeys []string
		if err == nil {
			if t.readTime.IsZero() || current.Version != known.Version || current.Hash != known.Hash {
				removedKeys = t.applyRules(ctx, current, copied)
			}
			// The runners keep the texts that fit.
			current.Value = nil
			known, delay, t.readTime = current, math.MaxInt64, readTime
			backoff.Reset()
		} else if ctx.Err() == nil {
			t.config.Logger.Warn("cannot read the rules", "tenant", t.tenant, "error", err)
			delay = backoff.NextWithJitter()
			if copied != nil && !document.IsDamage(err) && (t.getGroups() == nil || copied.RulesVersion > t.runningVersion.Load()) {
				invalidateRules()
				t.applyRules(ctx, document.Snapshot[Namespaces]{Value: copied.getRules(), Version: copied.RulesVersion}, copied)
				known = document.Snapshot[Namespaces]{Version: copied.RulesVersion}
			}
		}
		if copied != nil && t.laterCopy.Load() == copied {
			t.offerAlerts(*copied)
			t.laterCopy.CompareAndSwap(copied, nil)
		}
		if err == nil || document.IsDamage(err) {
			t.verifiedCount.Store(invalidationCount)
			t.isAwaitingRules.Store(false)
		} else {
			invalidateRules()
		}
		close(done)
		// A runner may have stored its alerts again after deleteGroups.
		t.deleteAlerts(ctx, removedKeys)
	}
	for _, runner := range t.getGroups() {
		runner.stop()
		runner.releaseMemory()
	}
}

// readRulesAndCopy is readDocument. It also returns the held copy at the start, and laterCopy afterwards. If there is one, the read is bounded.
func (t *tenantRunner) readRulesAndCopy(ctx context.Context, known document.Snapshot[Namespaces],
) (_ document.Snapshot[Namespaces], copied *tenantCopy, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.cancelRead.Store(&cancel)
	if copied = t.laterCopy.Load(); t.getGroups() == nil {
		copied = t.decodeHeldCopy()
	}
	if copied != nil {
		if !t.config.CanReadBucket() {
			return known, copied, errNoBucket
		}
		defer time.AfterFunc(alertStoreTimeout, cancel).Stop()
	}
	current, err := t.readDocument(ctx, t.tenant, known)
	if t.getGroups() == nil {
		// A later one may have arrived during the read.
		return current, t.decodeHeldCopy(), err
	}
	return current, t.laterCopy.Load(), err
}

// decodeHeldCopy returns nil without a valid copy.
func (t *tenantRunner) decodeHeldCopy() *tenantCopy {
	if decoded, isValid := decodeCopy(t.getHeldCopy(t.tenant).Data, t.deletionID); isValid {
		return &decoded
	}
	return nil
}

// applyRules returns the keys of the alerts of the groups that it has removed. A new group takes its alerts from copied, unless that is nil.
func (t *tenantRunner) applyRules(ctx context.Context, current document.Snapshot[Namespaces], copied *tenantCopy) (removedKeys []string) {
	t.documents.Invalidate(documentKey{t.tenant, t.appliedVersion.Swap(current.Version)})
	hasSkippedVersion := current.Version > t.runningVersion.Load()+1
	removed := maps.Clone(t.getGroups())
	groups := map[groupID]*groupRunner{}
	held := cmp.Or(copied, &tenantCopy{})
	for namespace, namespaceGroups := range current.Value {
		for _, group := range namespaceGroups {
			id := groupID{namespace, group.Name}
			if previous := removed[id]; previous != nil && hasSkippedVersion {
				// The group may have been deleted and created again.
				previous.needsLoad.Store(true)
				if held.RulesVersion > t.runningVersion.Load() && previous.isReplacedBy(held.findGroup(id)) {
					previous.stop()
					previous.releaseMemory()
					delete(removed, id)
				}
			}
			groups[id] = t.replaceRunner(removed[id], id, group, held.findGroup(id))
			delete(removed, id)
		}
	}
	t.groups.Store(&groups)
	t.runningVersion.Store(current.Version)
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
		removedKeys = append(removedKeys, runner.store.key)
	}
	return removedKeys
}

// replaceRunner returns previous if it runs group, or else a runner with its state that has not started. previous and copied may be nil.
func (t *tenantRunner) replaceRunner(previous *groupRunner, id groupID, group Group, copied *groupCopy) (runner *groupRunner) {
	switch {
	case previous == nil:
		runner = t.newGroupRunner(id, group, t.newGroupResources(id))
		runner.needsCatchUp = t.isTakeover && t.getGroups() == nil
		runner.store.copied.Store(copied)
		if !t.isTakeover && t.getGroups() == nil {
			runner.state.interruptionTime = time.Now()
		}
	case previous.text.digest == describeText(group).digest:
		return previous
	default:
		previous.stop()
		// After an interruption, the samples since the last read of the old rules may be later than the edit.
		if t.interruptionCount.Load() > t.verifiedCount.Load() {
			previous.dropSamplesAfter(t.readTime)
		}
		previous.state.evaluatedSince, previous.state.undeliveredStartTimes = nil, nil
		runner = t.newGroupRunner(id, group, previous.groupResources)
		if previous.group.getInterval() == group.getInterval() {
			runner.needsCatchUp = previous.needsCatchUp
			runner.inheritDurations(previous)
		}
	}
	return runner
}
