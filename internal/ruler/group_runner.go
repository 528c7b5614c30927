package ruler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/wait"
)

// catchUpWindow is the age up to which missed evaluations are performed. It exceeds the duration of a takeover.
const catchUpWindow = 30 * time.Second

// loadSpacingFactor is the pause between two loads that only failed queries require, as a multiple of the duration of the first.
const loadSpacingFactor = 4

type groupID struct{ namespace, name string }

// groupRunner evaluates one version of a group. Its workers store and send the latest result, so that no evaluation waits for them.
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
	// published is the input of the workers. It is nil until the first publication.
	published atomic.Pointer[groupState]
	last      atomic.Pointer[evaluation]
	// needsLoad makes the next evaluation read the stored alerts first.
	needsLoad atomic.Bool
	// changeSignal is notified when a worker finds that published is outdated.
	changeSignal wait.Signal

	// The following fields belong to the goroutine of run.

	// needsCatchUp is set if no other node has performed the evaluations since state.time.
	needsCatchUp bool
	// startTime is when the latest evaluation began, which may be long after it was due.
	startTime time.Time
	// nextLoadTime is the time before which a failed query causes no loadAlerts.
	nextLoadTime time.Time
	// textErr is set if the latest evaluation lacks the texts of its rules.
	textErr error
	// durations are those of the last two evaluations.
	durations [2]time.Duration
	// canceledDuration is the time in the evaluations after state.time that an edit has canceled.
	canceledDuration time.Duration
	// ruleDurations holds, by the index of an alerting rule, the durations of its last two evaluations.
	ruleDurations [][2]time.Duration
	// successCounts holds, by the index of a rule, the number of its evaluations since its last failure.
	successCounts []int
	// stop ends run and waits for it.
	stop func()
}

// groupResources is what the runner of a group's next version takes over. It belongs to the goroutine of run, except for store,
// sentTimes, sentStartTimes, marks and undeliveredCounts.
type groupResources struct {
	store                                     *alertStore
	state                                     groupState
	ruleMemory, alertMemory, resolutionMemory allocation
	sampleQueues                              map[string]*sampleQueue
	// isRecorded holds the recording rules that have queued their samples of recordedTime, by name, labels and occurrence.
	isRecorded   map[string]bool
	recordedTime time.Time
	// undeliveredCounts holds, by hashSamples of each rule in isRecorded, the *atomic.Int64 that is the undeliveredCount of its requests.
	undeliveredCounts sync.Map
	// unpublishedDuration is the time in evaluations since the last publishState.
	unpublishedDuration time.Duration
	// sentTimes holds, by the URL of an Alertmanager, the time.Time of the last state that it has received.
	sentTimes sync.Map
	// sentStartTimes holds, by the text of its labels, the StartsAt of each firing or resolved alert that this node has sent as firing.
	sentStartTimes sync.Map
	marks          alertMarks
}

func (t *tenantRunner) newGroupResources(id groupID) *groupResources {
	t.config.Memory.AddUnreservedBytes(workerOverheadBytes)
	return &groupResources{
		store: newAlertStore(t, id), sampleQueues: map[string]*sampleQueue{}, state: groupState{predecessorTime: t.predecessorTime},
		ruleMemory:  allocation{account: &t.ruleAccount},
		alertMemory: allocation{account: &t.alertAccount}, resolutionMemory: allocation{account: &t.resolutionAccount},
	}
}

func (r *groupResources) releaseMemory() {
	r.store.tenant.config.Memory.AddUnreservedBytes(-workerOverheadBytes)
	r.ruleMemory.setSize(0)
	r.alertMemory.setSize(0)
	r.resolutionMemory.setSize(0)
	r.dropSamplesAfter(time.Time{})
}

