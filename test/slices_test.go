package test

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/usage"
)

// A large tenant sends each push twice, through different nodes, while a tail follows it, a label policy restricts a reader,
// and a node is killed.
func TestSlicesKeepEachResentLineOnceThroughACrashAndADeletion(t *testing.T) {
	t.Parallel()
	limits := writeTemporaryFile(t, "limits.yaml", "limits: {baseline_bytes_per_second: 1GiB}")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits, ServeArguments: []string{"--flush-interval=1s"}})
	tenant, manifests := &deletionTenant{name: "large"}, catalog.NewStore(catalog.Config{Bucket: cluster.openBucket(t)})
	tail := cluster.getClient(t, 0, tenant.name).openTail(`{app="shop"} |= "public"`)
	var sentBytes int64
	var previousBody []byte
	pushBatch := func() {
		keptCount := len(tenant.keptLines)
		// The lines outside the checked selector make the tenant large.
		padding := newStream(labels{"job": "padding"}, baseTime, numberLines(fmt.Sprint(keptCount, strings.Repeat("x", 10_000)), 600)...)
		streams := append(tenant.newBatch(20, 10), padding)
		for _, pushed := range streams {
			for _, value := range pushed.Values {
				sentBytes += int64(len(value[1]))
			}
		}
		body := encodeJSONPush(streams...)
		requireNoError(t, cluster.pushUntilAcknowledged(t, 0, tenant.name, body))
		if previousBody != nil {
			requireNoError(t, cluster.pushUntilAcknowledged(t, 2, tenant.name, previousBody))
		}
		previousBody = body
		requireEqual(t, slices.Sorted(slices.Values(tenant.keptLines[keptCount:])), slices.Sorted(slices.Values(tail.readLines(len(tenant.keptLines)-keptCount))))
	}
	countSpareSlices := func() (count int) {
		for _, object := range require.Value(require.Value(manifests.ReadManifest(t.Context(), tenant.name)).ListObjects(t.Context(), model.AllTime)) {
			if object.IsSpare {
				count++
			}
		}
		return count
	}
	pushUntilNewSpareSlice := func() {
		previousCount := countSpareSlices()
		waitUntil(t, "a slice has added a spare object", func() bool {
			pushBatch()
			requireAnswers(cluster.getClient(t, 2, tenant.name), tenant.allLines)
			restricted := cluster.getClient(t, 2, tenant.name).withHeader(labelPolicyHeader, tenant.name+":"+url.PathEscape(`{app="shop"}`))
			shopCount := strconv.Itoa(len(tenant.allLines) * 9 / 10)
			requireEqual(t, shopCount, restricted.queryValue(`sum(count_over_time({service_name=~".+"}[1h]))`, time.Now()))
			return countSpareSlices() > previousCount
		})
	}
	pushUntilNewSpareSlice()
	cluster.Nodes[1].Kill()
	pushBatch()
	restartProcesses(t, cluster.Nodes[1])
	pushUntilNewSpareSlice()
	cluster.flush(t)
	pushBatch() // The tail would send a repeated line first.
	cluster.flush(t)
	requireAnswers(cluster.getClient(t, 1, tenant.name), tenant.allLines)

	client := cluster.getClient(t, 0, tenant.name)
	cluster.runAdmin(t, "tenant", "set", tenant.name, "delete_request_cancel_period=1s").requireExit(0)
	client.requestDeletion(secretLineQuery)
	client.requestDeletion(secretStreamQuery)
	requireAnswers(client, tenant.keptLines)
	cluster.waitUntilProcessed(t, tenant.name)
	requireAnswers(client, tenant.keptLines)
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	requireEqual(t, nil, cluster.verifyBucket(t).Problems)
	usedBytes, _ := sumUsage(decodeOutput[[]usage.Row](cluster.runAdminUntilSuccess(t, "usage", "--json")))
	requireEqual(t, sentBytes, usedBytes[tenant.name].IngestedBytes)
}
