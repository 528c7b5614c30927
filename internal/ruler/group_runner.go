package ruler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/envelope"
	"ringlog/internal/wait"
)

const (
	// catchUpWindow is the age up to which missed evaluations are performed. It exceeds the duration of a takeover.
	catchUpWindow = 30 * time.Second
	// maxCatchUpDelay bounds how long a new runner or epoch sends nothing while it evaluates.
	maxCatchUpDelay = 15 * time.Second
	// loadRetryInterval spaces the loads that fail.
	loadRetryInterval = 2 * time.Second
	// Two nodes that cannot reach each other take a group from each other. The delay between two such takeovers doubles
	// up to minContentionDelay or two evaluations, but at most to maxContentionDelay, so that each node makes progress.
	minContentionDelay = 8 * time.Second
	maxContentionDelay = 2 * resendInterval
)

type groupID struct{ namespace, name string }

// groupRunner evaluates one version of a group. Its workers commit and send the results, so no evaluation waits for
// them.
type groupRunner struct {
	*tenantRunner
	*groupResources
	id       groupID
	group    Group
	text     groupText
	ruleKeys []string
	// queryHashes holds, by the index of a rule, a hash of its key and its query.
	queryHashes []uint64
	workers     workerPool
	// isPublished is set once the workers may use the outbox. A loaded state first catches up, since an owner without
	// the bucket may have sent later ones.
	isPublished atomic.Bool
	last        atomic.Pointer[evaluation]
	// lossSignal is notified at the end of an epoch.
	lossSignal wait.Signal
	// sampleFailures is a set of sampleFailure.
	sampleFailures sync.Map

	// The following fields belong to the goroutine of run.

	// needsCatchUp is unset if state.Time is zero, or belongs to another schedule.
	needsCatchUp bool
	// needsRepetition is set after an edit or a load, which may lack the results of some rules at state.Time.
	needsRepetition bool
	// publicationTime is when the state is published even if its evaluation has not ended.
	publicationTime time.Time
	// startTime is when the latest evaluation began, which may be long after it was due.
	startTime time.Time
	// dueTime is the first scheduled time after startTime.
	dueTime time.Time
	// An evaluation in which every query fails does not advance state, which would hide it from a node that can perform
	// it. The next one waits until retryTime, and follows skippedTime.
	retryTime, skippedTime time.Time
	// textErr is set if the latest evaluation lacks the texts of its rules.
	textErr error
	// durations are those of the last two evaluations.
	durations [2]time.Duration
	// canceledDuration is the time in the evaluations after state.Time that an edit has canceled.
	canceledDuration time.Duration
	// ruleDurations holds, by the index of an alerting rule, the durations of its last two evaluations.
	ruleDurations [][2]time.Duration
	// successCounts holds, by the index of a rule, the number of its evaluations since its last failure.
	successCounts []int
	// stop ends run and waits for it.
	stop func()
}

// groupResources is what the runner of a group's next version takes over. Apart from key and outbox, it belongs to the
// goroutine of run.
type groupResources struct {
	key string
	// outbox is nil before the first load.
	outbox atomic.Pointer[outbox]
	// state is that of outbox after the last updateState.
	state groupDocument
	// hasAttemptedLoad is set once the rules may be older than the document that the next load finds.
	hasAttemptedLoad bool
	contentionDelay  time.Duration

	ruleMemory, alertMemory, resolutionMemory, sampleMemory allocation
}

func (t *tenantRunner) newGroupResources(id groupID) *groupResources {
	t.config.Memory.AddUnreservedBytes(workerOverheadBytes)
	return &groupResources{
		key:        formatAlertsKey(t.tenant, id),
		ruleMemory: allocation{account: &t.ruleAccount}, alertMemory: allocation{account: &t.alertAccount},
		resolutionMemory: allocation{account: &t.resolutionAccount}, sampleMemory: allocation{account: &t.sampleAccount},
	}
}

