package peer

import "time"

const (
	// A target is ejected for minEjectionTime. That doubles, up to maxEjectionTime, each time that it is still slow afterwards.
	minEjectionTime = 5 * time.Second
	maxEjectionTime = 20 * time.Second
	// ejectionRetention is how long an ejection is kept after its end. Until then, hedges of calls to the target need no budget.
	ejectionRetention = 30 * time.Second
	// targetsPerOutlier bounds the ejected targets. There may always be one. When more are slow, the
	// cause is overload, and moving their work away from their caches would add to it.
	targetsPerOutlier = 8
)

func getOutlierLimit(targetCount int) int { return max(targetCount/targetsPerOutlier, 1) }

// Eject makes target, which is one of targetCount, Avoided for a while. It is for a target that reports no problem, but does
// not finish its work, as on a stalled disk.
func (t *Table[Target]) Eject(target Target, targetCount int) {
	now := time.Now()
	t.updateState(target, func(state *targetState) {
		otherCount := 0
		for _, other := range t.targets {
			if other != state && other.wasEjected(now) {
				otherCount++
			}
		}
		if now.Before(state.ejectionEnd) || otherCount >= getOutlierLimit(targetCount) {
			return
		}
		if !state.wasEjected(now) {
			state.ejectionBackoff.Reset()
		}
		state.ejectionEnd = now.Add(state.ejectionBackoff.Next())
	})
}

func (s targetState) wasEjected(now time.Time) bool {
	return now.Sub(s.ejectionEnd) < ejectionRetention
}
