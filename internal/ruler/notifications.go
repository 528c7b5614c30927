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

	"ringlog/internal/wait"
)

const (
	// resendInterval is how often unchanged alerts are sent.
	resendInterval = time.Minute
	// alertLifetime is the minimum of getAlertLifetime.
	alertLifetime = 4 * resendInterval
	// minFiringDuration is how long an alert that has ended undelivered fires, so that Alertmanager can notify.
	minFiringDuration = time.Second
	// holdPollInterval is how often a sender checks whether it must still hold its resolutions.
	holdPollInterval = 100 * time.Millisecond

	notificationBatchSize = 256
)

// notification is an alert in version 2 of Alertmanager's API.
type notification struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

// getAlertLifetime returns the time after which Alertmanager resolves an alert that it has not received again, so a
// failover has that long. A resolution is repeated for longer.
func (g *groupRunner) getAlertLifetime() time.Duration {
	return max(alertLifetime, 4*g.group.getInterval())
}

// newNotification starts at the first evaluation in which alert has fired or, after an edit of `for`, at stateTime.
func (g *groupRunner) newNotification(rule Rule, alert Alert, stateTime, endTime time.Time) notification {
	interval := g.group.getInterval()
	startTime := alert.ActiveAt.Add((time.Duration(rule.For) + interval - 1).Truncate(interval))
	if startTime.After(stateTime) {
		startTime = stateTime
	}
	return notification{addTenantLabel(alert.Labels, g.tenant), alert.Annotations, startTime, endTime}
}

// setAlerts advances the outbox through each of steps, as of evaluationTime.
func (g *groupRunner) setAlerts(evaluationTime time.Time, steps ...groupAlerts) {
	receivers := g.listReceiverIDs(g.getAlertmanagerURLs(g.tenant))
	expiresAt := g.config.Clock.Now().Add(g.getAlertLifetime() + resendInterval).UTC()
	resolve := func(ruleKey string, alert Alert) (resolution, bool) {
		index := slices.Index(g.ruleKeys, ruleKey)
		if index < 0 {
			return resolution{}, false
		}
		return resolution{g.newNotification(g.group.Rules[index], alert, evaluationTime, evaluationTime), expiresAt}, true
	}
	g.updateState(func(state *groupDocument) {
		for _, alerts := range steps {
			state.setAlerts(storedAlerts{evaluationTime, alerts}, receivers, resolve)
		}
	})
}

// alertSender sends the latest committed state of a group to one Alertmanager.
type alertSender struct {
	*groupRunner
	baseURL  *url.URL
	receiver string
	// sentDigest is getNotificationDigest of the last complete delivery, which began at sendTime in sentEpoch.
	sentDigest uint64
	sentEpoch  int64
	sendTime   time.Time
	// isHolding is set if the last delivery has omitted resolutions because of mustHoldResolutions.
	isHolding bool
	// usedAttempt is the attemptCount of usedOutbox at the end of the last request.
	usedAttempt int
	usedOutbox  *outbox
}

// sendAlerts is a stepFunction.
func (s *alertSender) sendAlerts(ctx context.Context) (time.Duration, error) {
	o := s.outbox.Load()
	status := o.getStatus()
	digest := status.state.getNotificationDigest(s.receiver)
	if digest == 0 || status.isLost || !containsURL(s.getAlertmanagerURLs(s.tenant), s.baseURL) {
		return noRepetition, nil
	}
	delay := resendInterval - time.Since(s.sendTime)
	if digest == s.sentDigest && status.state.Epoch == s.sentEpoch && delay > 0 {
		if !s.isHolding {
			return delay, nil
		} else if s.mustHoldResolutions(o) {
			return holdPollInterval, nil
		}
	}
	state, err := s.confirmRequest(ctx, o, status.state.Revision)
	if err != nil {
		return 0, err
	}
	sendTime := time.Now()
	notifications, undelivered := s.listNotifications(o, state)
	s.sentDigest = 0
	if err := s.sendBatches(ctx, o, notifications); err != nil {
		return 0, err
	}
	s.sentDigest, s.sentEpoch, s.sendTime = state.getNotificationDigest(s.receiver), state.Epoch, sendTime
	if len(undelivered) > 0 {
		o.updateStatus(func(status *outboxStatus) { status.state.acknowledgeAlerts(s.receiver, undelivered) })
		s.wakeCommitter(ctx)
	}
	for labels := range undelivered {
		if _, hasEnded := state.Resolutions[labels]; hasEnded {
			wait.Sleep(ctx, minFiringDuration)
			break
		}
	}
	return 0, nil
}