func (g *groupRunner) releaseMemory() {
	g.config.Memory.AddUnreservedBytes(-workerOverheadBytes)
	for _, item := range []*allocation{&g.ruleMemory, &g.alertMemory, &g.resolutionMemory, &g.sampleMemory} {
		item.setSize(0)
	}
}

// getState returns the latest state of the group, which may be uncommitted or belong to an epoch that has ended.
func (r *groupResources) getState() groupDocument {
	if o := r.outbox.Load(); o != nil {
		return o.getStatus().state
	}
	return groupDocument{}
}

// getEpoch returns 0 unless this node owns the group, as far as it knows.
func (r *groupResources) getEpoch() int64 {
	if o := r.outbox.Load(); o != nil && !o.getStatus().isLost {
		return o.getStatus().state.Epoch
	}
	return 0
}

// requestConfirmation makes the group detect a takeover even if it has nothing to commit or to send.
func (r *groupResources) requestConfirmation() {
	if o := r.outbox.Load(); o != nil {
		o.updateStatus(func(status *outboxStatus) { status.needsConfirmation = true })
	}
}

func (t *tenantRunner) newGroupRunner(id groupID, group Group, resources *groupResources) *groupRunner {
	g := &groupRunner{
		tenantRunner: t, groupResources: resources, id: id, group: group, ruleKeys: getRuleKeys(group.Rules),
		lossSignal: wait.NewSignal(), needsRepetition: true, publicationTime: time.Now().Add(maxCatchUpDelay),
	}
	g.text, g.successCounts = describeText(group), make([]int, len(group.Rules))
	g.ruleDurations = make([][2]time.Duration, len(group.Rules))
	for index, rule := range group.Rules {
		hash := xxh3.HashStringSeed(g.ruleKeys[index]+rule.Expression, uint64(group.QueryOffset))
		g.queryHashes = append(g.queryHashes, hash)
	}
	g.retainText()
	g.workers.logger = t.config.Logger.With("tenant", t.tenant, "namespace", id.namespace, "group", id.name)
	g.workers.signals = map[workerID]wait.Signal{}
	g.last.Store(&evaluation{alerts: resources.state.Rules, outcomes: make([]ruleOutcome, len(group.Rules))})
	return g
}

// inheritDurations takes over the measurements of previous, which has stopped and has the same interval. Without them,
// an overloaded group performs none of its skipped evaluations until it has completed two further ones.
func (g *groupRunner) inheritDurations(previous *groupRunner) {
	g.durations, g.canceledDuration = previous.durations, previous.canceledDuration
	for index, hash := range g.queryHashes {
		if previousIndex := slices.Index(previous.queryHashes, hash); previousIndex >= 0 {
			g.ruleDurations[index] = previous.ruleDurations[previousIndex]
			g.successCounts[index] = previous.successCounts[previousIndex]
		}
	}
}

func (g *groupRunner) run(ctx context.Context) {
	defer g.workers.tasks.Wait()
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, g.lossSignal); {
		if delay = minInterval; g.config.Clock.WaitUntilTrusted(ctx) == nil {
			delay = g.advance(ctx)
		}
	}
}

