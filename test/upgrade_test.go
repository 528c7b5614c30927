package test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/version"
)

func extractFixture(t *testing.T, archivePath string) (directory string) {
	t.Helper()
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, archive))
	return directory
}

// startFixtureCluster starts a cluster on the bucket and the data directories that testdata/write-fixture wrote.
func startFixtureCluster(t *testing.T, archivePath string, isBound bool) (cluster testCluster, directory string) {
	t.Helper()
	directory = extractFixture(t, archivePath)
	var err error
	config := localcluster.Config{
		Executable: getBinaryPath(t), DataDirectory: directory, NodeCount: 3, ConfigFile: filepath.Join(directory, "limits.yaml"),
	}
	config.BasePort, err = clustertest.FindFreeBasePort(config.NodeCount)
	requireNoError(t, err)
	external, stopServer := serveFixtureBucket(t, directory)
	replaceRecordedPorts(t, external, config.BasePort)
	if isBound {
		// The cluster is bound to the URL at which the fixture was written.
		runCommand(t, "admin", "rebind", "--confirm", "--bucket", external.URL, "--bucket-credentials-file", external.CredentialsFile)
		config.ExternalBucket = external
	} else {
		stopServer()
	}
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

func serveFixtureBucket(t *testing.T, directory string) (_ *localcluster.ExternalBucket, stopServer func()) {
	t.Helper()
	credentialsFile := filepath.Join(directory, "credentials")
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	requireNoError(t, err)
	handler, err := objstore.Open(objstore.Config{DataDirectory: filepath.Join(directory, "objstore"), BucketName: "ringlog", KeyPair: keyPair})
	requireNoError(t, err)
	server := httptest.NewServer(handler)
	stopServer = sync.OnceFunc(func() {
		server.Close()
		handler.Close()
	})
	t.Cleanup(stopServer)
	return &localcluster.ExternalBucket{URL: bucket.FormatURL("ringlog", server.URL), CredentialsFile: credentialsFile}, stopServer
}

// replaceRecordedPorts moves the addresses in a fixture's ring and registrations to basePort. Nodes dial those addresses
// until their peers have registered again, and another program may listen there. It replaces only text, so that the
// objects keep the format of their release.
func replaceRecordedPorts(t *testing.T, external *localcluster.ExternalBucket, basePort int) {
	t.Helper()
	const host, ringKey = "127.0.0.1:", "ring/ring.json.gz"
	store, err := bucket.Open(bucket.Config{URL: external.URL, CredentialsFile: external.CredentialsFile})
	requireNoError(t, err)
	original, _, err := store.Get(t.Context(), ringKey, "")
	requireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(original))
	requireNoError(t, err)
	ringText, err := io.ReadAll(reader)
	requireNoError(t, err)
	// testdata/write-fixture assigns consecutive ports in the same order as localcluster.
	addresses := regexp.MustCompile(regexp.QuoteMeta(host)+`\d+`).FindAllString(string(ringText), -1)
	requireEqual(t, 6, len(addresses))
	slices.Sort(addresses)
	var replacements []string
	for index, address := range addresses {
		replacements = append(replacements, address, fmt.Sprint(host, basePort+index))
	}
	var replaced bytes.Buffer
	writer := gzip.NewWriter(&replaced)
	_, err = strings.NewReplacer(replacements...).WriteString(writer, string(ringText))
	requireNoError(t, errors.Join(err, writer.Close()))
	requireNoError(t, store.Put(t.Context(), ringKey, replaced.Bytes()))
	// The ring's version marker has its hash.
	replacer := strings.NewReplacer(append(replacements, fmt.Sprint(xxh3.Hash(original)), fmt.Sprint(xxh3.Hash(replaced.Bytes())))...)
	for _, key := range append(listKeys(t, store, "ring/nodes/"), listKeys(t, store, "versions/ring/")...) {
		data, _, err := store.Get(t.Context(), key, "")
		requireNoError(t, err)
		requireNoError(t, store.Put(t.Context(), key, []byte(replacer.Replace(string(data)))))
	}
}

func TestDataOfTheFirstReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	requireFixtureOpensWhole(t, "testdata/version1.zip", false, 0)
}

func TestDataOfTheSecondReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	requireFixtureOpensWhole(t, "testdata/version2.zip", true, 0)
}

func TestDataOfTheThirdReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	requireFixtureOpensWhole(t, "testdata/version3.zip", true, 0, "checked", "deferred", "joined", "paged", "varied")
}

// requireMigratedBucket checks the results of the migration at the start, which finalizes no upgrade.
func requireMigratedBucket(t *testing.T, cluster testCluster) {
	requireEqual(t, version.Supported.Min, cluster.getRing(t).ClusterVersion)
	store := cluster.openBucket(t)
	for _, key := range append(listKeys(t, store, "manifests/"), listKeys(t, store, "ledgers/")...) {
		_, _, err := store.Get(t.Context(), document.MarkerPrefix+key, "")
		requireNoError(t, err)
	}
}

// requireFixtureOpensWhole reads a fixture as the release left it, after a resend and a flush, and after the upgrade and a compaction.
// pushTenants lists its tenants of testdata/write-pushes, and otherEntryCount counts the entries that only later releases add.
func requireFixtureOpensWhole(t *testing.T, archivePath string, isBound bool, otherEntryCount int64, pushTenants ...string) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	cluster, directory := startFixtureCluster(t, archivePath, isBound)
	requireMigratedBucket(t, cluster)
	tenants := readFixtureTenants(t, directory)
	requireEqual(t, pushTenants, slices.Sorted(maps.Keys(tenants)))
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
		for id, tenant := range tenants {
			tenant.requireContent(cluster.getClient(t, nodeIndex, id))
		}
		getTokenClient("revoked").get("labels").requireStatus(http.StatusUnauthorized)
		getTokenClient("write").get("labels").requireStatus(http.StatusForbidden)
		cluster.runAdmin(t, "tenant", "get", "acme").requireExit(0, "123456", "50y")
		cluster.runAdmin(t, "verify").requireExit(0)
	}

	waitUntil(t, "the deferred sections are published", func() bool {
		return cluster.getClient(t, 0, "deferred").get("labels", timeRange...).statusCode != http.StatusServiceUnavailable
	})
	requireContent(0)
	entryCount := 81 + otherEntryCount
	for id, tenant := range tenants {
		tenant.resendPushes(cluster.getClient(t, 2, id))
		entryCount += int64(len(tenant.entries))
	}
	getTokenClient("write").push(newStream(labels{"app": "new"}, baseTime, "after the upgrade"))
	cluster.flush(t)
	requireContent(1)
	cluster.runAdmin(t, "finalize-upgrade").requireExit(0, "Raised the cluster version")
	cluster.compact(t, 0)
	requireContent(2)
	report := cluster.verifyBucket(t)
	requireEqual(t, []int64{entryCount, entryCount, 0}, []int64{report.DistinctEntries, report.StoredEntries, report.UnreferencedCount})
}
