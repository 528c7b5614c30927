package bench

import (
	"context"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// findKilledMajorities sets r.killedMajorities from the ring before the faults.
func (r *run) findKilledMajorities(snapshot *ring.Ring) {
	r.killedMajorities = map[int][][]model.NodeID{}
	for tenant := range r.load.TenantCount {
		for _, partition := range snapshot.GetReadSet(workload.GetTenantName(tenant)) {
			killed := slices.DeleteFunc(partition.Replicas[:], func(id model.NodeID) bool {
				return !slices.ContainsFunc(r.Faults, func(fault Fault) bool {
					return fault.stopsNode() && getNodeName(fault.NodeIndex) == string(id)
				})
			})
			if len(killed) >= model.QuorumSize {
				r.killedMajorities[tenant] = append(r.killedMajorities[tenant], killed)
			}
		}
	}
}

// namesKilledMajority reports whether message names the stopped replicas of one of the partitions of tenant.
func (r *run) namesKilledMajority(tenant int, message string) bool {
	return slices.ContainsFunc(r.killedMajorities[tenant], func(killed []model.NodeID) bool {
		return !slices.ContainsFunc(killed, func(id model.NodeID) bool { return !strings.Contains(message, string(id)) })
	})
}

// sendSearch makes one attempt of o. After an expected 503, it asks for a partial answer, as a user would. isPartial reports
// that the answer has a valid reason to lack lines.
func (r *run) sendSearch(ctx context.Context, o *operation, node *client.Client, search checker.Search) (result client.Result, isPartial bool, err error) {
	result, err = r.system.sendSearch(ctx, node, search)
	if err == nil || status.GetCode(err) != status.Unavailable || !r.namesKilledMajority(o.tenant, err.Error()) ||
		o.scheduledTime.Sub(r.startTime) > r.getOpenLoopDuration() {
		return result, false, err
	}
	o.refusalLatency.addSample(time.Since(o.lastAttemptTime))
	r.recordFailedAttempt(o, err)
	node = node.WithPartialAnswers(func(warning string) { isPartial = r.namesKilledMajority(o.tenant, warning) })
	result, err = r.system.sendSearch(ctx, node, search)
	return result, isPartial, err
}