// advance takes the group over if this node does not own it, and performs the next evaluation if one is due. It returns
// the delay until its next call.
func (g *groupRunner) advance(ctx context.Context) time.Duration {
	if g.getEpoch() == 0 {
		if g.isOutlier() {
			return loadRetryInterval // A slow node takes no group back from its successor.
		}
		if err := g.loadOutbox(ctx); err != nil {
			if ctx.Err() == nil && !errors.Is(err, envelope.ErrUnsupportedVersion) {
				g.loadFailureTime.Store(new(time.Now()))
			}
			g.last.Store(&evaluation{alerts: g.state.Rules, outcomes: make([]ruleOutcome, len(g.group.Rules))})
			g.workers.logError(ctx, operationLoad, err)
			return loadRetryInterval
		}
	}
	now := g.config.Clock.Now()
	if !g.dueTime.IsZero() && now.Sub(g.dueTime) > callTimeout {
		// A node that was paused may have missed an announcement, or a takeover.
		g.invalidateRules()
		g.requestConfirmation()
		g.wakeCommitter(ctx)
	}
	if evaluationTime, isDue := g.getNextTime(now); isDue {
		g.evaluateGroup(ctx, evaluationTime)
	} else {
		g.updateState(func(*groupDocument) {})
		g.publishState(ctx)
	}
	// A group with a long interval still drops old resolutions, and finds new receivers.
	nextTime := getLatestTime(g.getFollowingTime(getLatestTime(g.state.Time, g.skippedTime)), g.retryTime)
	return min(nextTime.Sub(g.config.Clock.Now()), resendInterval)
}

// loadOutbox begins an epoch. It is the one path of a start, a takeover and a failback.
func (g *groupRunner) loadOutbox(ctx context.Context) error {
	g.isPublished.Store(false)
	fallback, err := g.waitForContention(ctx)
	if err != nil {
		return err
	}
	mayLackEdit := g.hasAttemptedLoad
	g.hasAttemptedLoad = true
	stored, err := g.readDocumentChange(ctx, "")
	if err == nil && g.isFailingToLoad() && !g.hasBucketAccessFor(true, bucketRecoveryDelay) {
		// An outage has just ended, and the owner has yet to commit what it has sent from memory.
		if !wait.Sleep(ctx, outboxTimeout+loadRetryInterval) {
			return ctx.Err()
		}
		stored, err = g.readDocumentChange(ctx, "")
	} else if err != nil && fallback != nil && g.fetchOtherEpoch(ctx) == 0 && ctx.Err() == nil {
		// The other node has ended its part of a failback, and an outage has begun. Without this, no node would evaluate
		// until the bucket returns. The short previous epoch has verified the rules.
		stored, err, mayLackEdit = *fallback, nil, false
	}
	for key := range stored.state.Rules {
		mayLackEdit = mayLackEdit || !slices.Contains(g.ruleKeys, key)
	}
	if err == nil && mayLackEdit {
		// An evaluation of outdated rules would drop the alerts of the current ones.
		err = g.verifyRules(ctx)
	}
	if g.countOutcome(operationLoad, err); err != nil {
		return err
	}
	stored.state.Rules = stored.state.Rules.fitAlerts(g.alertMemory.size + g.alertMemory.getFreeBytes())
	g.outbox.Store(newOutbox(stored, g.config.Clock.Now()))
	g.loadFailureTime.Store(&time.Time{})
	g.updateState(func(*groupDocument) {})
	last := g.last.Load()
	g.last.Store(&evaluation{last.time, g.state.Rules, last.outcomes})
	g.needsCatchUp, g.needsRepetition, g.publicationTime = true, true, time.Now().Add(maxCatchUpDelay)
	g.dueTime, g.retryTime, g.skippedTime, g.canceledDuration = time.Time{}, time.Time{}, time.Time{}, 0
	return nil
}

// waitForContention delays a load that follows several short epochs. If it has waited, it returns the document that
// has ended the last of them. It does so only once, since that document ages.
func (g *groupRunner) waitForContention(ctx context.Context) (replacement *storedDocument, _ error) {
	previous := g.outbox.Load()
	if previous == nil {
		return nil, nil
	}
	previous.updateStatus(func(s *outboxStatus) { replacement, s.replacement = s.replacement, nil })
	delay := g.getContentionDelay(previous)
	if !wait.Sleep(ctx, delay) || delay == 0 || !g.config.Versions.IsActive(outboxFeature) {
		return nil, ctx.Err()
	}
	return replacement, nil
}

