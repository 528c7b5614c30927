package table

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/transport"
)

// These benchmarks have the shape of the largest tenant's burst. journal/decisions/table-nodes.md has their results.
const (
	burstSlicesPerSecond = 170
	burstRowsPerSlice    = 3_700_000 / burstSlicesPerSecond
	burstRangeCount      = 16
	// A slice covers two seconds. A fifth of its rows repeat those of a slice of the last two minutes.
	burstResentDivisor, burstResendSeconds = 5, 120
	// It also repeats a few rows of each of burstHedgeCount slices of the last two seconds, which are not committed yet.
	burstHedgeCount, burstHedgedRows = 4, 16
	// Some flushers lose half of their CPU time, and take much longer from the claim to the upload.
	burstFlusherCount, burstSlowFlusherCount = 126, 8
	burstWriteTime, burstSlowWriteTime       = 700 * time.Millisecond, 3 * time.Second
)

var burstHistory = flag.Duration("burst-history", DefaultHorizon, "time of the burst before the measurement, which fills the tables")

// burst generates slices. Those before historyCount are in the manifest at the start, and have no copies.
type burst struct {
	rowsPerSlice, historyCount int
	start                      time.Time
}

func newBurst(rowsPerSlice int, history time.Duration) *burst {
	return &burst{rowsPerSlice, int(history/time.Second) * burstSlicesPerSecond, time.Now().Add(-history)}
}

// getRow returns a row that slice number is the first to have. Its index decides its range, of burstRangeCount.
func (b *burst) getRow(number, index int) Row {
	row := Row{Second: b.start.Unix() + int64(number/burstSlicesPerSecond-index/10%2), Digest: newDigest(uint64(number)<<32 | uint64(index))}
	row.Digest[7] = byte(index%burstRangeCount<<4) | row.Digest[7]&15
	return row
}

func (b *burst) appendNewRows(rows []Row, number, count int) []Row {
	for index := range count {
		rows = append(rows, b.getRow(number, index))
	}
	return rows
}

func (b *burst) generateRows(number int) []Row {
	resentCount := b.rowsPerSlice / burstResentDivisor
	rows := b.appendNewRows(make([]Row, 0, b.rowsPerSlice), number, b.rowsPerSlice-resentCount)
	distance := 1 + rand.IntN(min(b.historyCount*3/4, burstResendSeconds*burstSlicesPerSecond))
	const hedgeStep = 2 * burstSlicesPerSecond / burstHedgeCount
	for index := range burstHedgeCount {
		rows = b.appendNewRows(rows, number-1-index*hedgeStep-rand.IntN(hedgeStep), burstHedgedRows)
	}
	return b.appendNewRows(rows, number-burstHedgeCount*hedgeStep-distance, resentCount)
}

func describeRows(described *catalog.Object, rows []Row, kind Kind) {
	described.Section.EntryCount, described.Section.TimeRange = int64(len(rows)), model.EmptyTimeRange
	described.IsChecked, described.IsSpare = kind == KindNew, kind == KindCopy
	// These fields have about the size that they have in a real root.
	described.MinKey, described.MaxKey, described.Rollup = make([]byte, 30), make([]byte, 30), make([]byte, 60)
	for index := range rows {
		timestamp := rows[index].Second * int64(time.Second)
		described.Section.TimeRange = described.Section.TimeRange.Union(model.TimeRange{Min: timestamp, Max: timestamp})
	}
}

