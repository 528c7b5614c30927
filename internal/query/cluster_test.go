package query_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/version"
)

const (
	testTenant     = "acme"
	partitionCount = 3
)

// testCluster is real queriers, transport, catalog and compactor over an in-memory bucket, with fake ingesters.
type testCluster struct {
	deletions          atomic.Pointer[model.Deletions]
	usesPartitionTasks atomic.Bool
	// beforePartitionListing, unless it is nil, may delay or fail each call of ListPartition.
	beforePartitionListing atomic.Pointer[func(ctx context.Context, request quorum.PartitionRequest,
		self model.NodeID) error]
	// combinedListingCount counts the rounds of partition tasks, and wholeListingCount the other listings of records.
	combinedListingCount, wholeListingCount atomic.Int64

	t         testing.TB
	store     *buckettest.Memory
	compactor *compactor.Compactor
	ring      *ring.Ring
	// indexBytes is block.WriterOptions.IndexBytes for flushes.
	indexBytes int64
	queriers   []*testNode
	servers    []*transport.Server
	writer     model.Incarnation

	mutex            sync.Mutex
	sequence         uint64
	records          map[quorum.RecordKey]storedRecord
	level0Objects    []model.Level0Object
	publishedThrough int64
	publishCount     uint64
	// downNode is left out of listings. pausedAddress accepts bytes but never answers.
	downNode      model.NodeID
	pausedAddress string
	// afterList runs once, after the next listing is taken.
	afterList func()
}

type testNode struct {
	*query.Services
	config query.Config
}

type storedRecord struct {
	listed  quorum.ListedRecord
	payload []byte
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestCluster(t testing.TB, nodeCount int, configure ...func(*query.Config)) *testCluster {
	logger := slog.New(slog.DiscardHandler)
	c := &testCluster{
		t: t, store: buckettest.NewMemory(), writer: model.NewIncarnation(), records: map[quorum.RecordKey]storedRecord{},
		publishedThrough: math.MinInt64,
	}
	c.compactor = compactor.New(compactor.Config{Store: catalog.NewStore(catalog.Config{Bucket: c.store, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 2, Children: 2}}), Logger: logger})
	nodes := ringtest.NewNodes(nodeCount)
	for index := range nodes {
		server := mustSucceed(transport.Listen(transport.ServerConfig{ClusterID: transporttest.GetClusterID(t), NodeID: nodes[index].ID, ListenAddress: "127.0.0.1:0", Logger: logger}))
		go func() { _ = server.Run(t.Context()) }()
		t.Cleanup(server.Close)
		c.servers, nodes[index].RPCAddress = append(c.servers, server), server.GetAddress()
	}
	c.ring = ringtest.NewRing(t, nodes)
	for _, server := range c.servers {
		client := transport.NewClient(transport.ClientConfig{ClusterID: transporttest.GetClusterID(t), Local: server, Logger: logger, Dial: c.dialNode})
		t.Cleanup(client.Close)
		config := query.Config{
			Config: plan.Config{
				Self: server.GetPeer(), Client: client, Peers: peer.NewNodes(client.IsHealthy), Rings: ring.NewStaticProvider(c.ring), Lister: c,
				MinHedgeDelay: 2 * time.Second, // Tests count tasks and reads, also on a busy machine.
				Catalog:       catalog.New(catalog.Config{Bucket: bucket.NewSharded(c.store)}), Logger: logger,
				Scheduler: sched.New(2), Memory: memorytest.NewManager(t, memorytest.MinLimitBytes),
				GetRetention: func(string) time.Duration { return 0 }, GetDeletions: c.getDeletions,
				Versions:        version.NewGate(version.Supported),
				PartitionLister: c, UsesPartitionTasks: c.usesPartitionTasks.Load,
			},
			Server: server, Records: c, Bucket: bucket.NewSharded(c.store),
		}
		config.Versions.RaiseVersion(version.Supported.Max)
		for _, modify := range configure {
			modify(&config)
		}
		c.queriers = append(c.queriers, &testNode{query.New(config), config})
	}
	return c
}

// silentConnection discards what is written to it.
type silentConnection struct{ net.Conn }

func (silentConnection) Write(data []byte) (int, error) { return len(data), nil }

func (c *testCluster) dialNode(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && address == c.pausedAddress {
		return silentConnection{connection}, nil
	}
	return connection, err
}

func (c *testCluster) withLock(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
}

