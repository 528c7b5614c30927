package ingester

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/storage/flush"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

const testTenant = "acme"

// fakeStorage keeps the payloads of level-0 objects in memory.
type fakeStorage struct {
	mutex       sync.Mutex
	isDown      bool
	objects     []model.Level0Object
	payloads    map[model.ID][]string
	published   model.IDSet
	uploadCount int
	// hasPublishedAll makes each flush find that another replica has published its records.
	hasPublishedAll atomic.Bool
}

func (s *fakeStorage) setDown(isDown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDown = isDown
}

func (s *fakeStorage) Flush(_ context.Context, partition model.PartitionID, id model.ID, tenants []flush.TenantRecords) (model.Level0Object, error) {
	object := model.Level0Object{Partition: partition, ID: id}
	if s.hasPublishedAll.Load() {
		published := &replica.PublishedRecordsError{}
		for _, record := range tenants[0].Records {
			published.IDs.Add(record.ID)
		}
		return object, published
	}
	var uploaded []string
	for _, tenant := range tenants {
		payloads, err := tenant.Read()
		if err != nil {
			return object, err
		}
		for _, payload := range payloads {
			uploaded = append(uploaded, string(payload))
		}
		object.Sections = append(object.Sections, model.Section{Tenant: tenant.Tenant, TimeRange: model.TimeRange{Min: 1, Max: 2}})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown {
		return object, errors.New("bucket is down")
	}
	s.objects, s.payloads[id], s.uploadCount = append(s.objects, object), uploaded, s.uploadCount+len(uploaded)
	return object, nil
}

func (s *fakeStorage) Publish(_ context.Context, objects []model.Level0Object) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, object := range objects {
		s.published.Add(object.ID)
	}
	return nil
}

func (*fakeStorage) PublishSlice(context.Context, model.PartitionID, []*replica.Record, func()) error {
	return errors.ErrUnsupported
}

func (s *fakeStorage) ListUnpublished(_ context.Context, partition model.PartitionID) ([]model.Level0Object, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.objects), func(object model.Level0Object) bool {
		return object.Partition != partition || s.published.Contains(object.ID)
	}), nil
}

func (*fakeStorage) FindLatestTimestamp(context.Context, model.PartitionID) (int64, error) {
	return 0, nil
}

func (s *fakeStorage) getPayloads(ids model.IDSet) (payloads []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range ids.Union(s.published).All() {
		payloads = append(payloads, s.payloads[id]...)
	}
	return payloads
}

type testNode struct {
	directory    string
	address      string
	registration ring.Registration
	ingester     *Ingester
	// position is the last one that the node has written to the bucket.
	position atomic.Pointer[replica.GenerationPosition]
	stop     func()
}

// testCluster is three ingesters on loopback sockets. Tests write to the first partition.
type testCluster struct {
	t         *testing.T
	nodes     [model.ReplicaCount]*testNode
	rings     *ring.StaticProvider
	storage   *fakeStorage
	client    *quorum.Client
	partition ring.Partition
	diskBytes int64
	expected  []string
	// advanceRingVersion, if set, is Membership.AdvanceRingVersion.
	advanceRingVersion atomic.Pointer[func() error]
}

