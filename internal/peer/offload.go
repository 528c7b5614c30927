package peer

import (
	"math"
	"math/rand/v2"
	"time"
)

// A node offloads the fraction (saturation - threshold) / offloadRange of its work. The threshold is minOffloadSaturation, or
// offloadMargin above the target's saturation. With a switch instead of a fraction, the node would alternate between idle and saturated.
const (
	minOffloadSaturation = 0.75
	offloadMargin        = 0.05
	offloadRange         = 0.2
)

// SelectOffloadTarget decides whether self passes one small task to another node. It draws one candidate from each of groups, which
// are in order of preference, and returns the first that is healthy and has reported enough spare CPU time. An outlier
// passes on all tasks.
func (t *Table[Target]) SelectOffloadTarget(self Target, groups ...[]Target) (target Target, isOffloaded bool) {
	maxThreshold := t.GetLoad(self).Saturation - offloadRange*rand.Float64()
	if t.IsOutlier(self) {
		maxThreshold = math.Inf(1)
	}
	if maxThreshold < minOffloadSaturation {
		return target, false
	}
	for _, group := range groups {
		if len(group) == 0 {
			continue
		}
		index := rand.IntN(len(group))
		if group[index] == self && len(group) > 1 {
			index = (index + 1 + rand.IntN(len(group)-1)) % len(group)
		}
		load, isRecent := t.copyState(group[index]).getLoad(time.Now())
		if isRecent && !load.IsBusy && load.Saturation+offloadMargin <= maxThreshold &&
			t.GetCondition(group[index]) == Healthy {
			return group[index], true
		}
	}
	return target, false
}
