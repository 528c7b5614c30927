package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/wait"
)

const (
	// resendInterval is how often unchanged alerts are sent.
	resendInterval = time.Minute
	// alertLifetime is the minimum of getAlertLifetime.
	alertLifetime = 4 * resendInterval
	// replayDuration is how long a replayed alert fires before its resolution is sent, so that Alertmanager can notify.
	replayDuration = time.Second
	// holdPollInterval is how often a sender checks whether it must still hold its resolutions.
	holdPollInterval = 100 * time.Millisecond
	// savePollInterval is how often a replay checks whether its state is stored.
	savePollInterval = 20 * time.Millisecond

	notificationBatchSize = 256
	// changeDetectionTimeout bounds each wait of a delivery for the bucket.
	changeDetectionTimeout = 2 * time.Second
)

// notification is an alert in version 2 of Alertmanager's API.
type notification struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

// resolution is the last notification of an alert.
type resolution struct {
	notification
	// NeedsReplay is set if the evaluator of a copy has yet to send the alert as firing.
	NeedsReplay bool `json:"needs_replay,omitempty"`
	// WasSent is set if the evaluator of a copy has sent the alert as firing.
	WasSent bool `json:"was_sent,omitempty"`
	// isCopied is set for a resolution from another node, which is replayed only with NeedsReplay.
	isCopied  bool
	size      int
	expiresAt time.Time
}

// getAlertLifetime returns the time after which Alertmanager resolves an alert that it has not received again, so a failover has
// that long. A resolution is repeated for longer.
func (g *groupRunner) getAlertLifetime() time.Duration {
	return max(alertLifetime, 4*g.group.getInterval())
}

// getFiringTime returns the first evaluation in which alert has fired. An edit of the group can put that after stateTime.
func (g *groupRunner) getFiringTime(rule Rule, alert Alert, stateTime time.Time) time.Time {
	interval := g.group.getInterval()
	startTime := alert.ActiveAt.Add((time.Duration(rule.For) + interval - 1).Truncate(interval))
	if startTime.After(stateTime) {
		return stateTime
	}
	return startTime
}

func (g *groupRunner) newNotification(rule Rule, alert Alert, stateTime, endTime time.Time) notification {
	return notification{addTenantLabel(alert.Labels, g.tenant), alert.Annotations, g.getFiringTime(rule, alert, stateTime), endTime}
}

// advanceResolutions returns the resolutions after previous has become alerts. The earlier ones fill at most half of the
// tenant's account. Alertmanager resolves the alert of an omitted one after getAlertLifetime.
func (g *groupRunner) advanceResolutions(previous, alerts groupAlerts, stateTime time.Time) map[string]resolution {
	resolutions, size := map[string]resolution{}, 0
	maxBytes := g.resolutionMemory.size + g.resolutionMemory.account.getFreeBytes()
	add := func(labels string, item resolution) {
		if item.StartsAt.Equal(g.state.copiedStartTimes[labels]) {
			item.isCopied, item.NeedsReplay = true, false
		}
		if _, exists := resolutions[labels]; !exists && size+item.size <= maxBytes && time.Now().Before(item.expiresAt) {
			resolutions[labels], size = item, size+item.size
		}
	}
	for index, key := range g.ruleKeys {
		for labels, alert := range previous[key] {
			if alert.State == stateFiring && alerts[key][labels].State != stateFiring {
				ended := g.newNotification(g.group.Rules[index], alert, stateTime, stateTime)
				add(labels, resolution{notification: ended, size: alert.measureBytes(), expiresAt: time.Now().Add(g.getAlertLifetime() + resendInterval)})
			}
		}
	}
	maxBytes -= g.resolutionMemory.account.getMaxBytes() / 2
	earlier := g.state.resolutions
	for _, labels := range slices.SortedFunc(maps.Keys(earlier), func(a, b string) int { return earlier[b].EndsAt.Compare(earlier[a].EndsAt) }) {
		add(labels, earlier[labels])
	}
	g.resolutionMemory.setSize(size)
	return resolutions
}

// getNotificationDigest changes with the notifications of s, and is 0 without any.
func (s *groupState) getNotificationDigest() uint64 {
	digest := s.summary.firingDigest
	for labels, item := range s.resolutions {
		digest += xxh3.HashStringSeed(labels, uint64(item.EndsAt.UnixNano()))
	}
	return digest
}

func (s *groupState) hasResolutionAfter(instant time.Time) bool {
	for _, item := range s.resolutions {
		if item.EndsAt.After(instant) && !item.EndsAt.After(s.time) {
			return true
		}
	}
	return false
}

