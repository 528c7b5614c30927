package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
)

// delayEnvironment has replicas that answer after their delay, or fail at once if it is negative.
type delayEnvironment struct {
	systemEnvironment
	delays     map[model.NodeID]time.Duration
	sendCounts map[model.NodeID]int
}

func (e *delayEnvironment) Send(peer model.Peer, _ transport.Method, _ time.Duration, done func([]byte, error), _ ...[]byte) {
	e.sendCounts[peer.ID]++
	if e.delays[peer.ID] < 0 {
		done(nil, ErrNoRing)
		return
	}
	time.AfterFunc(e.delays[peer.ID], func() { done((&appendResponse{Vote: replica.Vote{IsReady: true}}).encode(), nil) })
}

func TestLaggingReplicaGetsExcessOnlyWhenTheQuorumNeedsIt(t *testing.T) {
	const lagTime = 2 * time.Second
	r := ringtest.NewRing(t, ringtest.NewNodes(3))
	_, shard := r.GetWriteShard("acme")
	partition := shard[0]
	lagging, other := partition.Replicas[0], partition.Replicas[1]
	for name, test := range map[string]struct {
		isAboveBaseline   bool
		otherDelay        time.Duration
		expectedSendCount int
		expectedTime      time.Duration
	}{
		"excess":                  {isAboveBaseline: true},
		"within the baseline":     {expectedSendCount: 1},
		"excess beside a failure": {true, -1, 1, lagTime},
		"excess beside a timeout": {true, time.Hour, 1, laggingReplicaDelay + lagTime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				environment := &delayEnvironment{delays: map[model.NodeID]time.Duration{lagging: lagTime}, sendCounts: map[model.NodeID]int{}}
				client := NewClientWithEnvironment(environment, ring.NewStaticProvider(r), model.Incarnation{1})
				require.NoError(t, client.Append(t.Context(), r, partition, Record{IsAboveBaseline: true}))
				time.Sleep(2 * lagMargin)
				clear(environment.sendCounts)
				environment.delays[other] = test.otherDelay
				start := time.Now()
				require.NoError(t, client.Append(t.Context(), r, partition, Record{IsAboveBaseline: test.isAboveBaseline}))
				require.Equal(t, test.expectedTime, time.Since(start))
				require.Equal(t, test.expectedSendCount, environment.sendCounts[lagging])

				time.Sleep(time.Hour)
				client.excessLags.mutex.Lock()
				defer client.excessLags.mutex.Unlock()
				require.Equal(t, 0, len(client.excessLags.startTimes))
			})
		})
	}
}