// newBurstCluster returns a cluster whose manifest has a checked and a spare object for each slice of the history. Node 0 is the
// owner, and the flushers follow the table nodes.
// The worker of the history generates the rows of each object, so it needs no disk.
func newBurstCluster(b *testing.B, load *burst, rangeCount int) *testCluster {
	scheduler := sched.New(sched.GetCoreCount())
	c := newTestCluster(b, 3+rangeCount+burstFlusherCount, func(config *Config, storeConfig *catalog.Config) {
		config.Scheduler = scheduler
		config.MaxBytes, config.DiskCache, config.Horizon = 8<<30, nil, time.Duration(load.historyCount/burstSlicesPerSecond)*time.Second
		config.Cluster = historyCluster{config.Cluster.(*testNode)}
		storeConfig.CacheBytes, storeConfig.PageLimits = 512<<20, catalog.PageLimits{RootObjects: 2048, LeafObjects: 2048, Children: 256}
	})
	c.nodes[2].server.Handle(historyMethod, newHandler(func(_ context.Context, request *objectRowsRequest) (replies []objectRows, _ error) {
		var rows []Row
		for _, described := range request.Objects {
			rows = rows[:0]
			for index := request.Range.Index; index < load.rowsPerSlice; index += request.Range.Count {
				rows = append(rows, load.getRow(int(described.PlacementKey-1), index))
			}
			replies = append(replies, objectRows{Rows: divideRows(rows, 1)[0].batch})
		}
		return replies, nil
	}))
	var tableNodes []int
	for index := range rangeCount {
		tableNodes = append(tableNodes, 3+index)
	}
	if c.setTableNodes(tableNodes...); rangeCount > 1 {
		// The first flushers are the standbys.
		var standbys []model.NodeID
		for _, index := range tableNodes {
			standbys = append(standbys, model.NodeID(strconv.Itoa(index+rangeCount)))
		}
		c.standbyNodes.Store(&standbys)
	}
	transaction := require.Value(c.nodes[0].config.Store.Begin(b.Context(), testTenant))
	var change catalog.Change
	for number := range load.historyCount {
		for _, kind := range []Kind{KindNew, KindCopy} {
			described := transaction.NewObject()
			describeRows(&described, load.appendNewRows(nil, number, 20), kind)
			described.PlacementKey, described.Section.EntryCount = uint64(number+1), int64(load.rowsPerSlice)
			change.Add = append(change.Add, described)
		}
	}
	require.Value(transaction.Commit(b.Context(), change))
	c.bucket.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		time.Sleep(25 * time.Millisecond)
		return apply()
	})
	return c
}

var historyMethod = transport.Method{ID: 779, Class: transport.ClassBulk}

// historyCluster sends the loads of rows to historyMethod on node 2.
type historyCluster struct{ *testNode }

func (historyCluster) ListWorkers(_ string, placementKeys []uint64) (workers []model.NodeID) {
	for _, key := range placementKeys {
		workers = append(workers, model.NodeID(strconv.Itoa(int(key%126))))
	}
	return workers
}

func (c historyCluster) Call(ctx context.Context, id model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	if method == transport.MethodGetObjectRows {
		id, method = "2", historyMethod
	}
	return c.testNode.Call(ctx, id, method, request)
}

// loadHistory returns once the tables have all rows of the manifest.
func (c *testCluster) loadHistory() {
	running := require.Value(c.nodes[0].BeginCount(c.t.Context(), testTenant, c.readManifest(), model.AllTime))
	c.nodes[0].EndCount(c.t.Context(), &running)
}