func (c *testCluster) setPhaseDivisor(divisor float64) {
	for _, q := range c.queriers {
		q.Logs.PhaseDivisor = divisor
	}
}

func (c *testCluster) List(_ context.Context, _ string, timeRange model.TimeRange, maxRecords int, _ quorum.Cursor) (quorum.Listing, error) {
	if maxRecords != quorum.NoRecords {
		c.wholeListingCount.Add(1)
	}
	return c.listSources(timeRange, maxRecords)
}

func (c *testCluster) listSources(timeRange model.TimeRange, maxRecords int) (quorum.Listing, error) {
	c.mutex.Lock()
	listing := quorum.Listing{Ring: c.ring, PublishedThrough: c.publishedThrough, Marks: catalog.Marks{"test": c.publishCount}}
	for _, record := range c.records {
		if listed := record.listed; listed.TimeRange.Overlaps(timeRange) {
			listed.Holders = slices.DeleteFunc(slices.Clone(listed.Holders), func(id model.NodeID) bool { return id == c.downNode })
			listing.Records = append(listing.Records, listed)
		}
	}
	slices.SortFunc(listing.Records, func(a, b quorum.ListedRecord) int { return model.CompareIDs(a.ID, b.ID) })
	for _, object := range c.level0Objects {
		if object.Sections[0].TimeRange.Overlaps(timeRange) {
			listing.Objects = append(listing.Objects, quorum.ListedObject{Partition: object.Partition, ID: object.ID, Section: object.Sections[0]})
		}
	}
	afterList := c.afterList
	c.afterList = nil
	c.mutex.Unlock()
	if afterList != nil {
		afterList()
	}
	if maxRecords == quorum.NoRecords {
		listing.Records = nil
	} else if len(listing.Records) > maxRecords {
		return quorum.Listing{}, quorum.TooManyRecordsError{RequiredLimit: len(listing.Records)}
	}
	return listing, nil
}

func (c *testCluster) ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record, isHeld := c.records[quorum.RecordKey{Partition: partition, ID: id}]; isHeld {
		return append(dst, record.payload...), nil
	}
	return dst, status.Errorf(status.NotFound, "no record %s", id)
}

func (c *testCluster) allocateID() model.ID {
	c.sequence++
	return model.ID{Writer: c.writer, Sequence: c.sequence}
}

// pushRuns stores one record, which the nodes with the indexes partition and partition+1 hold.
func (c *testCluster) pushRuns(partition int, runs ...model.Run) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slices.SortFunc(runs, func(a, b model.Run) int { return bytes.Compare(a.Key, b.Key) })
	payload := block.AppendRecord(nil, runs)
	listed := quorum.ListedRecord{
		Partition: model.PartitionID(partition), ID: c.allocateID(), TimeRange: model.EmptyTimeRange, Size: int64(len(payload)),
		Holders: []model.NodeID{c.ring.Nodes[partition%len(c.queriers)].ID, c.ring.Nodes[(partition+1)%len(c.queriers)].ID},
	}
	for _, run := range runs {
		for _, entry := range run.Entries {
			listed.TimeRange = listed.TimeRange.Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
			listed.EntryCount++
			listed.RawBytes += int64(len(entry.Line) + len(entry.Metadata))
		}
	}
	c.records[listed.GetKey()] = storedRecord{listed, payload}
}

// flushPartition moves the partition's records to a level-0 object, and returns its key.
func (c *testCluster) flushPartition(partition, blockBytes int) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sources []block.Source
	maps.DeleteFunc(c.records, func(key quorum.RecordKey, record storedRecord) bool {
		if key.Partition == model.PartitionID(partition) {
			sources = append(sources, block.NewRecordSource(record.payload))
		}
		return key.Partition == model.PartitionID(partition)
	})
	if len(sources) == 0 {
		return ""
	}
	iterator := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer iterator.Close()
	writer := block.NewObjectWriter(nil, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: blockBytes, IndexBytes: c.indexBytes})
	mustSucceed(writer.WriteFrom(iterator, 0))
	mustSucceed(writer.EndSection(testTenant))
	data, sections, err := writer.Finish()
	object := model.Level0Object{Partition: model.PartitionID(partition), ID: c.allocateID(), Sections: sections}
	key := catalog.Level0Key(object.Partition, object.ID)
	mustSucceed(0, err)
	mustSucceed(0, c.store.Put(c.t.Context(), key, data))
	c.level0Objects = append(c.level0Objects, object)
	return key
}

