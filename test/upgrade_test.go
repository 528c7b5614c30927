package test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// startFixtureCluster starts a cluster on the bucket and the data directories that testdata/write-fixture wrote.
func startFixtureCluster(t *testing.T, archivePath string, isBound bool) (cluster testCluster, directory string) {
	t.Helper()
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, archive))
	config := localcluster.Config{
		Executable: getBinaryPath(t), DataDirectory: directory, NodeCount: 3, ConfigFile: filepath.Join(directory, "limits.yaml"),
	}
	if isBound {
		config.ExternalBucket = rebindFixtureBucket(t, directory)
	}
	config.BasePort, err = clustertest.FindFreeBasePort(config.NodeCount)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster.Cluster, err = localcluster.Start(ctx, config)
	requireNoError(t, err)
	t.Cleanup(func() {
		clustertest.ReportLogsOnFailure(t, cluster.Cluster)
		requireNoError(t, cluster.Stop())
	})
	return cluster, directory
}

// rebindFixtureBucket serves the bucket in directory. Its cluster is bound to the URL at which the fixture was written.
func rebindFixtureBucket(t *testing.T, directory string) *localcluster.ExternalBucket {
	t.Helper()
	credentialsFile := filepath.Join(directory, "credentials")
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	requireNoError(t, err)
	handler, err := objstore.Open(objstore.Config{DataDirectory: filepath.Join(directory, "objstore"), BucketName: "ringlog", KeyPair: keyPair})
	requireNoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(func() {
		server.Close()
		handler.Close()
	})
	external := &localcluster.ExternalBucket{URL: bucket.FormatURL("ringlog", server.URL), CredentialsFile: credentialsFile}
	runCommand(t, "admin", "rebind", "--former-bucket=none", "--bucket", external.URL, "--bucket-credentials-file", credentialsFile)
	return external
}

func TestDataOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	requireFixtureOpensWhole(t, "testdata/version1.zip", false)
}

func TestDataOfTheSecondReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	requireFixtureOpensWhole(t, "testdata/version2.zip", true)
}

func requireFixtureOpensWhole(t *testing.T, archivePath string, isBound bool) {
	cluster, directory := startFixtureCluster(t, archivePath, isBound)
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	timeRange := []string{"start=" + formatTime(start), "end=" + formatTime(start.Add(time.Minute))}
	getTokenClient := func(name string) apiClient {
		data, err := os.ReadFile(filepath.Join(directory, name+"-token.json"))
		requireNoError(t, err)
		var token struct{ Credential string }
		requireNoError(t, json.Unmarshal(data, &token))
		return cluster.getClient(t, 1, "acme").withHeader("Authorization", "Bearer "+token.Credential)
	}
	requireContent := func(nodeIndex int) {
		t.Helper()
		for _, client := range []apiClient{getTokenClient("read"), cluster.getClient(t, nodeIndex, "Team.B")} {
			for stageIndex, stage := range []string{"compacted", "published", "flushed", "unflushed"} {
				var expected []string
				for number := range 10 {
					expected = append(expected, fmt.Sprintf("%d %s %d trace-%[3]d", start.Unix()+int64(10*stageIndex+number), stage, number))
				}
				query := fmt.Sprintf(`{app="fixture",stage=%q} | line_format "{{unixEpoch __timestamp__}} {{__line__}} {{.trace_id}}" | drop trace_id`, stage)
				requireEqual(t, expected, client.queryLines(query, timeRange...))
			}
		}
		getTokenClient("revoked").get("labels").requireStatus(http.StatusUnauthorized)
		getTokenClient("write").get("labels").requireStatus(http.StatusForbidden)
		cluster.runAdmin(t, "tenant", "get", "acme").requireExit(0, "123456", "50y")
		cluster.runAdmin(t, "verify").requireExit(0)
	}

	requireContent(0)
	getTokenClient("write").push(newStream(labels{"app": "new"}, baseTime, "after the upgrade"))
	cluster.flush(t)
	requireContent(1)
	cluster.compact(t, 0)
	requireContent(2)
	report := cluster.verifyBucket(t)
	requireEqual(t, []int64{81, 81, 0}, []int64{report.DistinctEntries, report.StoredEntries, report.UnreferencedCount})
}
