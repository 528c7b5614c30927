package bench

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// The values of AgentConfig.Backoff.
const (
	// BackoffIgnoringRetryAfter waits 0.5 to 1 s, doubling up to 5 minutes, like Promtail.
	BackoffIgnoringRetryAfter = "ignore-retry-after"
	// BackoffObeyingRetryAfter waits 2.5 to 5 s, doubling up to 30 s, and at least for Retry-After, like the OpenTelemetry Collector.
	BackoffObeyingRetryAfter = "obey-retry-after"
)

// agentPolicies holds the policy of each backoff. Its Timeout extends LoadConfig.RetryTimeout, which suits searches.
var agentPolicies = map[string]client.RetryPolicy{
	"":                        {},
	BackoffIgnoringRetryAfter: {Timeout: 10 * time.Minute, Backoff: wait.Backoff{Min: time.Second, Max: 5 * time.Minute}, IgnoresRetryAfter: true},
	BackoffObeyingRetryAfter:  {Timeout: 5 * time.Minute, Backoff: wait.Backoff{Min: 5 * time.Second, Max: 30 * time.Second}},
}

const (
	// maxPendingPushes bounds the request bodies of the bursting tenants, and those of all others. A further push is
	// dropped, as by an agent whose buffer is full: sending it later would stretch the burst.
	maxPendingPushes = 4096
	// agentPushInterval is the time between two pushes of one agent at its tenant's highest rate.
	agentPushInterval = time.Second
	// maxDrainTime is the time after the scheduled end of a load in which its pushes may still be retried.
	maxDrainTime = time.Minute
)

// AgentConfig describes how the senders of pushes react to a failure.
type AgentConfig struct {
	// Backoff is a key of agentPolicies. The default waits 5 ms to 2 s, and at least for Retry-After.
	Backoff string `json:"backoff,omitempty"`
	// QueueLength, unless it is 0, makes an agent send nothing else while it retries a push. It queues that many pushes
	// meanwhile, drops further ones, and then sends the queue one push at a time.
	QueueLength int `json:"queue_length,omitempty"`
}

func (c AgentConfig) validate() error {
	if _, isKnown := agentPolicies[c.Backoff]; !isKnown || c.QueueLength < 0 {
		return fmt.Errorf("agent backoff %q must be %s or %s, and queue length %d must not be negative",
			c.Backoff, BackoffIgnoringRetryAfter, BackoffObeyingRetryAfter, c.QueueLength)
	}
	return nil
}

// agent is one sender of a tenant's pushes.
type agent struct {
	// queueLength counts the pushes that hold sendPermit or wait for it.
	queueLength atomic.Int64
	sendPermit  chan struct{}
}

// tenantAgents assigns the pushes of one tenant to its agents in turn.
type tenantAgents struct {
	agents    []agent
	pushCount atomic.Uint64
}

func (r *run) createAgents() {
	if r.Load.Agents.QueueLength == 0 || !r.isOpenLoop() {
		return
	}
	r.agents = make([]tenantAgents, r.load.TenantCount)
	for tenant := range r.agents {
		pushRate := r.getPushRate(ordinaryFlow) * r.load.GetShare(tenant)
		if r.groups[tenant] == groupBurst {
			pushRate *= r.Noise.BurstMultiple
		}
		agents := make([]agent, max(1, int(math.Ceil(pushRate*agentPushInterval.Seconds()))))
		for index := range agents {
			agents[index].sendPermit = make(chan struct{}, 1)
		}
		r.agents[tenant].agents = agents
	}
}

// queuedPush is the position of one push in the queue of its agent. With a nil agent, the push never waits.
type queuedPush struct {
	agent     *agent
	hasPermit bool
}

// assignAgent returns when the next agent of tenant may send a new push. isDropped reports that its queue is full, or
// has not advanced by deadline. The caller must call releasePermit.
func (r *run) assignAgent(ctx context.Context, tenant int, deadline time.Time) (queued *queuedPush, isDropped bool) {
	if r.agents == nil {
		return &queuedPush{}, false
	}
	group := &r.agents[tenant]
	queued = &queuedPush{agent: &group.agents[group.pushCount.Add(1)%uint64(len(group.agents))]}
	length := queued.agent.queueLength.Load()
	return queued, length > int64(r.Load.Agents.QueueLength) || length > 0 && !queued.acquirePermit(ctx, deadline)
}

// acquirePermit waits until the agent's earlier pushes have ended, and blocks its later ones. It may be repeated.
func (q *queuedPush) acquirePermit(ctx context.Context, deadline time.Time) bool {
	if q.agent == nil || q.hasPermit {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	q.agent.queueLength.Add(1)
	select {
	case q.agent.sendPermit <- struct{}{}:
		q.hasPermit = true
	case <-ctx.Done():
		q.agent.queueLength.Add(-1)
	}
	return q.hasPermit
}

func (q *queuedPush) releasePermit() {
	if q.hasPermit {
		q.agent.queueLength.Add(-1)
		<-q.agent.sendPermit
	}
}

// getPendingPushCount returns the counter that maxPendingPushes bounds for tenant.
func (r *run) getPendingPushCount(tenant int) *atomic.Int64 {
	if r.groups[tenant] == groupBurst {
		return &r.pendingBurstPushCount
	}
	return &r.pendingOtherPushCount
}

// getDrainDeadline returns the time after which no push of an open loop is retried.
func (r *run) getDrainDeadline() time.Time {
	return r.startTime.Add(r.getOpenLoopDuration()).Add(maxDrainTime)
}