// runBurst publishes b.N seconds of load in real time, and reports the CPU time of all nodes and the delays of the slices.
func runBurst(b *testing.B, load *burst, rangeCount int) {
	c := newBurstCluster(b, load, rangeCount)
	c.loadHistory()
	b.ResetTimer()
	var group sync.WaitGroup
	var writeCount, copyCount atomic.Int64
	start, startCPUTime, delays := time.Now(), sched.GetCPUTime(), make([]time.Duration, b.N*burstSlicesPerSecond)
	for index := range delays {
		dueTime := start.Add(time.Duration(index) * time.Second / burstSlicesPerSecond)
		time.Sleep(time.Until(dueTime))
		group.Go(func() {
			rows := load.generateRows(load.historyCount + index)
			flusherIndex, writeTime := rand.IntN(burstFlusherCount), burstWriteTime
			if flusherIndex < burstSlowFlusherCount {
				writeTime = burstSlowWriteTime
			}
			require.NoError(b, c.nodes[3+rangeCount+flusherIndex].PublishSlice(b.Context(), testTenant, c.newSource(), func(ctx context.Context, slice *Slice) error {
				writeCount.Add(1)
				kinds, err := slice.ClaimRows(ctx, rows)
				time.Sleep(writeTime)
				var rowsByKind [4][]Row
				for position, kind := range kinds {
					rowsByKind[kind] = append(rowsByKind[kind], rows[position])
				}
				copyCount.Add(int64(len(rowsByKind[KindCopy])))
				for kind, selected := range rowsByKind[:KindUnchecked+1] {
					if len(selected) > 0 {
						described := slice.NewObject()
						describeRows(&described, selected, Kind(kind))
						slice.AddObject(described, selected, model.AllTime)
					}
				}
				return err
			}))
			delays[index] = time.Since(dueTime)
		})
	}
	group.Wait()
	slices.Sort(delays)
	b.ReportMetric((sched.GetCPUTime()-startCPUTime).Seconds()/float64(b.N), "cores")
	b.ReportMetric(delays[len(delays)/2].Seconds(), "p50-s")
	b.ReportMetric(delays[len(delays)*99/100].Seconds(), "p99-s")
	b.ReportMetric(float64(writeCount.Load())/float64(len(delays)), "writes/slice")
	b.ReportMetric(float64(copyCount.Load())/float64(len(delays)*load.rowsPerSlice), "copies/row")
	c.nodes[3].mutex.Lock()
	defer c.nodes[3].mutex.Unlock()
	b.ReportMetric(float64(c.nodes[3].reportedBytes)/1e6, "MB/table")
}

// BenchmarkBurstOfOneRange has the whole load of the owner and of one table node. Run it with -benchtime 30x.
func BenchmarkBurstOfOneRange(b *testing.B) {
	runBurst(b, newBurst(burstRowsPerSlice/burstRangeCount, *burstHistory), 1)
}

// BenchmarkBurstOfAllRanges has all 3.7 million rows a second, but only 20 s of history, which take 2.5 GB.
func BenchmarkBurstOfAllRanges(b *testing.B) {
	runBurst(b, newBurst(burstRowsPerSlice, min(*burstHistory, 20*time.Second)), burstRangeCount)
}

// BenchmarkBurstOfAllCalls has all calls between the flushers, the tables and the owner, with a sixteenth of the rows.
func BenchmarkBurstOfAllCalls(b *testing.B) {
	runBurst(b, newBurst(burstRowsPerSlice/burstRangeCount, min(*burstHistory, time.Minute)), burstRangeCount)
}

// BenchmarkFailover is the time in which a new table node loads its range. It includes the generation of the rows.
func BenchmarkFailover(b *testing.B) {
	c := newBurstCluster(b, newBurst(burstRowsPerSlice/burstRangeCount, *burstHistory), 1)
	for b.Loop() {
		c.nodes[3].mutex.Lock()
		clear(c.nodes[3].tables)
		c.nodes[3].mutex.Unlock()
		c.loadHistory()
	}
}

// BenchmarkCountRows is one table node's part of a histogram: 126 tasks with 150,000 uncommitted rows together.
func BenchmarkCountRows(b *testing.B) {
	load := newBurst(burstRowsPerSlice/burstRangeCount, *burstHistory)
	c := newBurstCluster(b, load, 1)
	c.loadHistory()
	manifest, tasks := c.readManifest(), make([][]Row, 126)
	for index := range tasks {
		tasks[index] = load.generateRows(load.historyCount + index)[:150_000/len(tasks)]
	}
	for b.Loop() {
		running := require.Value(c.nodes[0].BeginCount(b.Context(), testTenant, manifest, model.AllTime))
		require.NoError(b, c.nodes[0].environment.RunTasks(len(tasks), len(tasks), func(index int) error {
			_, err := c.nodes[1].AddCountRows(b.Context(), &running, tasks[index], slices.Repeat([]uint32{uint32(index)}, len(tasks[index])))
			return err
		}))
		c.nodes[0].EndCount(b.Context(), &running)
	}
}

func BenchmarkComputeRow(b *testing.B) {
	var hasher Hasher
	hasher.SetKey(model.StreamKey("key"))
	entry := model.Entry{Line: make([]byte, 1500)}
	for b.Loop() {
		if hasher.AddEntry(&entry) {
			hasher.TakeRows()
		}
	}
}
