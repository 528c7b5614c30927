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

// maxMarkBytes is the size of a group's marks from which its evaluator marks no further alert.
const maxMarkBytes = 64 << 10

// alertMarks holds the start time of each marked alert by the text of its labels. It is safe for concurrent use.
type alertMarks struct {
	mutex    sync.Mutex
	byLabels map[string]time.Time
}

// addMarks returns the start time of each unexpired mark.
func (m *alertMarks) addMarks(added map[string]time.Time, now time.Time) map[string]time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byLabels == nil {
		m.byLabels = map[string]time.Time{}
	}
	maps.Copy(m.byLabels, added)
	maps.DeleteFunc(m.byLabels, func(_ string, startTime time.Time) bool { return now.Sub(startTime) >= catchUpWindow })
	return maps.Clone(m.byLabels)
}

func (m *alertMarks) measureBytes() (size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for labels := range m.byLabels {
		size += labelOverheadBytes + len(labels)
	}
	return size
}

func (m *alertMarks) getStartTime(labels string) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byLabels[labels]
}

// markUndeliveredAlerts returns groupCopy.MarkedStartTimes.
func (g *groupRunner) markUndeliveredAlerts(evaluated *evaluatedAlerts) map[string]time.Time {
	marks, sentTime, saved, now := map[string]time.Time{}, g.getLatestSentTime(), g.store.saved.Load(), g.config.Clock.Now()
	if len(g.getAlertmanagerURLs(g.tenant)) > 0 && saved.time.After(sentTime) {
		size := g.marks.measureBytes()
		for index, key := range g.ruleKeys {
			for labels, alert := range evaluated.Rules[key] {
				startTime := g.getFiringTime(g.group.Rules[index], alert, evaluated.Time)
				isUndelivered := alert.State == stateFiring && startTime.After(sentTime) && startTime.After(evaluated.predecessorTime)
				if isUndelivered && !startTime.After(saved.time) && now.Sub(startTime) < catchUpWindow && size < maxMarkBytes {
					marks[labels], size = startTime, size+labelOverheadBytes+len(labels)
				}
			}
		}
	}
	return g.marks.addMarks(marks, now)
}

// adoptMarks takes in the marks of copied. stored is the object that was read with it, or nil.
func (g *groupRunner) adoptMarks(copied *groupCopy, stored groupAlerts) {
	marks := copied.MarkedStartTimes
	g.state.undeliveredStartTimes = map[string]time.Time{}
	for index, key := range g.ruleKeys {
		for labels, alert := range stored[key] {
			if startTime := marks[labels]; alert.State == stateFiring && g.getFiringTime(g.group.Rules[index], alert, g.state.time).Equal(startTime) {
				g.state.undeliveredStartTimes[labels] = startTime
			}
		}
	}
	g.marks.addMarks(marks, g.config.Clock.Now())
}

// checkMark reports whether item ends a marked alert and, if so, whether this node has stored that end before any other.
func (g *groupRunner) checkMark(labels string, item resolution) (isMarked, hasStoredEnd bool) {
	isMarked = g.marks.getStartTime(labels).Equal(item.StartsAt) && g.config.Clock.Now().Sub(item.StartsAt) < catchUpWindow
	return isMarked, isMarked && g.store.saved.Load().endedStartTimes[labels].Equal(item.StartsAt)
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
