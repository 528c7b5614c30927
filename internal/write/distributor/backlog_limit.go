package distributor

import (
	"time"

	"ringlog/internal/sched"
	"ringlog/internal/version"
	"ringlog/internal/write/admission"
)

// remoteLimitLifetime is how long a node applies the backlog limit of the distributor that has last answered it.
const remoteLimitLifetime = 2 * time.Second

var backlogLimitFeature = version.Feature{Name: "the backlog limit in the response to a forwarded push", Version: 3}

// UpdateBackpressure sets the BaselineMultiple of backlogs, and passes them to admission.Backpressure.Update.
func (d *Distributor) UpdateBackpressure(load admission.Load, backlogs map[string]admission.Backlog) {
	for tenant, backlog := range backlogs {
		d.withLimiter(d.getTenant(tenant), time.Now(), func(limiter *admission.Limiter) {
			backlog.BaselineMultiple = limiter.GetBaselineMultiple()
		})
		backlogs[tenant] = backlog
	}
	d.backpressure.Update(load, backlogs, sched.GetCoreCount())
}

// exceedsBacklogLimit reports whether the tenant's backlog allows no further push of burst. A node outside the shard has no backlog.
// Without the limit of its target, it would read and forward each body before the refusal. It requires state.mutex.
func (d *Distributor) exceedsBacklogLimit(state *tenantState, burst admission.Burst) bool {
	if !burst.IsAboveBaseline {
		return false
	}
	maxMultiple := d.backpressure.GetMaxMultiple(state.id)
	if maxMultiple == 0 && time.Now().Before(state.remoteLimitExpiry) {
		maxMultiple = state.remoteMaxMultiple
	}
	return maxMultiple > 0 && burst.BaselineMultiple > maxMultiple
}

// getReportedLimit returns forwardResponse.MaxMultiple.
func (d *Distributor) getReportedLimit(state *tenantState) float64 {
	if d.config.Rings.Current().GetClusterVersion() < backlogLimitFeature.Version {
		return 0
	}
	return d.backpressure.GetMaxMultiple(state.id)
}
