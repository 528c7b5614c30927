package table

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/catalog"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/require"
)

func TestConcurrentSlicesCheckEachEntryOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	var group sync.WaitGroup
	for index := range 20 {
		group.Go(func() { c.publishRun(newRun(100*index, 100*index+300)) })
	}
	group.Wait()
	var checkedCount, spareCount int64
	for _, object := range c.listObjects() {
		if object.IsChecked {
			checkedCount += object.Section.EntryCount
		} else if object.IsSpare {
			spareCount += object.Section.EntryCount
		}
	}
	require.Equal(t, [2]int64{2200, 20*300 - 2200}, [2]int64{checkedCount, spareCount})
}

func TestNewTableLoadsCachedRowsAndDecodesLostOnes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6, nil)
	c.publishRun(newRun(0, 500))
	worker, checked := c.nodes[0], newObject(&c.listObjects()[0])
	c.setTableNodes(3)
	require.Equal(t, [3]int{KindCopy: 100}, c.publishRun(newRun(0, 100)))
	require.Equal(t, 0, testutil.ToFloat64(worker.metrics.decodedRows))

	worker.config.DiskCache.Write(checked.getRowsKey(), []diskcache.Range{{Offset: 100, Data: []byte("corrupt")}}, time.Hour)
	c.setTableNodes(4, 5, 5)
	require.Equal(t, [3]int{KindNew: 100, KindCopy: 500}, c.publishRun(newRun(0, 600)))
	if actual := testutil.ToFloat64(worker.metrics.decodedRows); actual < 500 {
		t.Errorf("the worker has decoded %v rows, expected the 500 of the object", actual)
	}
	tenant, _ := catalog.ParseKeyTenant(checked.getRowsKey())
	require.Equal(t, testTenant, tenant) // An erasure selects the cached files of a tenant by that.
}

func TestUnreadableObjectMovesTheHorizon(t *testing.T) {
	t.Parallel()
	for name, damageObject := range map[string]func(*testCluster, *catalog.Object) error{
		"missing": func(c *testCluster, object *catalog.Object) error { return c.bucket.Delete(t.Context(), object.Key()) },
		"corrupt": func(c *testCluster, object *catalog.Object) error {
			return c.bucket.Put(t.Context(), object.Key(), make([]byte, object.Section.Offset+object.Section.Length))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4, nil)
			c.publishRun(newRun(0, 500))
			damaged := &c.listObjects()[0]
			require.NoError(t, damageObject(c, damaged))
			c.nodes[0].config.DiskCache.Remove(new(newObject(damaged)).getRowsKey())
			c.setTableNodes(3)
			require.Equal(t, [3]int{KindNew: 100, KindUnchecked: 100}, c.publishRun(newRun(400, 600)))
		})
	}
}

func TestMemoryShortageShortensTheHorizon(t *testing.T) {
	t.Parallel()
	const maxBytes, entryCount = 1 << 20, 60_000
	c := newTestCluster(t, 3, func(config *Config, _ *catalog.Config) { config.MaxBytes, config.Horizon = maxBytes, time.Hour })
	c.setTableNodes(1)
	for start := 0; start < entryCount; start += entryCount / 6 {
		require.Equal(t, [3]int{KindNew: entryCount / 6}, c.publishRun(newRun(start, start+entryCount/6)))
	}
	served := require.Value(c.nodes[1].ensureTable(tableKey{Tenant: testTenant, Range: Range{Count: 1}}))
	if actual := served.byteCount.Load(); actual > maxBytes || actual < maxBytes/2 {
		t.Errorf("the table has %d bytes, expected at most %d and over half of that", actual, maxBytes)
	}
	require.Equal(t, [3]int{KindUnchecked: 100}, c.publishRun(newRun(0, 100)))
	require.Equal(t, [3]int{KindCopy: 100}, c.publishRun(newRun(entryCount-100, entryCount)))

	// Once all has expired, the count of bytes must be back at 0.
	c.waitUntilOwnerIsIdle()
	served.mutex.Lock()
	served.current = nil
	served.raiseHorizon(time.Now().Unix())
	served.mutex.Unlock()
	for _, delay := range []time.Duration{time.Hour, 2 * time.Hour} {
		served.removeExpired(time.Now().Add(delay))
	}
	require.Equal(t, 0, served.byteCount.Load())
}

func TestLargeTableDoesNotEvictASmallOne(t *testing.T) {
	s := newTestCluster(t, 1, func(config *Config, _ *catalog.Config) { config.MaxBytes = 1 << 20 }).nodes[0]
	tables := map[int]*servedTable{}
	for _, rowCount := range []int{5000, 50_000} {
		served := require.Value(s.ensureTable(tableKey{Tenant: string(rune(rowCount)), Range: Range{Count: 1}}))
		rows := new(Hasher).AppendRows(nil, newRun(0, rowCount))
		served.addUploadedRows(&uploadRequest{Objects: []uploadedRows{{Rows: divideRows(rows, 1)[0].batch}}}, time.Now())
		tables[rowCount] = served
	}
	s.limitMemory()
	if small, large := tables[5000].horizon, tables[50_000].horizon; small > testStart.Unix() || large <= testStart.Unix() {
		t.Errorf("the horizons are %d and %d; expected only that of the large table to pass %d", small, large, testStart.Unix())
	}
}

