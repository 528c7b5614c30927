package ruler

import (
	"maps"
	"sync"
	"time"
)

// An evaluator may fail after it has stored an alert as firing, and before any Alertmanager has received it. If the alert ends before
// the takeover, the successor replays it. A copy is some seconds old, so the evaluator may have sent the alert after all. The replay
// must then not follow the resolution:
//
//   - An evaluator marks, in the copies that it serves, the alerts that are stored as firing and are undelivered. Each node that
//     adopts such a copy passes the marks on.
//   - The replay and the resolution of a marked alert are left to the one node whose conditional PUT replaces the object in which it fires.
//   - A mark expires catchUpWindow after the start of its alert. Then any node sends the resolution, and none the replay.

const (
	// noChangeCount differs from every changeCount of an alertStore.
	noChangeCount = -1
	// maxMarkBytes is the size of a group's marks from which its evaluator marks no further alert.
	maxMarkBytes = 64 << 10
)

type alertMark struct {
	startTime time.Time
	// changeCount is one at which the stored object has the alert as firing, or noChangeCount.
	changeCount int64
}

// alertMarks holds marks by the text of the labels of their alerts. It is safe for concurrent use.
type alertMarks struct {
	mutex    sync.Mutex
	byLabels map[string]alertMark
}

// addMarks returns the startTime of each unexpired mark.
func (m *alertMarks) addMarks(added map[string]alertMark, now time.Time) map[string]time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byLabels == nil {
		m.byLabels = map[string]alertMark{}
	}
	maps.Copy(m.byLabels, added)
	maps.DeleteFunc(m.byLabels, func(_ string, mark alertMark) bool { return now.Sub(mark.startTime) >= catchUpWindow })
	startTimes := map[string]time.Time{}
	for labels, mark := range m.byLabels {
		startTimes[labels] = mark.startTime
	}
	return startTimes
}

func (m *alertMarks) measureBytes() (size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for labels := range m.byLabels {
		size += labelOverheadBytes + len(labels)
	}
	return size
}

func (m *alertMarks) getMark(labels string) alertMark {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byLabels[labels]
}

// markUndeliveredAlerts returns groupCopy.MarkedStartTimes.
func (g *groupRunner) markUndeliveredAlerts(evaluated *evaluatedAlerts) map[string]time.Time {
	marks, sentTime, saved, now := map[string]alertMark{}, g.getLatestSentTime(), g.store.saved.Load(), g.config.Clock.Now()
	if len(g.getAlertmanagerURLs(g.tenant)) > 0 && saved.time.After(sentTime) {
		size := g.marks.measureBytes()
		for index, key := range g.ruleKeys {
			for labels, alert := range evaluated.Rules[key] {
				startTime := g.getFiringTime(g.group.Rules[index], alert, evaluated.Time)
				isUndelivered := alert.State == stateFiring && startTime.After(sentTime) && startTime.After(evaluated.predecessorTime)
				if isUndelivered && !startTime.After(saved.time) && now.Sub(startTime) < catchUpWindow && size < maxMarkBytes {
					marks[labels], size = alertMark{startTime, saved.changeCount}, size+labelOverheadBytes+len(labels)
				}
			}
		}
	}
	return g.marks.addMarks(marks, now)
}

// adoptMarks takes in the marks of copied. stored is the object that was read at changeCount, or nil.
func (g *groupRunner) adoptMarks(copied *groupCopy, stored groupAlerts, changeCount int64) {
	marks := map[string]alertMark{}
	g.state.undeliveredStartTimes = map[string]time.Time{}
	for labels, startTime := range copied.MarkedStartTimes {
		marks[labels] = alertMark{startTime, noChangeCount}
	}
	for index, key := range g.ruleKeys {
		for labels, alert := range stored[key] {
			if startTime := marks[labels].startTime; alert.State == stateFiring && g.getFiringTime(g.group.Rules[index], alert, g.state.time).Equal(startTime) {
				marks[labels], g.state.undeliveredStartTimes[labels] = alertMark{startTime, changeCount}, startTime
			}
		}
	}
	g.marks.addMarks(marks, g.config.Clock.Now())
}

// checkMark reports whether item ends a marked alert and, if so, whether this node has stored that end before any other.
func (g *groupRunner) checkMark(labels string, item resolution) (isMarked, hasStoredEnd bool) {
	mark, saved := g.marks.getMark(labels), g.store.saved.Load()
	isMarked = mark.startTime.Equal(item.StartsAt) && g.config.Clock.Now().Sub(mark.startTime) < catchUpWindow
	return isMarked, isMarked && saved.changeCount == mark.changeCount && !saved.time.Before(item.EndsAt)
}

// hasReleasedResolution reports whether one of markedResolutions may now be sent.
func (s *alertSender) hasReleasedResolution() bool {
	for labels, item := range s.markedResolutions {
		if isMarked, hasStoredEnd := s.checkMark(labels, item); !isMarked || hasStoredEnd {
			return true
		}
	}
	return false
}
