package test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/ring/membership"
	"ringlog/internal/storage/verify"
)

// adminResult is the outcome of one `ringlog admin` command.
type adminResult struct {
	t              *testing.T
	exitCode       int
	stdout, stderr string
}

// runAdmin runs `ringlog admin` through node 0, unless arguments has --url.
func (c testCluster) runAdmin(t *testing.T, arguments ...string) adminResult {
	t.Helper()
	return c.runRinglog(t, append([]string{"admin"}, arguments...)...)
}

// runRinglog is runAdmin for any command.
func (c testCluster) runRinglog(t *testing.T, arguments ...string) adminResult {
	t.Helper()
	command := exec.CommandContext(t.Context(), getBinaryPath(t), arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr, command.Env = &stdout, &stderr, []string{"RINGLOG_URL=" + c.Nodes[0].HTTPURL}
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return adminResult{t, command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// requireExit also requires that the output contains each of substrings.
func (r adminResult) requireExit(expected int, substrings ...string) adminResult {
	r.t.Helper()
	output := r.stdout + r.stderr
	if r.exitCode != expected || slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(output, substring) }) {
		r.t.Fatalf("expected exit status %d and %q in the output, actual %d:\n%s", expected, substrings, r.exitCode, output)
	}
	return r
}

func decodeOutput[Value any](r adminResult) (value Value) {
	r.t.Helper()
	requireNoError(r.t, json.Unmarshal([]byte(r.requireExit(0).stdout), &value))
	return value
}

func (c testCluster) getRing(t *testing.T) membership.ClusterStatus {
	t.Helper()
	return decodeOutput[membership.ClusterStatus](c.runAdmin(t, "ring", "--json"))
}

func (c testCluster) verifyBucket(t *testing.T) verify.Report {
	t.Helper()
	return decodeOutput[verify.Report](c.runAdmin(t, "verify", "--json"))
}

func (c testCluster) getBucketArguments() []string {
	return []string{"--bucket", c.BucketURL, "--bucket-credentials-file", c.CredentialsFile}
}

func TestAdminShowsTheRingAndFlushesWithoutOneNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, numberLines("line ", 10)...))
	cluster.Nodes[2].Kill()
	nodes := cluster.getRing(t).Nodes
	requireEqual(t, []bool{true, true, false}, []bool{nodes[0].Ready, nodes[1].Ready, nodes[2].Reachable})
	if nodes[0].BacklogBytes+nodes[1].BacklogBytes == 0 || nodes[0].MemoryBytes == 0 || nodes[0].CPUCount == 0 {
		t.Fatalf("expected a backlog and a measured load, actual %+v", nodes)
	}
	cluster.runAdmin(t, "ring").requireExit(0, "0 without a quorum", "unreachable", "node-2 (not ready)")

	cluster.runAdmin(t, "flush").requireExit(0, "Flushed 2 nodes", "Skipped node-2")
	requireEqual(t, 10, cluster.verifyBucket(t).DistinctEntries)
	cluster.runAdmin(t, "remove-node", "node-1").requireExit(1, "the cluster needs 3")
	cluster.runAdmin(t, "remove-node", "node-9").requireExit(1, `no node "node-9"`)
}

func TestFlushFailsIfTwoNodesStopAtOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "line"))
	waitUntil(t, "no replica can answer alone", func() bool {
		return !slices.ContainsFunc(cluster.getRing(t).Partitions, func(partition membership.PartitionStatus) bool {
			return partition.InSync != [3]bool{}
		})
	})
	// A node that sees the other's crash can exclude it with the survivor, which may then confirm a flush alone.
	requireNoError(t, cluster.Nodes[1].Signal(syscall.SIGSTOP))
	cluster.Nodes[2].Kill()
	cluster.Nodes[1].Kill()
	cluster.runAdmin(t, "flush").requireExit(1, "no quorum")
}

func TestAdminChangesLimitsWithoutARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 5})
	client, body := cluster.getClient(t, 4, "acme"), encodeJSONPush(newStream(labels{"app": "a"}, baseTime, strings.Repeat("x", 200)))
	cluster.runAdmin(t, "tenant", "set", "acme", "max_line_bytes=100", "baseline_bytes_per_second=1GB").requireExit(0, "1000000000")
	client.sendJSONPush(body).requireStatus(http.StatusBadRequest, "100")
	waitUntil(t, "the shard has grown", func() bool {
		return strings.Contains(cluster.runAdmin(t, "tenant", "get", "acme").stdout, "writes to 5 partitions")
	})
	cluster.runAdmin(t, "tenant", "unset", "acme", "max_line_bytes").requireExit(0, "1000000000")
	client.sendJSONPush(body).requireStatus(http.StatusNoContent)
	cluster.runAdmin(t, "tenant", "list").requireExit(0, "acme", "954 MiB/s")

	cluster.runAdmin(t, "tenant", "set", "acme", "retention=30m").requireExit(1, "from 30d to 30m", "--confirm")
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=90d").requireExit(0, "90d")
	cluster.runAdmin(t, "tenant", "unset", "acme").requireExit(1, "from 90d to 30d")
	cluster.runAdmin(t, "tenant", "unset", "acme", "--confirm").requireExit(0, "4194304")
	cluster.runAdmin(t, "tenant", "set", "acme", "baseline=1").requireExit(1, `unknown key "baseline"`)
	cluster.runAdmin(t, "tenant", "unset", "acme", "baseline").requireExit(1, `unknown key "baseline"`)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=0").requireExit(1, "positive duration")
	cluster.runAdmin(t, "tenant", "get", "a/b").requireExit(1, "tenant")
	requireEqual(t, 1, len(client.queryLines(`{app="a"}`)))
}

func TestAdminManagesTokens(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=token"}})
	operator := cluster.runAdmin(t, append([]string{"token", "create", "--scope", "operator"}, cluster.getBucketArguments()...)...).requireExit(0)
	cluster.runAdmin(t, "token", "create", "--tenant", "acme", "--scope", "read").requireExit(1, "a token is required")
	operatorFlag := "--token=" + strings.TrimSpace(operator.stdout)
	created := decodeOutput[struct{ ID, Credential string }](
		cluster.runAdmin(t, operatorFlag, "token", "create", "--tenant", "acme", "--scope", "read,write", "--description", "agents", "--json"))
	client := cluster.getClient(t, 2, "").withHeader("Authorization", "Bearer "+created.Credential)
	client.push(newStream(labels{"app": "a"}, baseTime, "line"))
	client.withHeader("Authorization", "Bearer "+strings.TrimSpace(operator.stdout)).get("labels").requireStatus(http.StatusForbidden, "scope")

	listed := cluster.runAdmin(t, operatorFlag, "token", "list").requireExit(0, created.ID, "read,write", "agents", "operator")
	requireEqual(t, false, strings.Contains(listed.stdout, created.Credential))
	cluster.runAdmin(t, operatorFlag, "token", "revoke", created.ID).requireExit(0)
	client.get("labels").requireStatus(http.StatusUnauthorized, "revoked")
	cluster.runAdmin(t, operatorFlag, "token", "revoke", "0123456789abcdef").requireExit(1, "no token")
	cluster.runAdmin(t, operatorFlag, "token", "create", "--scope", "read").requireExit(1, "tenant")
}

func TestDeclaringNodesLostRestoresSearches(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 6})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0}, func() {})
	cluster.runAdmin(t, "flush").requireExit(0)
	cluster.runAdmin(t, "declare-lost", "--node", "node-1", "--confirm").requireExit(1, "reachable")

	// Without two of the three zones, no partition has a quorum.
	lostNodes := []*localcluster.Process{cluster.Nodes[1], cluster.Nodes[2], cluster.Nodes[4], cluster.Nodes[5]}
	for _, node := range lostNodes {
		node.Kill()
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	cluster.getClient(t, 0, "tenant-0").get("labels").requireStatus(http.StatusServiceUnavailable, "quorum")
	cluster.runAdmin(t, "declare-lost", "--node", "node-1").requireExit(1, "without a quorum", "--confirm")
	for _, node := range lostNodes {
		cluster.runAdmin(t, "declare-lost", "--node", node.ID, "--confirm").requireExit(0)
	}
	cluster.addNodes(t, 1)
	cluster.waitForStableRing(t, 3)
	load.pushDuring(t, []int{0, 3, 6}, func() { time.Sleep(100 * time.Millisecond) })
	load.requireExactResults(t, 0, 6)
}
