package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
)

// The tie exceeds a push, so the filter moves lines into another part.
func TestFilteredImportOfALargeTieAfterAnExpiryStoresNoLineAgain(t *testing.T) {
	t.Parallel()
	const lineCount, offset = 120, -10 * 24 * time.Hour
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	f := importFixture{t, cluster.Nodes[0].HTTPURL}
	cluster.getClient(t, 0, "expired").push(newStream(labels{"app": "a"}, baseTime.Add(offset), "expired"))
	cluster.runAdmin(t, "tenant", "set", "expired", "retention=7d", "--confirm").requireExit(0)
	cluster.compact(t, 0)
	requireEqual(t, int64(0), cluster.verifyBucket(t).StoredEntries)
	cluster.runAdmin(t, "tenant", "set", "expired", "retention=30d").requireExit(0)
	cluster.runAdmin(t, "tenant", "reset-cutoff", "expired", "--confirm").requireExit(0)

	var batch client.Batch
	batch.StartStream([]byte(`{app="a"}`))
	for index := range lineCount {
		batch.AddEntry(baseTime.Add(offset).UnixNano(), fmt.Append(nil, []string{"paid", "declined"}[2*index/lineCount], index, strings.Repeat("x", 10_000)))
	}
	requireNoError(t, f.newClient("source").Push(t.Context(), batch.Encode(), ""))
	exportTie := func(tenant, filter string) string {
		return f.exportRange(tenant, `{app="a"}`+filter, int64(offset), int64(offset)+importedDuration)
	}
	importTwice := func(target string) error {
		f.requireImport(target, exportTie("source", ""))
		_, importErr := f.importRows(target, exportTie("source", ` |= "declined"`))
		if count := strings.Count(exportTie(target, ""), `"line":`); count != lineCount {
			return fmt.Errorf("the tenant has %d lines, expected %d; the import has the error %w", count, lineCount, importErr)
		}
		requireNoError(t, importErr)
		return nil
	}
	requireNoError(t, importTwice("unexpired"))
	requireNoError(t, importTwice("expired"))

	// An equal line of another source is another event.
	cluster.getClient(t, 0, "other").push(newStream(labels{"app": "a"}, baseTime.Add(offset), fmt.Sprint("paid", 0, strings.Repeat("x", 10_000))))
	if _, err := f.importRows("expired", exportTie("other", "")); err == nil || !strings.Contains(err.Error(), "stored more often") {
		t.Errorf("the import has the error %v; expected a report of the equal line", err)
	}
	requireEqual(t, lineCount+1, strings.Count(exportTie("expired", ""), `"line":`))
}