// omitFiringAlerts deletes the resolutions whose labels fire in group.
func omitFiringAlerts(resolutions map[string]resolution, group groupAlerts) {
	for _, alerts := range group {
		maps.DeleteFunc(resolutions, func(labels string, _ resolution) bool { return alerts[labels].State == stateFiring })
	}
}

// mustHoldResolutions reports whether state comes from another node, and another group has yet to reach the time of that adoption.
// An alert may fire there without this node knowing it. After maxCatchUpDelay, that group has at least loaded its alerts.
func (s *alertSender) mustHoldResolutions(state *groupState) bool {
	if len(state.resolutions) == 0 || s.config.Clock.Now().Sub(state.adoptionTime).Abs() >= maxCatchUpDelay {
		return false
	}
	// Two evaluators that cannot reach each other adopt each other's alerts continually.
	if s.isHoldingResolutions && time.Since(s.holdTime) >= maxCatchUpDelay {
		return false
	}
	for id, other := range s.getGroups() {
		if published := other.published.Load(); id != s.id && (published == nil || published.time.Before(other.getEvaluationTime(state.adoptionTime))) {
			return true
		}
	}
	return false
}

// listNotifications omits each resolution whose labels fire again, in any group: Alertmanager knows an alert only by its labels.
// It turns each unsent resolution into a firing alert, since Alertmanager ignores an alert that it receives only as resolved.
// startTimes has the StartsAt of each firing one, by the text of its labels.
func (s *alertSender) listNotifications(state *groupState) (notifications []notification, startTimes map[string]time.Time, isReplay bool) {
	startTimes = map[string]time.Time{}
	resolutions := maps.Clone(state.resolutions)
	omitFiringAlerts(resolutions, state.alerts)
	if !s.isHoldingResolutions {
		s.holdTime = time.Now()
	}
	s.isHoldingResolutions = s.mustHoldResolutions(state)
	for _, other := range s.getGroups() {
		published := other.published.Load()
		if published != nil {
			omitFiringAlerts(resolutions, published.alerts)
		}
		if published == nil || published.changeCount != other.store.changeCount.Load() {
			// The group has yet to publish the alerts that it has inherited or loaded.
			omitFiringAlerts(resolutions, other.last.Load().alerts)
		}
	}
	s.markedResolutions = map[string]resolution{}
	for labels, item := range resolutions {
		isMarked, hasStoredEnd := s.checkMark(labels, item)
		isUnsent := item.isUnsent(state.time, state.predecessorTime, s.getSentTime(), s.isCopyCurrent) ||
			hasStoredEnd && state.undeliveredStartTimes[labels].Equal(item.StartsAt) && !s.deliveredStartTimes[labels].Equal(item.StartsAt)
		if isUnsent && !s.isOutdated(state) {
			item.EndsAt, startTimes[labels], isReplay = s.config.Clock.Now().Add(resendInterval).UTC(), item.StartsAt, true
		} else if isMarked && !hasStoredEnd {
			s.markedResolutions[labels] = item
			continue
		} else if s.isHoldingResolutions {
			continue
		}
		notifications = append(notifications, item.notification)
	}
	endTime := s.config.Clock.Now().Add(s.getAlertLifetime()).UTC()
	for index, key := range s.ruleKeys {
		for labels, alert := range state.alerts[key] {
			if alert.State == stateFiring {
				item := s.newNotification(s.group.Rules[index], alert, state.time, endTime)
				notifications, startTimes[labels] = append(notifications, item), item.StartsAt
			}
		}
	}
	return notifications, startTimes, isReplay
}

// recordFiringAlerts adds startTimes, from a delivery of state, to sentStartTimes. It removes the alerts that precede state and are not in it.
func (g *groupRunner) recordFiringAlerts(state *groupState, startTimes map[string]time.Time) {
	for labels, startTime := range startTimes {
		g.sentStartTimes.Store(labels, startTime)
	}
	for key, value := range g.sentStartTimes.Range {
		labels, _ := key.(string)
		startTime, _ := value.(time.Time)
		if _, isResolved := state.resolutions[labels]; !isResolved && startTimes[labels].IsZero() && !startTime.After(state.time) {
			g.sentStartTimes.Delete(key)
		}
	}
}

// alertSender sends the latest state of a group to one Alertmanager. It has no queue, which would deliver old states.
type alertSender struct {
	*groupRunner
	baseURL    *url.URL
	sentDigest uint64
	sendTime   time.Time
	// isHoldingResolutions is set if the last delivery has omitted them because of mustHoldResolutions.
	isHoldingResolutions bool
	// holdTime is when isHoldingResolutions was last false before a delivery.
	holdTime time.Time
	// markedResolutions holds those that the last delivery has omitted because of alertMarks.
	markedResolutions map[string]resolution
	// deliveredStartTimes holds the groupState.undeliveredStartTimes whose alerts this sender has sent as firing.
	deliveredStartTimes map[string]time.Time
	// hasRestarted is set if the current delivery has already discarded a confirmed state.
	hasRestarted bool
	// hasAborted is set from a failed confirmation between two batches until a delivery is complete.
	hasAborted bool
	// isCopyCurrent is set if another evaluator has answered during the last getConfirmedState.
	isCopyCurrent bool
	// recoveryTime is when isAwaitingSuccessor has first found the bucket readable, or zero.
	recoveryTime time.Time
}

