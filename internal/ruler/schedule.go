package ruler

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

func getLatestTime(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// getEvaluationTime returns the last scheduled time up to now. The schedule is the same on every node, and its phase
// spreads the groups over their interval.
func (g *groupRunner) getEvaluationTime(now time.Time) time.Time {
	interval := g.group.getInterval()
	phase := time.Duration(xxh3.HashString(g.key) % uint64(interval)).Truncate(time.Second)
	return now.Add(-phase).Truncate(interval).Add(phase).UTC()
}

// getFollowingTime returns the first scheduled time after instant.
func (g *groupRunner) getFollowingTime(instant time.Time) time.Time {
	return g.getEvaluationTime(instant).Add(g.group.getInterval())
}

// getOverloadDuration returns the duration of an evaluation if the last two have exceeded the interval, and otherwise
// 0. Such a group could never catch up.
func (g *groupRunner) getOverloadDuration() time.Duration {
	if duration := min(g.durations[0], g.durations[1]); duration > g.group.getInterval() {
		return duration
	}
	return 0
}

// getUnevaluatedDuration returns the part of the time from state.Time to evaluationTime that no evaluation covers.
func (g *groupRunner) getUnevaluatedDuration(evaluationTime time.Time) time.Duration {
	coveredDuration := g.getOverloadDuration()
	if coveredDuration > 0 {
		coveredDuration += g.canceledDuration
	}
	return max(evaluationTime.Sub(g.state.Time)-g.group.getInterval()-coveredDuration, 0)
}

// getNextTime returns the time of the next evaluation, which precedes state.Time only after a correction of the clock.
func (g *groupRunner) getNextTime(now time.Time) (_ time.Time, isDue bool) {
	latest, previous := g.getEvaluationTime(now), getLatestTime(g.state.Time, g.skippedTime)
	windowStart := now.Add(-catchUpWindow)
	switch {
	case now.Before(g.retryTime) && g.retryTime.Sub(now) <= g.group.getInterval():
		return previous, false
	case previous.IsZero() || previous.Sub(now) > catchUpWindow:
		return latest, true
	case !latest.After(previous):
		return previous, g.needsRepetition
	case !g.needsCatchUp && !g.state.summary.hasPending || g.getOverloadDuration() > 0:
		return latest, true
	case g.needsRepetition && previous.After(windowStart) && g.lacksRecordingAt(previous):
		return previous, true
	}
	following := g.getFollowingTime(getLatestTime(previous, windowStart))
	return slices.MinFunc([]time.Time{latest, following}, time.Time.Compare), true
}

// lacksRecordingAt reports whether a recording rule has no samples of evaluationTime, which are committed after its
// alerts.
func (g *groupRunner) lacksRecordingAt(evaluationTime time.Time) bool {
	for index, rule := range g.group.Rules {
		if rule.Record != "" && !g.state.Recordings[g.ruleKeys[index]].Time.Equal(evaluationTime) {
			return true
		}
	}
	return false
}
