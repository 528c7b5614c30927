package distributor

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

const (
	testTenant        = "acme"
	testPartitionRate = 8 << 20
)

// testCluster is distributors with real sockets, over an Appender that keeps records in memory.
type testCluster struct {
	t     *testing.T
	rings *ring.StaticProvider
	nodes map[model.NodeID]*testNode
	// limits and interceptAppend must not change while a push runs.
	limits          tenant.Limits
	interceptAppend func(ctx context.Context, attempt appendAttempt) error

	mutex  sync.Mutex
	stored []appendAttempt
}

type testNode struct {
	*Distributor
	server   *transport.Server
	registry *prometheus.Registry
}

type appendAttempt struct {
	quorum.Record
	node      model.NodeID
	partition model.PartitionID
}

type testAppender struct {
	cluster *testCluster
	node    model.NodeID
}

func (a testAppender) Append(ctx context.Context, _ *ring.Ring, p ring.Partition, record quorum.Record) (err error) {
	record.Payload = bytes.Clone(record.Payload)
	attempt := appendAttempt{Record: record, node: a.node, partition: p.ID}
	if a.cluster.interceptAppend != nil {
		err = a.cluster.interceptAppend(ctx, attempt)
	}
	if err == nil {
		a.cluster.mutex.Lock()
		defer a.cluster.mutex.Unlock()
		a.cluster.stored = append(a.cluster.stored, attempt)
	}
	return err
}

func startCluster(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{t: t, rings: ring.NewStaticProvider(nil), nodes: map[model.NodeID]*testNode{}, limits: tenant.DefaultLimits}
	members := ringtest.NewNodes(nodeCount)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, member := range members {
		server, client := transporttest.Start(t, member.ID)
		members[i].RPCAddress = server.GetAddress()
		node := &testNode{server: server, registry: prometheus.NewPedanticRegistry()}
		node.Distributor = New(Config{NodeID: member.ID, Rings: c.rings, Server: server, Client: client, Appender: testAppender{c, member.ID},
			GetLimits: c.getLimits, Peers: peer.NewNodes(client.IsHealthy),
			PartitionBytesPerSecond: testPartitionRate, Scheduler: sched.New(1), Memory: memory.NewManager(256 << 20), Registerer: node.registry})
		t.Cleanup(node.config.Memory.Close)
		c.nodes[member.ID] = node
		running.Go(func() { _ = node.Run(t.Context()) })
	}
	c.rings.Set(ringtest.NewRing(t, members))
	return c
}

func (c *testCluster) getLimits(string) tenant.Limits {
	return c.limits
}

func (c *testCluster) getShard() []ring.Partition {
	_, shard := c.rings.Current().GetWriteShard(testTenant)
	return shard
}

// getMembers returns the distributors of testTenant, coordinator first.
func (c *testCluster) getMembers() (members []*testNode) {
	r := c.rings.Current()
	for _, member := range c.nodes[r.Nodes[0].ID].getDistributors(r, &tenantState{id: testTenant}).members {
		members = append(members, c.nodes[member.ID])
	}
	return members
}

// listNonMembers returns the nodes that have to forward the pushes of testTenant.
func (c *testCluster) listNonMembers() (nodes []*testNode) {
	for _, node := range c.rings.Current().Nodes {
		if !slices.Contains(c.getMembers(), c.nodes[node.ID]) {
			nodes = append(nodes, c.nodes[node.ID])
		}
	}
	return nodes
}

func (c *testCluster) getNonMember() *testNode { return c.listNonMembers()[0] }

// listTargets returns the nodes to which node forwards the pushes of testTenant.
func (c *testCluster) listTargets(node *testNode) (targets []*testNode) {
	for _, target := range node.getDistributors(c.rings.Current(), node.getTenant(testTenant)).targets {
		targets = append(targets, c.nodes[target.ID])
	}
	return targets
}

func (n *testNode) getReservedBytes() int64 {
	bodyBytes, _ := n.config.Memory.GetUsage(memory.PushBody)
	decodedBytes, _ := n.config.Memory.GetUsage(memory.Push)
	return bodyBytes + decodedBytes
}

// pause gives node an address at which connections are accepted by the kernel and never answered.
func (c *testCluster) pause(node *testNode) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	c.rings.Set(ringtest.Modify(c.t, c.rings.Current(), func(state *ring.State) {
		index, _ := state.FindNode(node.config.NodeID)
		state.Nodes[index].RPCAddress = listener.Addr().String()
	}))
}

func (c *testCluster) getStored() []appendAttempt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.stored)
}

// readLines merges the stored records as a query does, and checks each record's summary.
func (c *testCluster) readLines() []string {
	var sources []block.Source
	for _, stored := range c.getStored() {
		sources = append(sources, block.NewRecordSource(stored.Payload))
		actual := quorum.Record{Tenant: stored.Tenant, Placement: stored.Placement, IsLargeTenant: stored.IsLargeTenant, TimeRange: model.EmptyTimeRange}
		c.visitEntries([]block.Source{block.NewRecordSource(stored.Payload)}, func(entry model.Entry) {
			actual.EntryCount, actual.RawBytes = actual.EntryCount+1, actual.RawBytes+int64(len(entry.Line))
			actual.TimeRange = actual.TimeRange.Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
		})
		stored.Payload, stored.IsTenantWaiting = nil, nil
		checkEqual(c.t, stored.Record, actual)
	}
	var lines []string
	c.visitEntries(sources, func(entry model.Entry) { lines = append(lines, string(entry.Line)) })
	return lines
}

func (c *testCluster) visitEntries(sources []block.Source, visit func(model.Entry)) {
	iterator := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer iterator.Close()
	for iterator.Next() {
		for _, entry := range iterator.Run().Entries {
			visit(entry)
		}
	}
	checkNoError(c.t, iterator.Err())
}

// encodeBody returns a Loki JSON push in which each of the streams {app="NAME"} has the same lines, at one timestamp.
func encodeBody(lines []string, apps ...string) []byte {
	timestamp := strconv.FormatInt(push.NextArrival(time.Now())*1000+1, 10)
	var values, streams []any
	for _, line := range lines {
		values = append(values, []string{timestamp, line})
	}
	for _, app := range apps {
		streams = append(streams, map[string]any{"stream": map[string]string{"app": app}, "values": values})
	}
	body, _ := json.Marshal(map[string]any{"streams": streams})
	return body
}

func generateLines(count, lineBytes int) []string {
	lines := make([]string, count)
	for i := range lines {
		lines[i] = fmt.Sprintf("%08d%s", i, strings.Repeat("x", lineBytes-8))
	}
	return lines
}

func newRequest(body []byte) Request {
	return Request{Tenant: testTenant, Format: push.LokiJSON, ContentLength: int64(len(body)), Body: bytes.NewReader(body)}
}

func (n *testNode) mustPush(t *testing.T, body []byte) {
	t.Helper()
	if rejection, err := n.Push(t.Context(), newRequest(body)); err != nil || rejection != (push.Rejection{}) {
		t.Fatalf("push through %s: error %v, rejection %+v; expected neither", n.config.NodeID, err, rejection)
	}
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var checkEqual = require.Equal[any]

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, 20*time.Second, description, condition)
}