func TestDeltaOfAnotherBaseIsRefused(t *testing.T) {
	newRoot := func(sequences ...uint64) *rootDelta {
		listing := &rootDelta{}
		for _, sequence := range sequences {
			listing.Added = append(listing.Added, object{ID: catalog.ObjectID{Sequence: sequence}})
			listing.Name.Digest.add(hashObjectID(catalog.ObjectID{Sequence: sequence}))
		}
		return listing
	}
	table, base, next := newTable(0), newRoot(1, 2, 4, 6), newRoot(0, 2, 3, 4, 7)
	delta := next.subtractBase(base)
	require.ErrorIs(t, table.addRoot(delta, time.Now()), errUnknownRoot)
	require.NoError(t, table.addRoot(base, time.Now()))
	wrong := *delta
	wrong.RemovedIndexes = wrong.RemovedIndexes[1:]
	require.ErrorIs(t, table.addRoot(&wrong, time.Now()), errUnknownRoot)
	require.NoError(t, table.addRoot(delta, time.Now()))
	for index, listed := range table.current.objects {
		require.Equal(t, next.Added[index].ID.Sequence, listed.object.ID.Sequence)
	}
}

// The clock of an older root's sender may be ahead, so that its list begins after the table's horizon.
func TestCountBeginsAfterTheListOfItsRoot(t *testing.T) {
	table, older := newTable(0), rootName{MinSecond: 200, Version: 1}
	for _, name := range []rootName{{MinSecond: 100, Version: 2}, older} {
		require.NoError(t, table.addRoot(&rootDelta{Name: name}, time.Now()))
	}
	require.Equal(t, 200, require.Value(table.beginCount(1, older, secondRange{Max: 1000}, time.Now())).MinSecond)
}

func TestSliceWithWrongRowsIsRefused(t *testing.T) {
	c := newTestCluster(t, 3, nil)
	err := c.nodes[0].PublishSlice(t.Context(), testTenant, c.newSource(), func(ctx context.Context, slice *Slice) error {
		rows, object := new(Hasher).AppendRows(nil, newRun(0, 10)), slice.NewObject()
		_, err := slice.ClaimRows(ctx, rows)
		object.Section.EntryCount, object.IsChecked = 10, true
		slice.AddObject(object, rows[1:], model.AllTime)
		return err
	})
	require.ErrorContains(t, err, "9 rows for 10 entries")
}

func TestDividedRowsKeepTheirIndexes(t *testing.T) {
	random, rows := rand.New(rand.NewPCG(1, 1)), make([]Row, 1000)
	for index := range rows {
		rows[index] = Row{Second: random.Int64N(20) - 10, Digest: newDigest(uint64(index)), Level: model.Level(index % 8)}
	}
	restored, whole := make([]Row, len(rows)), divideRows(rows, 1)[0].batch
	for rangeIndex, part := range divideRows(rows, 5) {
		require.Equal(t, require.Value(encodeMessage(part.batch)), require.Value(encodeMessage(whole.selectRange(Range{Index: rangeIndex, Count: 5}))))
		require.Equal(t, part.batch, whole.divideByRange(5)[rangeIndex])
		for _, group := range part.batch {
			for index := range group.countRows() {
				digest, level := group.getRow(index)
				restored[part.indexes[0]], part.indexes = Row{group.Second, *digest, level}, part.indexes[1:]
			}
		}
	}
	require.Equal(t, rows, restored)
}

func TestDigestCoversExactlyTheIdentity(t *testing.T) {
	entry := model.Entry{Timestamp: -1, Line: []byte("line"), Metadata: model.AppendMetadataPair(nil, "a", "b"), Origin: 2, Occurrence: 3}
	computeRow := func(key string, modify func(*model.Entry)) Row {
		changed := entry
		modify(&changed)
		return new(Hasher).AppendRows(nil, model.Run{Key: model.StreamKey(key), Entries: []model.Entry{changed}})[0]
	}
	original := computeRow("key", func(*model.Entry) {})
	require.Equal(t, -1, original.Second)
	require.Equal(t, "e2a5249cc1ebce8e336e1d7a4fd6622c", hex.EncodeToString(original.Digest[:]))
	require.Equal(t, original, computeRow("key", func(e *model.Entry) { e.Arrival, e.ResendDelay, e.Position = 1, 1, 1 }))
	digests := map[Digest]bool{original.Digest: true, computeRow("other", func(*model.Entry) {}).Digest: true}
	for _, modify := range []func(*model.Entry){
		func(e *model.Entry) { e.Timestamp-- }, func(e *model.Entry) { e.Origin++ }, func(e *model.Entry) { e.Occurrence++ },
		func(e *model.Entry) { e.Line = nil }, func(e *model.Entry) { e.Metadata = nil },
		func(e *model.Entry) { e.Line, e.Metadata = append(e.Metadata[:4:4], e.Line...), nil },
	} {
		digests[computeRow("key", modify).Digest] = true
	}
	require.Equal(t, 8, len(digests))
}

func TestMessageEncodings(t *testing.T) {
	goldentest.RequireMessage[tableRequest[claimRequest]](t, "claim-request.cbor")
	goldentest.RequireMessage[uploadRequest](t, "upload-request.cbor")
	goldentest.RequireMessage[validationRequest](t, "validation-request.cbor")
	goldentest.RequireMessage[tableReply[[]finding]](t, "validation-reply.cbor")
	goldentest.RequireMessage[countBeginRequest](t, "count-begin-request.cbor")
	goldentest.RequireMessage[countState](t, "count-begin-reply.cbor")
	goldentest.RequireMessage[countRequest](t, "count-request.cbor")
	goldentest.RequireMessage[objectRowsRequest](t, "object-rows-request.cbor")
	goldentest.RequireMessage[objectRows](t, "object-rows-reply.cbor")
	goldentest.RequireMessage[ownerRequest](t, "owner-request.cbor")
	goldentest.RequireMessage[reservationRequest](t, "reservation-request.cbor")
	goldentest.RequireMessage[reservationReply](t, "reservation-reply.cbor")
	goldentest.RequireMessage[commitRequest](t, "commit-request.cbor")
	goldentest.RequireMessage[commitReply](t, "commit-reply.cbor")
}
