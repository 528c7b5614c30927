package test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/require"
	"ringlog/internal/ring"
)

// A large tenant sends each push twice while its owner or its table node fails. Counts stay exact, commits resume, and no
// entry takes a costlier route than before.
func TestSlicesAndCountsOutlastTheirOwnerAndTableNode(t *testing.T) {
	t.Parallel()
	const tenant, linesPerPush = "large", 600
	limits := writeTemporaryFile(t, "limits.yaml", "limits: {baseline_bytes_per_second: 1GiB}")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: limits, ServeArguments: []string{"--flush-interval=1s"}})
	store := cluster.openBucket(t)
	manifests, current := catalog.NewStore(catalog.Config{Bucket: store}), require.Value(ring.ReadUnverified(t.Context(), store, ring.Stored{})).Ring
	selector := placement.Selector{GetRing: func() *ring.Ring { return current }, IsResponsive: func(model.Peer) bool { return true }, Now: time.Now}
	findNode := func(id model.NodeID) int {
		return slices.IndexFunc(cluster.Nodes, func(node *localcluster.Process) bool { return node.ID == string(id) })
	}
	tableNodes, _ := selector.ChooseTableNodes(tenant, nil, nil, nil)
	owner, tableNode := findNode(selector.ListOwners(tenant, 1)[0].ID), findNode(tableNodes[0])
	entry := 3 - owner - tableNode

	var bodies [][]byte
	pushAndCount := func() {
		lines := numberLines(fmt.Sprint(len(bodies), strings.Repeat("x", 5000)), linesPerPush)
		bodies = append(bodies, encodeJSONPush(newStream(labels{"app": "shop"}, baseTime.Add(time.Duration(len(bodies))*time.Millisecond), lines...)))
		for _, body := range [][]byte{bodies[len(bodies)-1], bodies[len(bodies)/2]} {
			requireNoError(t, cluster.pushUntilAcknowledged(t, entry, tenant, body))
		}
		actual := cluster.getClient(t, entry, tenant).queryValue(`sum(count_over_time({app="shop"}[1h]))`, time.Now())
		requireEqual(t, strconv.Itoa(len(bodies)*linesPerPush), actual)
		time.Sleep(200 * time.Millisecond) // This is the rate of the load.
	}
	listObjects := func() []catalog.Object {
		return require.Value(require.Value(manifests.ReadManifest(t.Context(), tenant)).ListObjects(t.Context(), model.AllTime))
	}
	// A new spare object shows that a table has found copies among the objects from before the call.
	pushUntilCommit := func(description string) {
		start, firstTimestamp := time.Now(), baseTime.Add(time.Duration(len(bodies))*time.Millisecond).UnixNano()
		known := listObjects()
		waitUntil(t, "slices are committed "+description, func() bool {
			pushAndCount()
			objects := listObjects()
			return slices.ContainsFunc(objects, func(object catalog.Object) bool {
				return object.IsChecked && object.Section.TimeRange.Max >= firstTimestamp
			}) &&
				slices.ContainsFunc(objects, func(object catalog.Object) bool {
					return object.IsSpare && !slices.ContainsFunc(known, func(other catalog.Object) bool { return other.ID == object.ID })
				})
		})
		t.Logf("slices are committed %s %s", time.Since(start).Round(100*time.Millisecond), description)
	}
	pushUntilCommit("after the start")
	countUnchecked := func() int {
		return len(slices.DeleteFunc(listObjects(), func(object catalog.Object) bool { return object.IsChecked || object.IsSpare }))
	}
	initialUncheckedCount := countUnchecked()
	for _, victim := range []struct {
		role  string
		index int
	}{{"table node", tableNode}, {"owner", owner}} {
		node := cluster.Nodes[victim.index]
		requireNoError(t, node.Signal(syscall.SIGSTOP))
		pushUntilCommit("after a pause of the " + victim.role)
		node.Kill()
		restartProcesses(t, node)
		pushUntilCommit("after a restart of the " + victim.role)
	}
	requireEqual(t, initialUncheckedCount, countUnchecked())
	requireEqual(t, nil, cluster.verifyBucket(t).Problems)
}
