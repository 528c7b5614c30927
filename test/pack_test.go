package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/usage"
)

// waitForPacking flushes the cluster, and returns when packs are its only unpublished objects.
func (c testCluster) waitForPacking(t *testing.T) {
	t.Helper()
	c.runAdminUntilSuccess(t, "flush")
	store := catalog.NewStore(catalog.Config{Bucket: c.openBucket(t)})
	waitUntil(t, "packs have replaced all flushes", func() bool {
		counts := map[bool]int{}
		requireNoError(t, store.VisitLevel0(t.Context(), func(_, unpublished []catalog.Level0Info) error {
			for _, info := range unpublished {
				counts[info.ID.IsPack()]++
			}
			return nil
		}))
		return counts[true] > 0 && counts[false] == 0
	})
}

func TestPackedLinesAreTailedMeasuredErasedAndBackedUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{
		NodeCount: 3, ServeArguments: []string{"--publish-interval=200ms", "--pack-interval=1h", "--deletion-delay=100ms"},
	})
	client := cluster.getClient(t, 0, "acme")
	var lines []string
	pushAndPack := func(text string) []string {
		batch := numberLines(fmt.Sprint(text, len(lines), " "), 5)
		for range 2 { // The resend is in another pack.
			client.push(newStream(tailedLabels, baseTime.Add(time.Duration(len(lines))*time.Second), batch...))
			cluster.waitForPacking(t)
		}
		lines = append(lines, batch...)
		return batch
	}
	requireLines := func() {
		t.Helper()
		requireEqual(t, lines, client.queryLines(tailedQuery, "direction=forward"))
	}
	backlog := pushAndPack("old")
	tail := cluster.getClient(t, 1, "acme").openTail(tailedQuery)
	tail.requireLines(backlog...)
	tail.requireLines(pushAndPack("confidential")...)
	requireLines()
	requireEqual(t, int64(len(lines)), cluster.verifyBucket(t).DistinctEntries)

	var own struct{ Days []usage.Row }
	requireNoError(t, json.Unmarshal(client.get("usage").requireStatus(http.StatusOK).body, &own))
	sums, _ := sumUsage(own.Days)
	requireEqual(t, int64(len(strings.Join(lines, ""))), sums["acme"].IngestedBytes)

	cluster.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1s").requireExit(0)
	client.requestDeletion(tailedQuery + ` |= "confid"`)
	cluster.waitUntilProcessed(t, "acme")
	requireEqual(t, nil, cluster.findStoredText(t, "confidential"))
	lines = slices.Clone(backlog)

	tail.requireLines(pushAndPack("new")...)
	cluster.runAdmin(t, "backup", "--to", cluster.getPrefix("backups").URL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	report := cluster.verifyBucket(t)
	requireEqual(t, [2]int64{0, int64(len(lines))}, [2]int64{report.Level0ObjectCount, report.DistinctEntries})
	requireLines()
	tail.requireNoRepeats()
}