// sendAlerts is a stepFunction.
func (s *alertSender) sendAlerts(ctx context.Context) (time.Duration, error) {
	state := s.published.Load()
	digest := state.getNotificationDigest()
	if digest == 0 || !containsURL(s.getAlertmanagerURLs(s.tenant), s.baseURL) {
		return noRepetition, nil
	}
	if delay := resendInterval - time.Since(s.sendTime); digest == s.sentDigest && delay > 0 && !s.hasReleasedResolution() {
		if !s.isHoldingResolutions && len(s.markedResolutions) == 0 {
			return delay, nil
		} else if !s.isHoldingResolutions || s.mustHoldResolutions(state) {
			return holdPollInterval, nil
		}
	}
	if delay := s.getSuccessorDelay(state); delay > 0 {
		return delay, nil
	}
	s.waitForSave(ctx, state)
	state, err := s.getConfirmedState(ctx)
	if err != nil || state == nil {
		s.hasRestarted = false
		return resendInterval, err
	}
	// An evaluation may have become due or ended during the confirmation. With a slow bucket one always has, so a delivery restarts only once.
	if !s.hasRestarted && !s.store.isUnreachable.Load() && (s.getSuccessorDelay(state) > 0 || s.hasUnsavedReplay(state)) {
		s.hasRestarted = true
		return 0, nil
	}
	if s.hasRestarted = false; s.config.CanReadBucket() {
		s.recoveryTime = time.Time{}
	}
	sendTime := time.Now()
	s.sentDigest = 0
	notifications, startTimes, isReplay := s.listNotifications(state)
	confirmationTime := sendTime
	for batch := range slices.Chunk(notifications, notificationBatchSize) {
		// A successor may have taken over during an earlier batch. Two evaluators outdate each other continually, so the next delivery is not aborted.
		if time.Since(confirmationTime) > callTimeout && !s.hasAborted {
			if confirmed, err := s.getConfirmedState(ctx); confirmed == nil || confirmed.changeCount != state.changeCount {
				s.hasAborted = true
				return 0, err
			}
			confirmationTime = time.Now()
		}
		body, err := json.Marshal(batch)
		if err == nil {
			err = s.deliver(ctx, operationSendAlerts, s.baseURL.JoinPath("api/v2/alerts"), http.Header{"Content-Type": {"application/json"}}, body)
		}
		if errors.Is(err, errUnavailableReceiver) {
			return 0, err
		}
	}
	s.hasAborted = false
	s.recordFiringAlerts(state, startTimes)
	for labels, startTime := range state.undeliveredStartTimes {
		if startTimes[labels].Equal(startTime) {
			s.deliveredStartTimes[labels] = startTime
		}
	}
	if !state.predecessorTime.After(s.getSentTime()) {
		s.store.sentTime.Store(new(state.time))
	}
	if s.sentTimes.Store(s.baseURL.String(), state.time); isReplay {
		wait.Sleep(ctx, replayDuration)
		return 0, nil
	}
	s.sentDigest, s.sendTime = state.getNotificationDigest(), sendTime
	return 0, nil
}

func (s *alertSender) getSentTime() time.Time {
	value, _ := s.sentTimes.Load(s.baseURL.String())
	sentTime, _ := value.(time.Time)
	return sentTime
}

// isUnsent reports whether r has recently ended an alert that no node has sent as firing, as in a catch-up. NeedsReplay counts only
// if isCopyCurrent, since the other evaluator may have sent more than an old copy shows.
func (r resolution) isUnsent(stateTime, predecessorTime, sentTime time.Time, isCopyCurrent bool) bool {
	return (r.NeedsReplay && isCopyCurrent || !r.isCopied && r.StartsAt.After(predecessorTime)) && r.StartsAt.After(sentTime) &&
		r.StartsAt.Before(r.EndsAt) && !r.EndsAt.After(stateTime) && stateTime.Sub(r.EndsAt) <= catchUpWindow
}

// hasUnsavedReplay reports whether the stored alerts precede an unsent resolution of state.
func (s *alertSender) hasUnsavedReplay(state *groupState) bool {
	return s.hasReplayAfter(state, s.store.getKnownTime())
}

