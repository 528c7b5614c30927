package test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
)

func (c testCluster) openBucket(t *testing.T) bucket.Bucket {
	t.Helper()
	store, err := bucket.Open(bucket.Config{URL: c.BucketURL, CredentialsFile: c.CredentialsFile})
	requireNoError(t, err)
	return store
}

func listKeys(t *testing.T, store bucket.Bucket, prefix string) (keys []string) {
	t.Helper()
	requireNoError(t, store.List(t.Context(), prefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	}))
	return keys
}

// getMetric returns the value of a metric without labels.
func (c testCluster) getMetric(t *testing.T, nodeIndex int, name string) float64 {
	t.Helper()
	_, rest, _ := strings.Cut(string(c.getClient(t, nodeIndex, "").send(http.MethodGet, "/metrics", nil).body), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	requireNoError(t, err)
	return value
}

func TestThirtyDaysCompactAndExpire(t *testing.T) {
	t.Parallel()
	const dayCount, roundCount, day = 30, 4, 24 * time.Hour
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store, client := cluster.openBucket(t), cluster.getClient(t, 1, "acme")
	getLine := func(age, round int) string { return fmt.Sprintf("age %d round %d", age, round) }
	// Each round adds to every day. The first is pushed twice.
	for _, round := range []int{0, 1, 2, 3, 0} {
		var streams []stream
		for age := range dayCount {
			timestamp := baseTime.Add(-time.Duration(age)*day - time.Hour + time.Duration(round))
			streams = append(streams, newStream(labels{"app": "old"}, timestamp, getLine(age, round)))
		}
		client.push(streams...)
		cluster.flush(t)
		if round == 1 {
			cluster.compact(t, 2)
		}
	}
	requireDays := func(count int) {
		t.Helper()
		cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(0)
		var expected []string
		for age := count - 1; age >= 0; age-- {
			for round := range roundCount {
				expected = append(expected, getLine(age, round))
			}
		}
		requireEqual(t, expected, client.queryLines(`{app="old"}`, "since=30d"))
		report, entryCount := cluster.verifyBucket(t), int64(len(expected))
		requireEqual(t, []int64{entryCount, entryCount, int64(count), 0},
			[]int64{report.DistinctEntries, report.StoredEntries, report.ObjectCount, report.UnreferencedCount})
		requireEqual(t, count, len(listKeys(t, store, "tenants/"))+len(listKeys(t, store, "level0/")))
	}
	requireDays(dayCount)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=10d", "--confirm").requireExit(0)
	requireDays(10)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=1h", "--confirm").requireExit(0)
	requireDays(0)
}

// pushToOneObject pushes lines, flushes them, and returns the key of the only object that holds them. That is a compacted
// object if prefix is tenants/. A slow disk makes a node hedge the push, which puts copies into the level-0 objects of
// further partitions. Those are deleted and abandoned.
func (c testCluster) pushToOneObject(t *testing.T, client apiClient, prefix string, lines ...string) string {
	t.Helper()
	store := c.openBucket(t)
	previousKeys := listKeys(t, store, prefix)
	client.push(newStream(labels{"app": "a"}, baseTime, lines...))
	c.flush(t)
	c.flush(t) // A copy may have been synced during the first flush.
	if prefix == "tenants/" {
		c.compact(t, 0)
	}
	keys := slices.DeleteFunc(listKeys(t, store, prefix), func(key string) bool { return slices.Contains(previousKeys, key) })
	for ; prefix == "level0/" && len(keys) > 1; keys = keys[1:] {
		requireNoError(t, store.Delete(t.Context(), keys[0]))
		c.runAdmin(t, "abandon-object", keys[0], "--confirm").requireExit(0)
	}
	requireEqual(t, 1, len(keys))
	return keys[0]
}

// runWithEachDamage damages the only object of a new tenant, which holds lines, in each way, and calls repair.
func runWithEachDamage(t *testing.T, lines []string, repair func(cluster testCluster, client apiClient, key string, original []byte)) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store := cluster.openBucket(t)
	for _, prefix := range []string{"tenants/", "level0/"} {
		for _, damage := range []string{"missing", "corrupt", "truncated"} {
			// Each case has its own tenant, whose objects no node has in memory.
			client := cluster.getClient(t, 1, damage+"-"+strings.Trim(prefix, "/"))
			key := cluster.pushToOneObject(t, client, prefix, lines...)
			original, _, err := store.Get(t.Context(), key, "")
			requireNoError(t, err)
			cluster.runAdmin(t, "abandon-object", key, "--confirm").requireExit(1, "is intact")
			switch damaged := slices.Clone(original); damage {
			case "missing":
				err = store.Delete(t.Context(), key)
			case "corrupt":
				headerBytes := uint32(0)
				if prefix == "level0/" {
					headerBytes = 8 + binary.LittleEndian.Uint32(damaged[4:])
				}
				damaged[headerBytes+20] ^= 1
				err = store.Put(t.Context(), key, damaged)
			case "truncated":
				err = store.Put(t.Context(), key, damaged[:len(damaged)/4])
			}
			requireNoError(t, err)
			cluster.clearDiskCaches(t)
			client.get("query_range", `query={app="a"}`).requireStatus(http.StatusInternalServerError, key)
			cluster.runAdmin(t, "verify").requireExit(1, key)

			repair(cluster, client, key, original)
			cluster.runAdmin(t, append([]string{"verify"}, cluster.getBucketArguments()...)...).requireExit(0)
		}
	}
}

