package ruler

import (
	"context"
	"maps"
	"math"
	"reflect"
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
	// groups points to an immutable map, which is nil until the rules have been read.
	groups atomic.Pointer[map[groupID]*groupRunner]
	// tenantAlertBytes is the sum of groupAlertBytes. A group holds alertLock while it builds alerts within the remainder.
	tenantAlertBytes atomic.Int64
	alertLock        *semaphore.Weighted
	// stop ends run and waits for it.
	stop func()
}

func newTenantRunner(r *Ruler, tenant string) *tenantRunner {
	return &tenantRunner{
		Ruler: r, tenant: tenant, deletionID: r.config.GetLifecycle(tenant).GetTenantDeletionID(),
		reloadSignal: wait.NewSignal(), alertLock: semaphore.NewWeighted(1),
	}
}

func (t *tenantRunner) hasOtherOwner() bool {
	return t.config.GetLifecycle(t.tenant).GetTenantDeletionID() != t.deletionID
}

// checkCurrent returns nil if this runner may act for its tenant now.
func (t *tenantRunner) checkCurrent(ctx context.Context) error {
	if err := t.config.EnsureCurrent(ctx); err != nil || t.isActive(t.tenant) && !t.hasOtherOwner() {
		return err
	}
	return errNotEvaluating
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

// getFreeAlertBytes returns by how much the tenant's alerts may grow: within the node's quota or, so that others cannot silence
// it (I9), within its equal share of that.
func (t *tenantRunner) getFreeAlertBytes() int {
	quota, usedBytes := max(t.config.Memory.GetBudgetBytes()/alertQuotaDivisor, maxTenantAlertBytes), t.tenantAlertBytes.Load()
	share := quota / int64(max(len(*t.runners.Load()), 1))
	return int(max(min(max(quota-t.nodeAlertBytes.Load(), share-usedBytes), maxTenantAlertBytes-usedBytes), 0))
}

// run reads the rules at its start and after each reloadSignal, until ctx ends.
func (t *tenantRunner) run(ctx context.Context) {
	var known document.Snapshot[Namespaces]
	backoff := wait.Backoff{Min: time.Second, Max: takeoverTimeout}
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, t.reloadSignal); {
		current, err := t.getRulesDocument(t.tenant).ReadAndMark(ctx, known)
		if err == nil {
			known, delay = current, math.MaxInt64
			backoff.Reset()
			t.applyRules(ctx, known.Value)
		} else if ctx.Err() == nil {
			t.config.Logger.Warn("cannot read the rules", "error", err)
			delay = backoff.NextWithJitter()
		}
	}
	for _, runner := range t.getGroups() {
		runner.stop()
		runner.setAlertBytes(0)
	}
}

func (t *tenantRunner) applyRules(ctx context.Context, namespaces Namespaces) {
	removed := maps.Clone(t.getGroups())
	groups := map[groupID]*groupRunner{}
	for namespace, namespaceGroups := range namespaces {
		for _, group := range namespaceGroups {
			id := groupID{namespace, group.Name}
			groups[id] = t.replaceRunner(ctx, removed[id], id, group)
			delete(removed, id)
		}
	}
	t.groups.Store(&groups)
	var alertKeys []string
	for _, runner := range removed {
		runner.stop()
		runner.setAlertBytes(0)
		alertKeys = append(alertKeys, runner.store.key)
	}
	// A runner may have stored its alerts again after deleteGroups.
	t.deleteAlerts(ctx, alertKeys)
}

// replaceRunner returns a started runner of group, with the alerts of previous, which may be nil.
func (t *tenantRunner) replaceRunner(ctx context.Context, previous *groupRunner, id groupID, group Group) *groupRunner {
	initial := &evaluation{outcomes: make([]ruleOutcome, len(group.Rules))}
	runner := &groupRunner{tenantRunner: t, id: id, group: group, store: newAlertStore(t.config.Bucket, t.tenant, id)}
	if previous != nil {
		if reflect.DeepEqual(previous.group, group) {
			return previous
		}
		previous.stop()
		initial.alerts = previous.last.Load().alerts
		runner.store = previous.store
		runner.groupAlertBytes = previous.groupAlertBytes
	}
	runner.last.Store(initial)
	runner.needsCatchUp = t.isTakeover && t.getGroups() == nil
	runner.stop = startTask(ctx, runner.run)
	return runner
}