// confirmRequest precedes each request. Its confirmation begins after the previous request has ended, so a sender whose
// node is replaced completes at most one more.
func (s *alertSender) confirmRequest(ctx context.Context, o *outbox, minRevision int64) (groupDocument, error) {
	if s.usedOutbox != o {
		s.usedOutbox, s.usedAttempt = o, 0
	}
	return s.waitForConfirmation(ctx, o, func(confirmed confirmation) bool {
		return confirmed.attempt > s.usedAttempt && confirmed.state.Revision >= minRevision &&
			time.Since(confirmed.responseTime) < maxConfirmationAge
	})
}

// sendBatches requires a confirmation for the first batch. It does not repeat a batch that the receiver refuses.
func (s *alertSender) sendBatches(ctx context.Context, o *outbox, notifications []notification) error {
	for start := 0; start < len(notifications); start += notificationBatchSize {
		body, err := json.Marshal(notifications[start:min(start+notificationBatchSize, len(notifications))])
		if err == nil && start > 0 {
			_, err = s.confirmRequest(ctx, o, 0)
		}
		if err != nil {
			return err
		}
		header := http.Header{"Content-Type": {"application/json"}}
		err = s.deliver(ctx, operationSendAlerts, s.baseURL.JoinPath("api/v2/alerts"), header, body)
		if s.usedAttempt = o.getStatus().attemptCount; errors.Is(err, errUnavailableReceiver) {
			return err
		}
	}
	return nil
}

// listNotifications also returns the deliveries that the notifications complete.
//
// Alertmanager ignores an alert that it receives only as resolved, so an undelivered one is sent as firing although it
// has ended. Its resolution follows once the acknowledgment is committed, after which no owner sends it as firing.
func (s *alertSender) listNotifications(o *outbox, state groupDocument,
) (notifications []notification, _ map[string]delivery) {
	now, resolutions := s.config.Clock.Now().UTC(), maps.Clone(state.Resolutions)
	s.isHolding = s.mustHoldResolutions(o)
	// Alertmanager knows an alert only by its labels, which may fire in another group.
	for id, other := range s.getGroups() {
		if id == s.id || len(resolutions) == 0 {
			continue
		}
		for _, alerts := range other.getState().Rules {
			maps.DeleteFunc(resolutions, func(labels string, _ resolution) bool { return alerts[labels].State == stateFiring })
		}
	}
	for _, labels := range slices.Sorted(maps.Keys(resolutions)) {
		item := resolutions[labels].notification
		if state.Undelivered[labels].isAwaitedBy(s.receiver) {
			item.EndsAt = now.Add(resendInterval)
		} else if s.isHolding {
			continue
		}
		notifications = append(notifications, item)
	}
	for index, key := range s.ruleKeys {
		for _, labels := range slices.Sorted(maps.Keys(state.Rules[key])) {
			if alert := state.Rules[key][labels]; alert.State == stateFiring {
				item := s.newNotification(s.group.Rules[index], alert, state.Time, now.Add(s.getAlertLifetime()))
				notifications = append(notifications, item)
			}
		}
	}
	undelivered := maps.Clone(state.Undelivered)
	maps.DeleteFunc(undelivered, func(_ string, item delivery) bool { return !item.isAwaitedBy(s.receiver) })
	return notifications, undelivered
}

// mustHoldResolutions reports whether o is new, and another group has yet to evaluate the time of its load. An alert
// may fire there without this node knowing it.
func (s *alertSender) mustHoldResolutions(o *outbox) bool {
	// An old resolution waits only for the loads of the other groups, so successive takeovers do not add their delays.
	var deadline time.Time
	for _, item := range o.getStatus().state.Resolutions {
		creationTime := item.ExpiresAt.Add(-s.getAlertLifetime() - resendInterval)
		deadline = getLatestTime(deadline, creationTime.Add(maxCatchUpDelay), o.loadTime.Add(outboxTimeout))
	}
	if now := s.config.Clock.Now(); !now.Before(deadline) || now.Sub(o.loadTime).Abs() >= maxCatchUpDelay {
		return false
	}
	for id, other := range s.getGroups() {
		if id != s.id && (other.getEpoch() == 0 || other.getState().Time.Before(other.getEvaluationTime(o.loadTime))) {
			return true
		}
	}
	return false
}