func newTestCluster(t *testing.T, diskBytes int64) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, rings: ring.NewStaticProvider(nil), storage: &fakeStorage{payloads: map[model.ID][]string{}}, diskBytes: diskBytes}
	members := ringtest.NewNodes(model.ReplicaCount)
	for index := range c.nodes {
		c.nodes[index] = &testNode{directory: filepath.Join(t.TempDir(), "data")}
		c.start(index)
		members[index].RPCAddress = c.nodes[index].address
	}
	c.rings.Set(ringtest.NewRing(t, members))
	c.partition = c.rings.Current().Partitions[0]
	// Index the nodes by rank.
	nodes := c.nodes
	for index, member := range members {
		c.nodes[c.partition.GetRank(member.ID)] = nodes[index]
	}
	transportClient := transport.NewClient(transport.ClientConfig{ClusterID: transporttest.GetClusterID(t)})
	t.Cleanup(transportClient.Close)
	c.client = quorum.NewClient(transportClient, c.rings)
	return c
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// start starts a node on its directory, with the next generation and a new port.
func (c *testCluster) start(index int) {
	node, id, logger := c.nodes[index], model.NodeID(fmt.Sprint("node-", index)), slog.New(slog.DiscardHandler)
	current := c.rings.Current()
	if current != nil {
		id = c.partition.Replicas[index]
	}
	server, err := transport.Listen(transport.ServerConfig{ClusterID: transporttest.GetClusterID(c.t), NodeID: id, ListenAddress: "127.0.0.1:0", Logger: logger})
	c.check(err)
	node.address = server.GetAddress()
	node.registration.Generation++
	if current != nil {
		c.rings.Set(ringtest.Modify(c.t, current, func(state *ring.State) {
			member, _ := state.FindNode(id)
			state.Nodes[member].RPCAddress = node.address
		}))
	}
	disk, err := OpenDisk(node.directory)
	c.check(err)
	client := transport.NewClient(transport.ClientConfig{ClusterID: transporttest.GetClusterID(c.t), Local: server, Logger: logger})
	var membership Membership
	membership.applyDefaults()
	membership.WritePosition = func(_ context.Context, position replica.GenerationPosition) error {
		node.position.Store(&position)
		return nil
	}
	membership.AdvanceRingVersion = func(context.Context) error {
		if advance := c.advanceRingVersion.Load(); advance != nil {
			return (*advance)()
		}
		return nil
	}
	if position := node.position.Load(); position != nil {
		node.registration.WALPosition = *position
	}
	ingester, err := New(Config{
		NodeID: id, Disk: disk, Registration: node.registration, Server: server, Client: client, Rings: c.rings,
		Storage: c.storage, DiskBytes: c.diskBytes, Membership: membership, Logger: logger,
	})
	c.check(err)
	node.ingester, node.registration.PreviousStartToken = ingester, disk.StartToken()

	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var serverErr, ingesterErr error
	group.Go(func() { serverErr = server.Run(ctx) })
	group.Go(func() { ingesterErr = ingester.Run(ctx) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		client.Close()
		c.check(errors.Join(serverErr, ingesterErr, disk.Close()))
	})
	c.t.Cleanup(node.stop)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	waittest.WaitUntil(c.t, 30*time.Second, description, condition)
}

func (c *testCluster) waitUntilReady(ranks ...int) {
	c.t.Helper()
	for _, rank := range ranks {
		c.waitUntil(fmt.Sprint("rank ", rank, " is ready"), c.nodes[rank].ingester.IsReady)
	}
}

func (c *testCluster) appendRecord(tenant string, payload []byte) error {
	err := c.client.Append(c.t.Context(), c.rings.Current(), c.partition, quorum.Record{
		Tenant: tenant, Placement: 1, TimeRange: model.TimeRange{Min: 1, Max: 2}, EntryCount: 1, Payload: payload,
	})
	return err
}

// appendRecords appends count distinct records, and expects them from then on.
func (c *testCluster) appendRecords(count int) {
	c.t.Helper()
	for range count {
		payload := fmt.Appendf(bytes.Repeat([]byte{'.'}, 100), "payload-%04d", len(c.expected))
		c.waitUntil("a record is acknowledged", func() bool { return c.appendRecord(testTenant, payload) == nil })
		c.expected = append(c.expected, string(payload))
	}
}

// waitForAllRecords waits until rank holds every appended record. An acknowledgement proves that for only two ranks.
func (c *testCluster) waitForAllRecords(rank int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("rank ", rank, " holds every record"), func() bool { return c.getRecordCount(rank) == len(c.expected) })
}

// checkContent reads everything that a listing and the manifest refer to.
func (c *testCluster) checkContent() quorum.Listing {
	c.t.Helper()
	listing, err := c.client.List(c.t.Context(), testTenant, model.AllTime, math.MaxInt, nil)
	c.check(err)
	var objectIDs model.IDSet
	for _, object := range listing.Objects {
		objectIDs.Add(object.ID)
	}
	actual := c.storage.getPayloads(objectIDs)
	for _, record := range listing.Records {
		for _, holder := range record.Holders {
			if payload, err := c.nodes[c.partition.GetRank(holder)].ingester.ReadRecord(record.Partition, record.ID, nil); err == nil {
				actual = append(actual, string(payload))
			}
		}
	}
	slices.Sort(actual)
	if actual = slices.Compact(actual); !slices.Equal(actual, c.expected) {
		c.t.Fatalf("found %d distinct payloads, expected %d", len(actual), len(c.expected))
	}
	return listing
}

func (c *testCluster) getRecordCount(rank int) int {
	p, _ := c.nodes[rank].ingester.findPartition(c.partition.ID)
	return p.getStatus().RecordCount
}