func (c *testCluster) flushAll(blockBytes int) {
	for partition := range partitionCount {
		c.flushPartition(partition, blockBytes)
	}
}

// publishPartition publishes the partition's level-0 objects, and drops their notices.
func (c *testCluster) publishPartition(partition int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var published []model.Level0Object
	c.level0Objects = slices.DeleteFunc(c.level0Objects, func(object model.Level0Object) bool {
		if object.Partition == model.PartitionID(partition) {
			published, c.publishedThrough = append(published, object), max(c.publishedThrough, object.Sections[0].TimeRange.Max)
		}
		return object.Partition == model.PartitionID(partition)
	})
	if c.publishCount++; len(published) > 0 {
		mustSucceed(0, c.compactor.Publish(c.t.Context(), published))
	}
}

// compactAll rewrites the bucket and deletes the replaced objects at once, without telling the ingesters.
func (c *testCluster) compactAll() { mustSucceed(0, c.compactor.CompactAll(c.t.Context(), 0)) }

func newKey(pairs ...string) model.StreamKey {
	values := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		values[pair[0]] = pair[1]
	}
	return model.AppendStreamKey(nil, model.LabelsFromMap(values))
}

// testStart is recent, so that compaction does not treat the test data as expired.
var testStart = time.Now().Add(-time.Hour).Truncate(time.Hour).UnixNano()

// testRange contains all test data.
var testRange = model.TimeRange{Min: testStart, Max: testStart + int64(time.Hour)}

// pushNumberedLines stores recordCount records of streamCount streams each, with one entry per stream.
func (c *testCluster) pushNumberedLines(recordCount, streamCount int) {
	for record := range recordCount {
		var runs []model.Run
		for stream := range streamCount {
			number := record*streamCount + stream
			runs = append(runs, model.Run{Key: newKey("app", "web", "pod", fmt.Sprint(stream)), Entries: []model.Entry{
				{Timestamp: testStart + 1 + int64(number), Line: fmt.Appendf(nil, "line %d", number)},
			}})
		}
		c.pushRuns(record%partitionCount, runs...)
	}
}

func newLogRequest(text string, direction logs.Direction, limit int) logs.Request {
	return logs.Request{Tenant: testTenant, Query: mustSucceed(logql.Parse(text)), TimeRange: testRange, Direction: direction, Limit: limit}
}

func newInstantRequest(text string) metrics.Request {
	return metrics.Request{Tenant: testTenant, Query: mustSucceed(logql.Parse(text)), Steps: logql.Steps{Start: testRange.Max, End: testRange.Max}}
}

// checkQueryCounts asserts that a log, a metric and a series query through q each see the data of pushNumberedLines.
func checkQueryCounts(t *testing.T, q *testNode, recordCount, streamCount int) {
	t.Helper()
	for _, check := range countChecks {
		check(t, q, recordCount, streamCount)
	}
}

// countChecks holds, by kind of query, an assertion that q sees exactly the data of pushNumberedLines.
var countChecks = map[string]func(t *testing.T, q *testNode, recordCount, streamCount int){
	"log": func(t *testing.T, q *testNode, recordCount, streamCount int) {
		result, err := q.Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, logs.MaxLimit))
		if err != nil || len(result.Entries) != recordCount*streamCount {
			t.Fatalf("log query: expected %d entries, actual %d and error %v", recordCount*streamCount, len(result.Entries), err)
		}
		for index, entry := range result.Entries {
			if expected := fmt.Sprint("line ", index); entry.Line != expected {
				t.Fatalf("log query: expected %q, actual %q", expected, entry.Line)
			}
		}
	},
	"metric": func(t *testing.T, q *testNode, recordCount, streamCount int) {
		for _, filter := range []string{"", `|= "line"`} {
			result, err := q.Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}`+filter+`[1h]))`))
			if err != nil || len(result.Series) != 1 || result.Series[0].Points[0].Value != float64(recordCount*streamCount) {
				t.Fatalf("metric query: expected %d, actual %v and error %v", recordCount*streamCount, result.Series, err)
			}
		}
	},
	"series": func(t *testing.T, q *testNode, _, streamCount int) {
		series, err := q.Labels.GetSeries(t.Context(), labels.Request{Tenant: testTenant, TimeRange: testRange})
		if err != nil || len(series) != streamCount {
			t.Fatalf("series query: expected %d streams, actual %d and error %v", streamCount, len(series), err)
		}
	},
}