func (t *tenantRunner) newGroupRunner(id groupID, group Group, resources *groupResources) *groupRunner {
	g := &groupRunner{tenantRunner: t, groupResources: resources, id: id, group: group, ruleKeys: getRuleKeys(group.Rules), changeSignal: wait.NewSignal()}
	g.text, g.successCounts = describeText(group), make([]int, len(group.Rules))
	g.ruleDurations = make([][2]time.Duration, len(group.Rules))
	for index, rule := range group.Rules {
		g.queryHashes = append(g.queryHashes, xxh3.HashStringSeed(g.ruleKeys[index]+rule.Expression, uint64(group.QueryOffset)))
	}
	g.retainText()
	g.workers.logger = t.config.Logger.With("tenant", t.tenant, "namespace", id.namespace, "group", id.name)
	g.workers.signals = map[workerID]wait.Signal{}
	g.last.Store(&evaluation{alerts: resources.state.alerts, outcomes: make([]ruleOutcome, len(group.Rules))})
	g.needsLoad.Store(true)
	return g
}

// inheritDurations takes over the measurements of previous, which has stopped and has the same interval. Without them, an overloaded
// group performs none of its skipped evaluations until it has completed two further ones.
func (g *groupRunner) inheritDurations(previous *groupRunner) {
	g.durations, g.canceledDuration = previous.durations, previous.canceledDuration
	for index, hash := range g.queryHashes {
		if previousIndex := slices.Index(previous.queryHashes, hash); previousIndex >= 0 {
			g.ruleDurations[index], g.successCounts[index] = previous.ruleDurations[previousIndex], previous.successCounts[previousIndex]
		}
	}
}

// getEvaluationTime returns the last scheduled time up to now. The schedule is the same on every node, and its phase
// spreads the groups over their interval.
func (g *groupRunner) getEvaluationTime(now time.Time) time.Time {
	interval := g.group.getInterval()
	phase := time.Duration(xxh3.HashString(g.store.key) % uint64(interval)).Truncate(time.Second)
	return now.Add(-phase).Truncate(interval).Add(phase).UTC()
}

// getFollowingTime returns the first scheduled time after instant.
func (g *groupRunner) getFollowingTime(instant time.Time) time.Time {
	return g.getEvaluationTime(instant).Add(g.group.getInterval())
}

// getOverloadDuration returns the duration of an evaluation if the last two have exceeded the interval, and otherwise 0. Such a
// group could never catch up.
func (g *groupRunner) getOverloadDuration() time.Duration {
	if duration := min(g.durations[0], g.durations[1]); duration > g.group.getInterval() {
		return duration
	}
	return 0
}

// getUnevaluatedDuration returns the part of the time from state.time to evaluationTime that no evaluation covers.
func (g *groupRunner) getUnevaluatedDuration(evaluationTime time.Time) time.Duration {
	coveredDuration := g.getOverloadDuration()
	if coveredDuration > 0 {
		coveredDuration += g.canceledDuration
	}
	return max(evaluationTime.Sub(g.state.time)-g.group.getInterval()-coveredDuration, 0)
}

// getNextTime returns the time of the next evaluation, which precedes state.time only after a correction of the clock.
func (g *groupRunner) getNextTime(now time.Time) (_ time.Time, isDue bool) {
	latest, previous := g.getEvaluationTime(now), g.state.time
	switch {
	case previous.Sub(now) > catchUpWindow:
		return latest, true
	case !latest.After(previous):
		return previous, g.published.Load() == nil
	case !g.needsCatchUp && !g.state.summary.hasPending || g.getOverloadDuration() > 0:
		return latest, true
	}
	start := slices.MaxFunc([]time.Time{previous, now.Add(-catchUpWindow)}, time.Time.Compare)
	return slices.MinFunc([]time.Time{latest, g.getFollowingTime(start)}, time.Time.Compare), true
}