func TestDamagedObjectIsNamedByQueriesAndVerification(t *testing.T) {
	lines := numberLines("line ", 1000)
	runWithEachDamage(t, lines, func(cluster testCluster, client apiClient, key string, original []byte) {
		requireNoError(t, cluster.openBucket(t).Put(t.Context(), key, original))
		requireEqual(t, lines, client.queryLines(`{app="a"}`))
	})
}

func TestAbandonedObjectFailsNoQuery(t *testing.T) {
	runWithEachDamage(t, numberLines("line ", 1000), func(cluster testCluster, client apiClient, key string, _ []byte) {
		client.push(newStream(labels{"app": "a"}, baseTime, "other"))
		// The key of a level-0 object that may be written later, and a key that is no object's.
		for _, other := range []string{strings.TrimSuffix(key, ".data") + "0", "manifests/acme"} {
			cluster.runAdmin(t, "abandon-object", other, "--confirm").requireExit(1, "not the key of a live data object")
		}
		cluster.runAdmin(t, "abandon-object", key).requireExit(1, "Nothing was changed")
		client.get("query_range", `query={app="a"}`).requireStatus(http.StatusInternalServerError, key)

		cluster.runAdmin(t, "abandon-object", key, "--confirm").requireExit(0)
		requireEqual(t, []string{"other"}, client.queryLines(`{app="a"}`))
		cluster.flush(t)
		cluster.compact(t, 0)
		requireEqual(t, []string{"other"}, client.queryLines(`{app="a"}`))
		cluster.runAdmin(t, "verify").requireExit(0)
	})
}

func TestVerificationDuringCompactionFindsNoProblem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ObjstoreLatency: 3 * time.Millisecond})
	newSequenceLoad(cluster).pushDuring(t, []int{0, 1, 2}, func() {
		var compactions sync.WaitGroup
		defer compactions.Wait()
		isDone := make(chan struct{})
		compactions.Go(func() {
			defer close(isDone)
			for range 6 {
				cluster.flush(t)
				cluster.compact(t, 1)
			}
		})
		for {
			requireEqual(t, nil, cluster.verifyBucket(t).Problems)
			select {
			case <-isDone:
				return
			default:
			}
		}
	})
}

// readRecordsOfFirstNode queries until node 0 has read a damaged record, which is how it finds the damage. Queries prefer the
// holder of the lowest rank, so node 1 is paused meanwhile.
func (l sequenceLoad) readRecordsOfFirstNode(t *testing.T) {
	t.Helper()
	requireNoError(t, l.cluster.Nodes[1].Signal(syscall.SIGSTOP))
	defer func() { requireNoError(t, l.cluster.Nodes[1].Signal(syscall.SIGCONT)) }()
	queryCount := 0
	waitUntil(t, "node 0 has read a damaged record", func() bool {
		if strings.Contains(l.cluster.Nodes[0].ReadLogTail(1000), "cannot read a record") {
			return true
		}
		// The query fails if it needs a damaged record.
		l.cluster.getClient(t, 0, l.writers[queryCount%len(l.writers)].tenant).get("query_range", `query={app="sequence"}`, "limit=50000")
		queryCount++
		return false
	})
}

func TestCorruptWALIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for name, isIndexed := range map[string]bool{"sealed segment": true, "last segment": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A flush would drop the damaged records before they are repaired.
			cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--flush-interval=10m"}})
			load := newSequenceLoad(cluster)
			// Every line is on exactly two nodes.
			cluster.Nodes[2].Kill()
			load.pushDuring(t, []int{0, 1}, func() {})
			if cluster.Nodes[0].Kill(); isIndexed {
				// A start seals the last segment and writes its index. Without node 2, the partitions would be replaced and flushed.
				restartProcesses(t, cluster.Nodes[0], cluster.Nodes[2])
				cluster.Nodes[2].Kill()
				cluster.Nodes[0].Kill()
			}
			segments, err := filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "wal", "*.segment"))
			requireNoError(t, err)
			segment, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
			requireNoError(t, err)
			_, err = segment.WriteAt(make([]byte, 2000), 1000)
			requireNoError(t, err)
			requireNoError(t, segment.Close())

			restartProcesses(t, cluster.Nodes[0], cluster.Nodes[2])
			load.requireExactResults(t, 0)
			// Node 0 must replace the damaged records that it lists. Those that it has dropped are on node 1 alone, and
			// whichever node copies them first restores the two copies.
			hasCopied := func(nodeIndex int) bool {
				return cluster.getMetric(t, nodeIndex, "ringlog_ingester_repaired_records_total") > 0
			}
			if isIndexed {
				load.readRecordsOfFirstNode(t)
			}
			waitUntil(t, "the records are copied", func() bool {
				load.requireExactResults(t, 0)
				return hasCopied(0) || !isIndexed && hasCopied(2)
			})
			if !isIndexed {
				// Nothing is flushed yet, so only a copy of every dropped record can replace node 1.
				cluster.Nodes[1].Kill()
				load.requireExactResults(t, 0, 2)
			}
			cluster.runAdmin(t, "flush").requireExit(0)
			cluster.Nodes[1].Kill()
			load.requireExactResults(t, 0, 2)
		})
	}
}
