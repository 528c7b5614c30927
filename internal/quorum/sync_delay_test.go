package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
)

// delayingEnvironment acknowledges each append after the latency of its node.
type delayingEnvironment struct {
	systemEnvironment
	latencies map[model.NodeID]time.Duration
	lazyCount int
}

func (e *delayingEnvironment) Send(peer model.Peer, _ transport.Method, _ time.Duration, done func([]byte, error), parts ...[]byte) {
	syncDelay := time.Duration(parts[0][syncDelayOffset]) * time.Millisecond
	if syncDelay > 0 {
		e.lazyCount++
	}
	response := appendResponse{Vote: replica.Vote{IsReady: true, Generation: 1}}
	time.AfterFunc(e.latencies[peer.ID]+syncDelay, func() { done(response.encode(), nil) })
}

func TestLazyReplicaIsTheSlowestOne(t *testing.T) {
	const fastLatency, recordCount = time.Millisecond, 10 * lazyRankPeriod
	r := ringtest.NewRing(t, ringtest.NewNodes(model.ReplicaCount))
	partition := r.Partitions[0]
	for slowLatency, maxLateCount := range map[time.Duration]int{time.Hour: 1, lazySyncDelay / 2: lazyRankPeriod - 1} {
		synctest.Test(t, func(t *testing.T) {
			environment := &delayingEnvironment{latencies: map[model.NodeID]time.Duration{}}
			client := NewClientWithEnvironment(environment, ring.NewStaticProvider(r), model.NewIncarnation())
			for _, slowNode := range partition.Replicas {
				for _, id := range partition.Replicas {
					environment.latencies[id] = fastLatency
				}
				environment.latencies[slowNode] = slowLatency
				environment.lazyCount = 0
				lateCount := 0
				for range recordCount {
					start := time.Now()
					if err := client.Append(t.Context(), r, partition, Record{}); err != nil || time.Since(start) > fastLatency+lazySyncDelay {
						t.Fatalf("an append took %s, with error %v", time.Since(start), err)
					}
					if time.Since(start) > fastLatency {
						lateCount++
					}
				}
				if lateCount > maxLateCount || environment.lazyCount < recordCount*9/10 {
					t.Errorf("with a latency of %s on %s, %d of %d records were late and %d had a lazy replica",
						slowLatency, slowNode, lateCount, recordCount, environment.lazyCount)
				}
			}
		})
	}
}