// hasReplayAfter reports whether state has an unsent resolution that ends after instant.
func (s *alertSender) hasReplayAfter(state *groupState, instant time.Time) bool {
	for _, item := range state.resolutions {
		if item.isUnsent(state.time, state.predecessorTime, s.getSentTime(), true) && instant.Before(item.EndsAt) {
			return true
		}
	}
	return false
}

// waitForSave waits for up to changeDetectionTimeout while hasUnsavedReplay holds. If several nodes have evaluated an alert, the save
// of all but one finds their state outdated.
func (s *alertSender) waitForSave(ctx context.Context, state *groupState) {
	deadline := time.Now().Add(changeDetectionTimeout)
	for s.hasUnsavedReplay(state) {
		if s.store.isUnreachable.Load() || time.Now().After(deadline) || !wait.Sleep(ctx, savePollInterval) {
			return
		}
	}
}

// getSuccessorDelay returns how long a state that lacks the latest due evaluation waits for it. All nodes have the same schedule, so
// a successor may be just about to store and send that evaluation. A change that this node has evaluated does not wait for another rule.
func (s *alertSender) getSuccessorDelay(state *groupState) time.Duration {
	now := s.config.Clock.Now()
	latest, hasOwnChange := s.getEvaluationTime(now), state.getNotificationDigest() != s.sentDigest && len(state.evaluatedSince) > 0
	if latest.After(state.time) || state.hasFailedQuery && !hasOwnChange {
		return latest.Add(min(s.group.getInterval()/2, alertStoreTimeout)).Sub(now)
	}
	return 0
}

// getConfirmedState returns the published state, or nil if another node has stored one that it lacks. The result of the latest due
// evaluation needs no request to the bucket.
func (s *alertSender) getConfirmedState(ctx context.Context) (*groupState, error) {
	if err := s.checkMayDeliver(ctx); err != nil {
		return nil, err
	}
	checkTime, state := time.Now(), s.published.Load()
	isOld := !s.config.Clock.Now().Before(s.getFollowingTime(state.time))
	// A replay without the bucket requires that it is still unreachable after a pause.
	mayHaveRecovered := state.mayLackUnsavedAlerts() && s.store.isUnreachable.Load()
	// A successor may have sent what this node has evaluated without the bucket.
	mayBeSent := s.hasUnsavedReplay(state) && s.config.CanReadBucket()
	hasReadStore := false
	if state.isUnverified || isOld || mayHaveRecovered || mayBeSent {
		hasReadStore = s.store.detectChange(ctx, changeDetectionTimeout) == nil
		if !hasReadStore {
			// Another evaluator may have sent the result of an evaluation that has ended during that wait.
			state = s.published.Load()
		}
	}
	// Without the bucket, followCopies looks for later rules.
	mayLackEdit := s.isAwaitingRules.Load() && s.config.CanReadBucket()
	if isOld || state.mayLackUnsavedAlerts() || mayLackEdit || s.hasReplayAfter(state, time.Time{}) {
		// A restart would wait for the bucket again. Each of two evaluators could then outdate every delivery of the other by its copy.
		if s.fetchOwnCopy(ctx); s.store.isUnreachable.Load() && s.isOutdated(state) {
			state = s.waitForCurrentState(ctx)
		}
	}
	s.isCopyCurrent = s.isCopyConfirmedSince(s.tenant, checkTime)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case s.isOutdated(state):
		return nil, nil
	case time.Since(checkTime) > callTimeout || s.laterCopy.Load() != nil:
		// The node was paused for long enough to be replaced, or has old rules.
		return nil, errNotEvaluating
	case s.isAwaitingSuccessor(state, hasReadStore):
		return nil, errNotEvaluating
	}
	return state, nil
}

// waitForCurrentState returns the published state once it is not outdated, or after copyConfirmationTimeout.
func (s *alertSender) waitForCurrentState(ctx context.Context) *groupState {
	for deadline := time.Now().Add(copyConfirmationTimeout); ; {
		state := s.published.Load()
		if state.changeCount == s.store.changeCount.Load() || time.Now().After(deadline) || !wait.Sleep(ctx, savePollInterval) {
			return state
		}
	}
}

// isAwaitingSuccessor holds for up to takeoverTimeout after an outage if all queries of state have failed: a successor that this node
// cannot reach has yet to store its alerts. CanReadBucket does not bound that time, since it stays false while the settings are damaged.
func (s *alertSender) isAwaitingSuccessor(state *groupState, hasReadStore bool) bool {
	if !hasReadStore || !state.time.After(state.evaluatedTime) || s.hasBucketAccessFor(true, takeoverTimeout) {
		s.recoveryTime = time.Time{}
		return false
	}
	if s.recoveryTime.IsZero() {
		s.recoveryTime = time.Now()
	}
	return time.Since(s.recoveryTime) < takeoverTimeout
}
