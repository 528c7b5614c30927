package table

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/version"
	"ringlog/internal/vfs"
)

const testTenant = "acme"

// testCluster is services with the real transport and disk cache. Node 0 is the owner and the worker of all objects.
type testCluster struct {
	t      testing.TB
	bucket *buckettest.Memory
	nodes  []*testNode
	// tableNodes holds the result of ChooseTableNodes. It applies at once unless usesHandovers is set.
	usesHandovers            atomic.Bool
	tableNodes, standbyNodes atomic.Pointer[[]model.NodeID]
	lastSequence             atomic.Uint64
}

type testNode struct {
	*Service
	cluster *testCluster
	server  *transport.Server
	client  *transport.Client
}

func newTestCluster(t testing.TB, nodeCount int, configure func(*Config, *catalog.Config)) *testCluster {
	c, logger := &testCluster{t: t, bucket: buckettest.NewMemory()}, slog.New(slog.DiscardHandler)
	for index := range nodeCount {
		n := &testNode{cluster: c}
		n.server = require.Value(transport.Listen(transport.ServerConfig{
			ClusterID: transporttest.GetClusterID(t), NodeID: model.NodeID(strconv.Itoa(index)), ListenAddress: "127.0.0.1:0", Logger: logger,
		}))
		n.client = transport.NewClient(transport.ClientConfig{ClusterID: transporttest.GetClusterID(t), Local: n.server, Logger: logger})
		storeConfig := catalog.Config{Bucket: c.bucket, IsFeatureActive: func(version.Feature) bool { return true }}
		config := Config{
			NodeID: model.NodeID(strconv.Itoa(index)), Cluster: n, MaxBytes: 1 << 30, Scheduler: sched.New(2), Logger: logger,
			DiskCache: require.Value(diskcache.Open(diskcache.Config{Directory: t.TempDir(), GetFreeBytes: vfs.GetFreeBytes})),
			CommitChange: func(ctx context.Context, transaction *catalog.Transaction, change catalog.Change) error {
				_, err := transaction.Commit(ctx, change)
				return err
			},
		}
		if configure != nil {
			configure(&config, &storeConfig)
		}
		config.Store = catalog.NewStore(storeConfig)
		n.Service = New(config)
		n.RegisterMethods(n.server)
		go func() { _ = n.server.Run(t.Context()) }()
		go func() { _ = n.Run(t.Context()) }()
		t.Cleanup(n.server.Close)
		t.Cleanup(n.client.Close)
		c.nodes = append(c.nodes, n)
	}
	c.setTableNodes(1, 2)
	return c
}

func (c *testCluster) setTableNodes(indexes ...int) {
	var ids []model.NodeID
	for _, index := range indexes {
		ids = append(ids, model.NodeID(strconv.Itoa(index)))
	}
	c.tableNodes.Store(&ids)
}

func (n *testNode) GetOwner(string) model.NodeID  { return "0" }
func (n *testNode) IsReachable(model.NodeID) bool { return true }

func (n *testNode) ChooseTableNodes(_ string, current, previousNext []model.NodeID, isLoaded []bool) (nodes, next []model.NodeID) {
	if standbys := n.cluster.standbyNodes.Load(); standbys != nil {
		return *n.cluster.tableNodes.Load(), *standbys
	}
	next = *n.cluster.tableNodes.Load()
	isReady := slices.Equal(next, current) || slices.Equal(next, previousNext) && !slices.Contains(isLoaded, false)
	if n.cluster.usesHandovers.Load() && len(current) > 0 && !isReady {
		return current, next
	}
	return next, nil
}

func (n *testNode) ListWorkers(_ string, placementKeys []uint64) []model.NodeID {
	return slices.Repeat([]model.NodeID{"0"}, len(placementKeys))
}

func (n *testNode) Call(ctx context.Context, id model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	return n.client.Call(ctx, n.cluster.nodes[require.Value(strconv.Atoi(string(id)))].server.GetPeer(), method, request)
}

