package test

import (
	"net/http"
	"testing"

	"ringlog/internal/localcluster"
)

func TestDeletionsSurviveABackupAndCanBeReapplied(t *testing.T) {
	t.Parallel()
	production := startCluster(t, localcluster.Config{NodeCount: 3})
	backups, client := production.getPrefix("backups"), production.getClient(t, 0, "acme")
	runAdmin := func(arguments ...string) adminResult {
		return production.runAdmin(t, append(arguments, "--bucket-credentials-file", production.CredentialsFile)...).requireExit(0)
	}
	client.push(newStream(labels{"app": "shop"}, baseTime, "earlier", secretText, "kept"))
	production.getClient(t, 0, "gone").push(newStream(labels{"app": "shop"}, baseTime, secretText))
	client.requestDeletion(`{app="shop"} |= "earlier"`)
	runAdmin("backup", "--to", backups.URL)
	production.runAdmin(t, "tenant", "set", "acme", "delete_request_cancel_period=1ms").requireExit(0)
	client.requestDeletion(secretLineQuery)
	production.runAdmin(t, "tenant", "delete", "gone", "--confirm", "--wait").requireExit(0)
	restoreBackup := func(name string, arguments ...string) adminResult {
		return runAdmin(append(arguments, "--from", backups.URL, "--backup=1", "--bucket", production.getPrefix(name).URL)...)
	}
	restoreBackup("undone", "restore", "--undo-deletions")
	restoreBackup("default", "restore")
	// The flag also works in a repetition.
	restoreBackup("cluster", "restore", "--undo-deletions")
	restoreBackup("cluster", "restore", "--deletions-from", production.BucketURL)
	runAdmin("backup", "--to", backups.URL)
	restoreBackup("backup", "restore", "--deletions-from", backups.URL)

	for _, name := range []string{"undone", "default", "cluster", "backup"} {
		restored, expected := production.getPrefix(name), []string{"kept"}
		if name == "undone" {
			expected = []string{secretText, "kept"}
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startOnBucket(t, restored)
			client := cluster.getClient(t, 0, "acme")
			waitUntil(t, "the cluster answers", func() bool { return client.get("query_range", `query={app="shop"}`).statusCode == http.StatusOK })
			requireEqual(t, expected, client.queryLines(`{app="shop"}`))
			if name != "undone" {
				cluster.runAdmin(t, "tenant", "status", "gone", "--wait").requireExit(0, "is deleted")
				waitUntil(t, "the restored bucket is erased", func() bool { return cluster.findStoredText(t, secretText) == nil })
			}
		})
	}
}
