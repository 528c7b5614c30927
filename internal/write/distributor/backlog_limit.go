package distributor

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/ring"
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

// backlogRoute is what the backlog limits of two nodes mean for a push. One node can be behind in a cluster that has
// room, so a member of the shard refuses only what its last target would refuse too.
type backlogRoute int

const (
	// routeNormally accepts a refusal by the target. With routeHereIfRefused, this node has room, and processes the
	// push after one.
	routeNormally backlogRoute = iota
	routeHereIfRefused
	routeElsewhere
	routeNowhere
)

// selectBacklogRoute requires j.state.mutex. A node outside the shard has no backlog. Without the limit of its target,
// it would read and forward each body before the refusal.
func (d *Distributor) selectBacklogRoute(j *pushJob, burst admission.Burst) backlogRoute {
	if !burst.IsAboveBaseline {
		return routeHereIfRefused
	}
	exceeds := func(maxMultiple float64) bool { return maxMultiple > 0 && burst.BaselineMultiple > maxMultiple }
	exceedsOwn := exceeds(d.backpressure.GetMaxMultiple(j.state.id))
	exceedsRemote := !j.isForwarded && time.Now().Before(j.state.remoteLimitExpiry) &&
		exceeds(j.state.remoteMaxMultiple)
	current := d.config.Rings.Current()
	hasChoice := !j.isForwarded && len(d.getDistributors(current, j.state).targets) == 0 &&
		current.GetClusterVersion() >= backlogLimitFeature.Version &&
		!d.config.Peers.IsOutlier(d.config.Server.GetPeer())
	switch {
	case hasChoice && !exceedsOwn:
		return routeHereIfRefused
	case hasChoice && !exceedsRemote && j.bodyBytes <= maxForwardedBytes:
		return routeElsewhere
	case exceedsOwn || exceedsRemote:
		return routeNowhere
	}
	return routeNormally
}

// forwardToOtherMember is route for routeElsewhere.
func (d *Distributor) forwardToOtherMember(ctx context.Context, r *ring.Ring, j *pushJob) (push.Rejection, error) {
	group := d.getDistributors(r, j.state)
	members := group.zoneMembers
	if len(members) == 0 {
		members = append(slices.Clip(group.members), d.config.Server.GetPeer())
	}
	first := rand.IntN(len(members))
	members = slices.Concat(members[first:], members[:first])
	index, condition := d.config.Peers.SelectTarget(members, peer.Healthy, func(index int) bool {
		return members[index].ID == d.config.NodeID
	})
	if index < 0 || condition > peer.Slow || j.bodyBytes > maxForwardedBytes ||
		!j.request.CanForward(r.GetClusterVersion()) {
		d.countRefusal(causeBacklog)
		d.countUndecoded(j, outcomeRateLimited)
		return push.Rejection{}, errBacklogLimited
	}
	return d.forward(ctx, members[index], j)
}

// getReportedLimit returns forwardResponse.MaxMultiple.
func (d *Distributor) getReportedLimit(state *tenantState) float64 {
	if d.config.Rings.Current().GetClusterVersion() < backlogLimitFeature.Version {
		return 0
	}
	return d.backpressure.GetMaxMultiple(state.id)
}