var testStart = time.Now().Add(-time.Hour).Truncate(time.Second)

// newRun returns the entries with the numbers from start to end, which are a hundred in a second.
func newRun(start, end int) model.Run {
	run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "web"}))}
	for number := start; number < end; number++ {
		timestamp := testStart.Add(time.Duration(number) * 10 * time.Millisecond)
		run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp.UnixNano(), Line: fmt.Append(nil, "line ", number)})
	}
	return run
}

// newSource returns a record of its own partition.
func (c *testCluster) newSource() catalog.Source {
	sequence := c.lastSequence.Add(1)
	source := catalog.Source{Partition: model.PartitionID(sequence % 126)}
	source.IDs.Add(model.ID{Sequence: sequence/126 + 1})
	return source
}

// publishRun publishes run as one slice of node 0, and returns how many of its entries have each kind.
func (c *testCluster) publishRun(run model.Run) (kindCounts [3]int) {
	require.NoError(c.t, c.publishSource(0, c.newSource(), run, func(claimedCounts [3]int) { kindCounts = claimedCounts }))
	return kindCounts
}

// publishSource publishes run as the content of source. Each write calls onClaim before its upload.
func (c *testCluster) publishSource(nodeIndex int, source catalog.Source, run model.Run, onClaim func(kindCounts [3]int)) error {
	return c.nodes[nodeIndex].PublishSlice(c.t.Context(), testTenant, source, func(ctx context.Context, slice *Slice) error {
		var hasher Hasher
		kinds, err := slice.ClaimRows(ctx, hasher.AppendRows(nil, run))
		if err != nil {
			return err
		}
		var entries [KindCommitted + 1][]model.Entry
		for index, kind := range kinds {
			entries[kind] = append(entries[kind], run.Entries[index])
		}
		onClaim([3]int{len(entries[KindNew]), len(entries[KindCopy]), len(entries[KindUnchecked])})
		for kind := range entries[:KindCommitted] {
			if len(entries[kind]) == 0 {
				continue
			}
			part, object, writer := model.Run{Key: run.Key, Entries: entries[kind]}, slice.NewObject(), block.NewObjectWriter(nil, block.WriterOptions{})
			require.NoError(c.t, writer.WriteRun(part))
			object.Section = require.Value(writer.EndSection(testTenant)).Section
			object.IsChecked, object.IsSpare = Kind(kind) == KindNew, Kind(kind) == KindCopy
			data, _, err := writer.Finish()
			require.NoError(c.t, err)
			require.NoError(c.t, c.bucket.Put(ctx, object.Key(), data))
			slice.AddObject(object, hasher.AppendRows(nil, part), model.AllTime)
		}
		return nil
	})
}

// waitUntilOwnerIsIdle returns after the announcement of the last commit, which follows the replies to its slices.
func (c *testCluster) waitUntilOwnerIsIdle() {
	for isCommitting := true; isCommitting; time.Sleep(time.Millisecond) {
		c.nodes[0].updateTenant(testTenant, func(state *tenantState) { isCommitting = state.isCommitting })
	}
}

func (c *testCluster) readManifest() *catalog.Manifest {
	return require.Value(c.nodes[0].config.Store.ReadManifest(c.t.Context(), testTenant))
}

func (c *testCluster) listObjects() []catalog.Object {
	return require.Value(c.readManifest().ListObjects(c.t.Context(), model.AllTime))
}

// newDigest returns a different, evenly distributed digest for each number.
func newDigest(number uint64) (digest Digest) {
	for half := range 2 {
		number = (number ^ number>>30 + 1) * 0xbf58476d1ce4e5b9
		number = (number ^ number>>27) * 0x94d049bb133111eb
		binary.LittleEndian.PutUint64(digest[8*half:], number^number>>31)
	}
	return digest
}