// getContentionDelay returns 0 unless several epochs in succession, of which the last one is previous, were short.
func (g *groupRunner) getContentionDelay(previous *outbox) time.Duration {
	maxDelay := min(max(minContentionDelay, 2*g.durations[0]), maxContentionDelay)
	if g.config.Clock.Now().Sub(previous.loadTime) > 3*maxDelay {
		g.contentionDelay = 0
	}
	delay := g.contentionDelay
	g.contentionDelay = wait.DoubleDelay(delay, time.Second, maxDelay)
	return delay
}

// updateState applies modify to the outbox, and removes what has expired or exceeds the tenant's memory.
func (g *groupRunner) updateState(modify func(*groupDocument)) {
	now, receivers := g.config.Clock.Now(), g.listReceiverIDs(g.getRemoteWriteURLs(g.tenant))
	resolutionBytes := g.resolutionMemory.size + g.resolutionAccount.getFreeBytes()
	maxEarlierBytes := resolutionBytes - g.resolutionAccount.getMaxBytes()/2
	sampleBytes := g.sampleMemory.size + g.sampleAccount.getFreeBytes()
	latestSampleBytes := sampleBytes
	if slices.ContainsFunc(receivers, func(id string) bool { return !g.hasFailed(sampleFailure{id, ""}) }) {
		// The backlog of an unavailable receiver must not displace the samples for one that answers.
		latestSampleBytes += maxAccountBytes
	}
	var droppedAlertCount, droppedRequestCount int
	g.state = g.outbox.Load().updateStatus(func(status *outboxStatus) {
		state := &status.state
		if !status.isLost {
			modify(state)
		}
		state.removeReceivers(now, func(_ sampleRequest, id string) bool { return !slices.Contains(receivers, id) })
		resolutionBytes, droppedAlertCount = state.pruneResolutions(now, resolutionBytes, maxEarlierBytes)
		sampleBytes, droppedRequestCount = state.pruneSamples(now, sampleBytes, latestSampleBytes)
		if !state.cleanupTime.IsZero() && now.Sub(state.cleanupTime) >= maxCleanupDelay {
			state.increaseRevision()
		}
	}).state
	g.alertMemory.setSize(g.state.summary.size)
	g.resolutionMemory.setSize(resolutionBytes)
	g.sampleMemory.setSize(sampleBytes)
	g.countMissed(operationSendAlerts, droppedAlertCount)
	g.countMissed(operationSendSamples, droppedRequestCount)
}

// publishState wakes the workers that have work. It is safe for concurrent use.
func (g *groupRunner) publishState(ctx context.Context) {
	g.isPublished.Store(true)
	status := g.outbox.Load().getStatus()
	if status.needsAttempt() {
		g.wakeCommitter(ctx)
	}
	if status.state.summary.firingDigest != 0 || len(status.state.Resolutions) > 0 {
		for _, baseURL := range g.getAlertmanagerURLs(g.tenant) {
			sender := &alertSender{groupRunner: g, baseURL: baseURL, receiver: getReceiverID(baseURL)}
			g.workers.wakeWorker(ctx, workerID{operationSendAlerts, baseURL.String()}, sender.sendAlerts)
		}
	}
	if len(status.state.Samples) > 0 {
		for _, endpoint := range g.getRemoteWriteURLs(g.tenant) {
			step := func(ctx context.Context) (time.Duration, error) { return g.sendSamples(ctx, endpoint) }
			g.workers.wakeWorker(ctx, workerID{operationSendSamples, endpoint.String()}, step)
		}
	}
}

// schedulePublication publishes the loaded or inherited alerts at publicationTime, so that they do not expire in
// Alertmanager during a slow evaluation. The result cancels the publication, or waits for it.
func (g *groupRunner) schedulePublication(ctx context.Context) (cancel func()) {
	if g.isPublished.Load() {
		return func() {}
	}
	deadline := g.publicationTime
	return startTask(ctx, func(timerCtx context.Context) {
		if wait.SleepUntil(timerCtx, deadline) {
			g.publishState(ctx)
		}
	})
}
