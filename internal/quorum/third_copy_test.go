package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// healthEnvironment is a delayEnvironment in which only unhealthyNode is unhealthy.
type healthEnvironment struct {
	delayEnvironment
	unhealthyNode model.NodeID
}

func (e *healthEnvironment) IsHealthy(peer model.Peer) bool { return peer.ID != e.unhealthyNode }

func TestThirdCopyIsSentOnlyIfAReplicaFailsOrIsLate(t *testing.T) {
	r := ringtest.NewRing(t, ringtest.NewNodes(3))
	_, shard := r.GetWriteShard("acme")
	replicas := shard[0].Replicas
	for name, test := range map[string]struct {
		writerRank         int
		firstDelay         time.Duration
		isFirstUnhealthy   bool
		expectedSendCounts [model.ReplicaCount]int
		expectedTime       time.Duration
	}{
		"in the first zone":  {writerRank: 0, expectedSendCounts: [...]int{1, 1, 0}},
		"in the second zone": {writerRank: 1, expectedSendCounts: [...]int{1, 1, 0}},
		"in the third zone":  {writerRank: 2, expectedSendCounts: [...]int{1, 0, 1}},
		"failure":            {firstDelay: -1, expectedSendCounts: [...]int{1, 1, 1}},
		"timeout":            {firstDelay: time.Hour, expectedSendCounts: [...]int{1, 1, 1}, expectedTime: thirdCopyDelay},
		"unhealthy replica":  {firstDelay: time.Hour, isFirstUnhealthy: true, expectedSendCounts: [...]int{1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				environment := &healthEnvironment{delayEnvironment: delayEnvironment{
					delays: map[model.NodeID]time.Duration{replicas[0]: test.firstDelay}, sendCounts: map[model.NodeID]int{},
				}}
				if test.isFirstUnhealthy {
					environment.unhealthyNode = replicas[0]
				}
				client := NewClientWithEnvironment(environment, ring.NewStaticProvider(r), model.Incarnation{1})
				writer, _ := r.GetNode(replicas[test.writerRank])
				client.OmitsThirdCopy, client.Zone = true, writer.Zone
				start := time.Now()
				require.NoError(t, client.Append(t.Context(), r, shard[0], Record{}))
				require.Equal(t, test.expectedTime, time.Since(start))
				for rank, node := range replicas {
					require.Equal(t, test.expectedSendCounts[rank], environment.sendCounts[node])
				}
			})
		})
	}
}