func (g *groupRunner) run(ctx context.Context) {
	defer g.workers.tasks.Wait()
	for _, queue := range g.sampleQueues {
		g.wakeSampleSender(ctx, queue)
	}
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, g.changeSignal); {
		if delay = minInterval; g.config.Clock.WaitUntilTrusted(ctx) == nil {
			g.advance(ctx)
			// A group with a long interval still drops old resolutions, and finds new receivers.
			delay = min(g.getFollowingTime(g.state.time).Sub(g.config.Clock.Now()), resendInterval)
		}
	}
}

// advance performs the next evaluation if one is due.
func (g *groupRunner) advance(ctx context.Context) {
	evaluationTime, isDue := g.getNextTime(g.config.Clock.Now())
	// A node that was paused may have missed an announcement.
	if g.published.Load() != nil && g.config.Clock.Now().Sub(g.getFollowingTime(g.state.time)) > callTimeout {
		g.invalidateRules()
		g.state.interruptionTime = time.Now()
	}
	if isDue && (g.needsLoad.Swap(false) || g.getUnevaluatedDuration(evaluationTime) > 0) {
		g.state.isUnverified, g.nextLoadTime = true, time.Time{}
	}
	// While the bucket does not answer, only a worker waits for it. A load before each evaluation would keep a group with a failing
	// rule behind its schedule for as long as the bucket is slow.
	loadTime := time.Now()
	mayLoad := !g.store.isUnreachable.Load() && !loadTime.Before(g.nextLoadTime)
	if g.state.changeCount != g.store.changeCount.Load() || isDue && g.state.isUnverified && mayLoad {
		g.loadAlerts(ctx)
		g.nextLoadTime = time.Now().Add(loadSpacingFactor * min(time.Since(loadTime), alertStoreTimeout))
		evaluationTime, isDue = g.getNextTime(g.config.Clock.Now())
	}
	switch {
	case ctx.Err() != nil:
	case isDue:
		g.evaluateGroup(ctx, evaluationTime)
	default:
		if len(g.state.resolutions) > 0 {
			g.setAlerts(g.state.alerts, g.state.time)
		}
		g.publishState(ctx)
		g.last.Store(&evaluation{g.state.time, g.state.alerts, g.last.Load().outcomes})
	}
}

// loadAlerts takes in what another node has stored, and the copy from that node.
func (g *groupRunner) loadAlerts(ctx context.Context) {
	var stored groupAlerts
	changeCount, err := g.store.loadChange(ctx, func(object storedAlerts, etag bucket.ETag, isFirstRead bool) {
		if stored = object.Rules; object.Time.After(g.state.copyTime) {
			g.adoptAlerts(object)
			g.state.adoptionTime = g.config.Clock.Now()
		} else if object.Time.IsZero() && etag != g.state.initialETag && (!isFirstRead || g.state.initialETag != "") {
			// The group was deleted and created again.
			g.state = groupState{time: g.state.time}
			g.setAlerts(nil, g.state.time)
		}
		if object.Time.IsZero() {
			g.state.initialETag = etag
		}
	})
	if changeCount != g.state.changeCount {
		g.state.undeliveredStartTimes = nil
	}
	if copied := g.store.copied.Swap(nil); copied != nil && !g.isFromEarlierGroup(copied) {
		g.adoptCopy(copied)
		g.adoptMarks(copied, stored)
		g.state.adoptionTime = g.config.Clock.Now()
	}
	last := g.last.Load()
	g.last.Store(&evaluation{last.time, g.state.alerts, last.outcomes})
	g.shareState(&g.state)
	if g.state.changeCount, g.state.isUnverified = changeCount, err != nil; err != nil && ctx.Err() == nil {
		g.workers.logger.Warn("cannot read the stored alerts", "error", err)
	}
	g.refreshRules(ctx)
}

