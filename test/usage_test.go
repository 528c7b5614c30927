package test

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/localcluster"
	"ringlog/internal/parallel"
	"ringlog/internal/usage"
)

var usageTenantCount = flag.Int("usage-tenants", 300, "number of tenants in TestUsageMatchesWhatWasSentThroughACrash")

// pushWithFailover sends body to one node after another, starting at firstNode, until one acknowledges it.
func (c testCluster) pushWithFailover(t *testing.T, firstNode int, tenant string, body []byte) error {
	deadline := time.Now().Add(startTimeout)
	for node := firstNode; time.Now().Before(deadline); node++ {
		client := c.getClient(t, node%len(c.Nodes), tenant).withHeader("Content-Type", "application/json")
		if received, err := client.trySend(http.MethodPost, pushPath, body); err == nil && received.statusCode == http.StatusNoContent {
			return nil
		}
	}
	return fmt.Errorf("no node acknowledged a push of tenant %s", tenant)
}

// readUsage sums each tenant's ingested and scanned bytes over all days, since a test may run at midnight.
func (c testCluster) readUsage(t *testing.T, arguments ...string) (ingested, scanned map[string]int64, storedBytes int64) {
	t.Helper()
	startTime := time.Now()
	rows := decodeOutput[[]usage.Row](c.runAdmin(t, append([]string{"usage", "--json", "--from=2000-01-01"}, arguments...)...))
	t.Logf("read %d rows of usage in %s", len(rows), time.Since(startTime))
	ingested = map[string]int64{}
	scanned = map[string]int64{}
	for _, row := range rows {
		ingested[row.Tenant] += row.IngestedBytes
		if row.ScannedBytes > 0 {
			scanned[row.Tenant] += row.ScannedBytes
		}
		if row.Day == rows[len(rows)-1].Day {
			storedBytes += row.StoredBytes
		}
	}
	return ingested, scanned, storedBytes
}

func TestUsageMatchesWhatWasSentThroughACrash(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	getTenant := func(index int) string { return fmt.Sprint("tenant-", index) }
	getLines := func(index, batch int) []string { return numberLines(fmt.Sprintf("batch %d line ", batch), 1+index%17) }
	const clientCount = 32
	sendBatch := func(batch, crashIndex int) {
		requireNoError(t, parallel.Runner{}.RunTasks(*usageTenantCount, clientCount, func(index int) error {
			if index == crashIndex {
				cluster.Nodes[1].Kill()
			}
			return cluster.pushWithFailover(t, index, getTenant(index), encodeJSONPush(newStream(labels{"app": "a"}, baseTime, getLines(index, batch)...)))
		}))
	}
	expected := map[string]int64{}
	for index := range *usageTenantCount {
		expected[getTenant(index)] = int64(len(strings.Join(append(getLines(index, 0), getLines(index, 1)...), "")))
	}
	requireIngested := func() (storedBytes int64) {
		t.Helper()
		ingested, _, storedBytes := cluster.readUsage(t)
		requireEqual(t, expected, ingested)
		return storedBytes
	}

	sendBatch(0, -1)
	cluster.flush(t)
	sendBatch(1, *usageTenantCount/2)
	sendBatch(0, -1) // These copies are in other level-0 objects.
	requireIngested()
	restartProcesses(t, cluster.Nodes[1])
	cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(0)
	sendBatch(1, -1) // These are copies of published entries.
	requireIngested()
	cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(0)
	requireEqual(t, cluster.verifyBucket(t).StoredBytes, requireIngested())

	cluster.runAdmin(t, "tenant", "set", getTenant(0), "retention=1m", "--confirm").requireExit(0)
	cluster.runAdmin(t, "tenant", "delete", getTenant(1), "--confirm").requireExit(0)
	cluster.runAdmin(t, "compact", "--deletion-delay=0s").requireExit(0)
	for index := range 2 {
		waitUntil(t, "the tenant stores nothing", func() bool {
			_, _, storedBytes := cluster.readUsage(t, "--tenant", getTenant(index))
			return storedBytes == 0
		})
	}
	requireIngested()
}

func TestScannedBytesSurviveAStop(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const line = "0123456789"
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, line))
	for node := range cluster.Nodes {
		requireEqual(t, []string{line}, cluster.getClient(t, node, "acme").queryLines(`{app="a"}`))
	}
	cluster.Nodes[2].Stop()
	for range 2 {
		_, scanned, _ := cluster.readUsage(t)
		requireEqual(t, map[string]int64{"acme": 3 * int64(len(line))}, scanned)
	}
	cluster.runAdmin(t, "usage", "--from=2000-01-01", "--csv").requireExit(0, "day,tenant,ingested_bytes,", ",acme,10,")
	cluster.runAdmin(t, "usage", "--from=2000-01-01", "--no-sample").requireExit(0, "INGESTED", "10 B")
	cluster.runAdmin(t, "usage", "--from=yesterday").requireExit(1, "--from", "YYYY-MM-DD")
}

func TestOverridesOfManyTenantsApplyAtOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	getOverrides := func(tenant string) map[string]string {
		return decodeOutput[admin.Tenant](cluster.runAdmin(t, "tenant", "get", tenant, "--json", "--url", cluster.Nodes[1].HTTPURL)).Overrides.FormatValues()
	}
	var content strings.Builder
	content.WriteString("tenants:\n  007: {retention: 1d}\n")
	for index := range 30_000 {
		fmt.Fprintf(&content, "  tenant-%d: {baseline_bytes_per_second: %d}\n", index, 1000+index)
	}
	path := writeTemporaryFile(t, "overrides.yaml", content.String())
	cluster.runAdmin(t, "tenant", "apply", path).requireExit(1, `of tenant "007" from 30d to 1d`, "--confirm")
	requireEqual(t, nil, getOverrides("tenant-29999"))
	startTime := time.Now()
	cluster.runAdmin(t, "tenant", "apply", path, "--confirm").requireExit(0, "30001 tenants")
	t.Logf("applied the overrides in %s", time.Since(startTime))
	requireEqual(t, map[string]string{"baseline_bytes_per_second": "30999"}, getOverrides("tenant-29999"))

	cluster.getClient(t, 0, "007").push(newStream(labels{"app": "a"}, baseTime, "line"))
	suggestions := cluster.runAdmin(t, "tenant", "suggest-baselines", "--min=5kB").requireExit(0).stdout
	cluster.runAdmin(t, "tenant", "apply", writeTemporaryFile(t, "baselines.yaml", suggestions)).requireExit(0)
	requireEqual(t, map[string]string{"baseline_bytes_per_second": "5000", "retention": "1d"}, getOverrides("007"))
	path = writeTemporaryFile(t, "streams.yaml", `tenants: {acme: {retention_stream: [{selector: '{app="a"}', period: 2d}]}}`)
	cluster.runAdmin(t, "tenant", "apply", path).requireExit(1, `retention_stream of tenant "acme"`, "--confirm")
}
