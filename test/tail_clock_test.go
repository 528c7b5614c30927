package test

import (
	"context"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/ring"
)

func TestTailResumesAfterTheTimeIsCorrectedBackward(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	for name, isStopped := range map[string]bool{"running": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The clocks of two nodes are an hour ahead, so the bucket's clock decides the time.
			cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--wall-clock-error=1h"}})
			keyPair, err := bucket.ReadKeyPair(cluster.CredentialsFile)
			requireNoError(t, err)
			setBucketOffset := func(offset time.Duration) {
				requireNoError(t, objstore.SetFaults(t.Context(), cluster.Objstore.HTTPURL, keyPair, objstore.Faults{ClockOffset: offset}))
			}
			// A running node would keep its earlier reading of the bucket's clock, and could have the right time for a while.
			stopTogether(cluster.Nodes...)
			setBucketOffset(time.Hour)
			cluster.Nodes[2].Argv = append(cluster.Nodes[2].Argv, "--wall-clock-error=0s")
			restartProcesses(t, cluster.Nodes...)
			store := cluster.openBucket(t)
			waitUntil(t, "the lease has the wrong time", func() bool {
				lease, err := ring.ReadLease(t.Context(), store)
				return err == nil && time.Until(time.UnixMicro(lease.Time)) > time.Minute
			})
			requireLineAfterCorrection(t, cluster, func() {
				if isStopped {
					for _, node := range cluster.Nodes {
						node.Kill()
					}
				}
				if setBucketOffset(0); isStopped {
					restartProcesses(t, cluster.Nodes...)
				}
				waitUntil(t, "the time is corrected", func() bool { return cluster.getMetric(t, 1, "ringlog_clock_offset_seconds") > 60 })
			})
		})
	}
}

// requireLineAfterCorrection follows node 0, and requires a line that node 1 receives after correctTime.
func requireLineAfterCorrection(t *testing.T, cluster testCluster, correctTime func()) {
	writer := cluster.getClient(t, 1, "default")
	writer.push(newStream(tailedLabels, baseTime, "old time"))
	reader, err := client.New(client.Config{URL: cluster.Nodes[0].HTTPURL, Retry: client.RetryPolicy{Timeout: startTimeout}})
	requireNoError(t, err)
	pushAfterCorrection := sync.OnceFunc(func() {
		correctTime()
		writer.push(newStream(tailedLabels, baseTime.Add(-time.Hour), "new time"))
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*startTimeout)
	defer cancel()
	var actual []string
	err = reader.Tail(ctx, client.TailRequest{Expression: tailedQuery, Start: baseTime.UnixNano(), Limit: 1}, func(message client.TailMessage) error {
		for _, entry := range message.Entries {
			actual = append(actual, entry.Line)
		}
		if pushAfterCorrection(); len(actual) > 1 {
			cancel()
		}
		return nil
	})
	requireEqual(t, context.Canceled.Error(), err.Error())
	requireEqual(t, []string{"old time", "new time"}, actual)
}