func (g *groupRunner) adoptAlerts(object storedAlerts) {
	alerts, stateTime := g.mergeStored(object)
	for _, field := range []*time.Time{&g.state.predecessorTime, &g.state.adoptedTime, &g.state.evaluatedTime} {
		if object.Time.After(*field) {
			*field = object.Time
		}
	}
	// An evaluation would drop the alerts of a rule whose edit this node has missed.
	if slices.ContainsFunc(slices.Collect(maps.Keys(alerts)), func(key string) bool { return !slices.Contains(g.ruleKeys, key) }) {
		g.invalidateRules()
	}
	maxBytes := g.alertMemory.size + g.alertMemory.getFreeBytes()
	if alerts.summarize().size > maxBytes {
		alerts = alerts.omitAnnotations()
	}
	if alerts.summarize().size <= maxBytes {
		g.setAlerts(alerts, stateTime)
		// The other node may have stopped before the end of an alert that it has sent.
		g.state.resolutions = g.advanceResolutions(object.Rules, alerts, stateTime)
	}
}

// setAlerts advances state to alerts, and adds a resolution for each one that has stopped firing.
func (g *groupRunner) setAlerts(alerts groupAlerts, stateTime time.Time) {
	g.state.resolutions = g.advanceResolutions(g.state.alerts, alerts, stateTime)
	g.state.time, g.state.alerts, g.state.summary = stateTime, alerts, alerts.summarize()
	g.alertMemory.setSize(g.state.summary.size)
}

func (g *groupRunner) publishState(ctx context.Context) {
	g.unpublishedDuration = 0
	g.publishSnapshot(ctx, g.state)
}

// schedulePublication publishes the adopted or inherited alerts if their first evaluation outlasts maxCatchUpDelay, so that they
// do not expire in Alertmanager. The result cancels the publication, or waits for it.
func (g *groupRunner) schedulePublication(ctx context.Context) (cancel func()) {
	state, delay := g.state, maxCatchUpDelay-g.unpublishedDuration
	if published := g.published.Load(); published != nil && published.changeCount == state.changeCount || state.getNotificationDigest() == 0 {
		return func() {}
	}
	return startTask(ctx, func(timerCtx context.Context) {
		if wait.Sleep(timerCtx, delay) {
			g.publishSnapshot(ctx, state)
		}
	})
}

func (g *groupRunner) publishSnapshot(ctx context.Context, state groupState) {
	g.published.Store(&state)
	g.shareState(&state)
	if g.needsSave(&state) || g.store.isUnreachable.Load() {
		g.workers.wakeWorker(ctx, workerID{operation: "store_alerts"}, g.saveAlerts)
	}
	if state.getNotificationDigest() != 0 {
		for _, baseURL := range g.getAlertmanagerURLs(g.tenant) {
			sender := &alertSender{groupRunner: g, baseURL: baseURL, deliveredStartTimes: map[string]time.Time{}}
			g.workers.wakeWorker(ctx, workerID{operationSendAlerts, baseURL.String()}, sender.sendAlerts)
		}
	}
}

// needsSave is false if all queries have failed: the state would hide those evaluations from a node that can perform them.
func (g *groupRunner) needsSave(state *groupState) bool {
	return (!state.hasFailedQuery || len(state.evaluatedSince) > 0) && g.store.needsSave(state)
}

func (g *groupRunner) saveAlerts(ctx context.Context) (_ time.Duration, err error) {
	state := g.published.Load()
	if !g.config.CanReadBucket() {
		return 0, errNoBucket
	} else if g.needsSave(state) {
		if state.mayLackUnsavedAlerts() {
			g.fetchOwnCopy(ctx)
		}
		err = g.store.save(ctx, state)
	} else if g.store.isUnreachable.Load() {
		err = g.store.detectChange(ctx, alertStoreTimeout)
	}
	g.isOutdated(state)
	return noRepetition, err
}

// isOutdated reports whether state lacks a change of the stored alerts, and then makes run load it.
func (g *groupRunner) isOutdated(state *groupState) bool {
	isOutdated := state.changeCount != g.store.changeCount.Load()
	if isOutdated {
		g.changeSignal.Notify()
	}
	return isOutdated
}
