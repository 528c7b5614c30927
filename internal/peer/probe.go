package peer

import "time"

const (
	// A node that works sends a new report with a reply at least once in maxReportGap, or else is probed when a call is waiting.
	maxReportGap = 150 * time.Millisecond
	// A target is silent if a probe has had no reply for minSilenceTime plus silenceRoundTrips of this node's round trips.
	// That is a fifth of the time that the transport takes, whose verdict has far more consequences than a hedge.
	minSilenceTime    = 200 * time.Millisecond
	silenceRoundTrips = 4
)

// prober sends a request that a node answers at once, however much work it has queued. It calls done exactly once.
type prober[Target comparable] func(target Target, done func(err error))

// startProbe probes target, unless a probe is running, or the last report or probe is more recent than minInterval. It does
// nothing in a table without a Monitor.
func (t *Table[Target]) startProbe(target Target, minInterval time.Duration) {
	now := time.Now()
	var sendProbe prober[Target]
	t.updateState(target, func(state *targetState) {
		if t.sendProbe != nil && !state.isProbing && min(now.Sub(state.loadTime), now.Sub(state.probeTime)) >= minInterval {
			sendProbe, state.isProbing, state.probeTime = t.sendProbe, true, now
		}
	})
	if sendProbe == nil {
		return
	}
	sendProbe(target, func(err error) {
		t.updateState(target, func(state *targetState) {
			state.isProbing, state.roundTrip = false, time.Since(now)
			if err != nil {
				state.roundTrip = 0
			}
		})
	})
}

// getProbeWaitTime is s.roundTrip, or the time for which the running probe has waited if that is longer. On the most
// congested nodes, all probes time out.
func (s targetState) getProbeWaitTime() time.Duration {
	if s.isProbing {
		return max(s.roundTrip, time.Since(s.probeTime))
	}
	return s.roundTrip
}

// isSilent reports whether the target of state has sent nothing since a probe that is overdue. It is then probably paused.
func (t *Table[Target]) isSilent(state targetState, now time.Time) bool {
	timeout := minSilenceTime + silenceRoundTrips*t.GetOwnRoundTrip()
	return state.isProbing && min(now.Sub(state.probeTime), now.Sub(state.loadTime)) > timeout
}

// GetOwnRoundTrip returns the median time in which this node's neighbors answer a probe.
func (t *Table[Target]) GetOwnRoundTrip() time.Duration { return time.Duration(t.ownRoundTrip.Load()) }
