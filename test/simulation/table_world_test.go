package simulation

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/replica"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// The runs of table_test.go have the real table.Service, catalog and compactor on each node, but no replica and no ring.
// A record stays available to every node until a flusher has published it, and each node has its own view of the roles.
// So they reach takeovers, disagreements and resends far more often than the runs of a whole cluster.

const (
	tableTenant    = "a"
	tableNodeCount = 5
	// silenceTimeout is the transport's limit on the silence of a connection.
	silenceTimeout = 4 * time.Second
)

// tableCopy is one copy of the entry with index.
type tableCopy struct {
	index int
	level model.Level
}

type tableRecord struct {
	partition   model.PartitionID
	id          model.ID
	copies      []tableCopy
	isPublished bool
	// flushers holds the calls of PublishSlice that have had the record.
	flushers []*execution
}

// tableRoles is one node's view of the ring and of the others' health.
type tableRoles struct {
	owner      model.NodeID
	tableNodes []model.NodeID
	// usesHandover keeps the previous table nodes until those have loaded.
	usesHandover bool
}

type tableNode struct {
	world   *tableWorld
	process *process
	catalog *catalog.Catalog
	storage *compactor.Compactor
	tables  *table.Service
}

type tableWorld struct {
	*world
	horizon, maxEncodingTime time.Duration
	// forgettingRate is the share of the commits in which the root forgets the earlier records of their partitions.
	forgettingRate float64
	maxTableBytes  int64
	tableNodes     [tableNodeCount]*tableNode
	roles          [tableNodeCount]tableRoles
	// afterCommit, unless it is nil, returns the error of a commit that has applied.
	afterCommit func() error
	// timestamps and isAbandoned have an element for each entry.
	timestamps  []int64
	isAbandoned []bool
	records     []*tableRecord
	// purgedRanges holds the time ranges in which a purge may have removed entries.
	purgedRanges []model.TimeRange
	// isRolledBack is set from the restoration of an earlier root until its repair.
	isRolledBack bool
	// manifests holds each version of the manifest, oldest first. objectCopies caches the content of its objects.
	manifests    []*catalog.Manifest
	objectCopies map[catalog.ObjectID][]tableCopy
	// checkedLevels holds, for each of manifests, the level of each entry of its checked objects.
	checkedLevels []map[int]model.Level
}

func formatTableNode(host int) model.NodeID { return model.NodeID(fmt.Sprint(host)) }

func newTableWorld(seed uint64) *tableWorld {
	w := &tableWorld{
		world: newWorld(seed), horizon: time.Hour, maxEncodingTime: 15 * time.Second,
		maxTableBytes: 1 << 30, objectCopies: map[catalog.ObjectID][]tableCopy{},
	}
	w.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		return w.runBucketOperation(ctx, operation, key, func() error {
			err := apply()
			if err == nil && operation == bucket.OperationPutIf && key == catalog.ManifestKey(tableTenant) {
				w.runWithoutFaults(w.checkRoot)
			}
			return err
		})
	})
	return w
}

func (w *tableWorld) drawRoles() tableRoles {
	roles := tableRoles{owner: formatTableNode(w.random.IntN(tableNodeCount)), usesHandover: w.drawChance(0.5)}
	for range 1 + w.random.IntN(3) {
		roles.tableNodes = append(roles.tableNodes, formatTableNode(w.random.IntN(tableNodeCount)))
	}
	return roles
}

func (w *tableWorld) setAllRoles(roles tableRoles) {
	for host := range w.roles {
		w.roles[host] = roles
	}
}

// restartTableNode replaces the process on host.
func (w *tableWorld) restartTableNode(host int) {
	if previous := w.tableNodes[host]; previous != nil {
		previous.process.isKilled = true
	}
	n := &tableNode{world: w, process: &process{host: host}}
	getTime := func() time.Time { return w.getWallTime(host) }
	n.catalog = catalog.New(catalog.Config{
		Bucket: w.bucket, PageLimits: catalog.PageLimits{RootObjects: 6, LeafObjects: 8, Children: 4}, ShareRead: w.newReadSharer(),
		IsFeatureActive: func(version.Feature) bool { return true },
		Environment: &catalog.Environment{
			Incarnation: w.drawIncarnation(), Random: w.random.Uint64, Now: getTime, MonotonicNow: w.getTime, Sleep: w.sleepInEnvironment,
			Runner: parallel.Runner{IsSequential: true},
		},
	})
	n.storage = compactor.New(compactor.Config{
		Store: n.catalog.Store, NodeID: formatTableNode(host), IsOwner: func(string) bool { return true }, Logger: discardingLogger,
		CompactionInterval: time.Second, DeletionDelay: time.Second, ReadConfirmedTime: func(context.Context) (time.Time, error) { return getTime(), nil },
	})
	n.tables = table.New(table.Config{
		NodeID: formatTableNode(host), ReservationTimeout: w.reservationTimeout,
		Store: n.catalog.Store, Cluster: n, CommitChange: w.commitSlices, MaxBytes: w.maxTableBytes, Horizon: w.horizon, Logger: discardingLogger,
	})
	w.tableNodes[host] = n
	w.repeatTask(n.process, table.MaintenanceInterval, func() { n.tables.Maintain(context.Background()) })
	w.repeatTask(n.process, 3*time.Second, func() { n.tables.PreloadTables(context.Background()) })
}

// commitSlices omits the measurement of the usage, which after a rebuild reads each object, here one request at a time.
func (w *tableWorld) commitSlices(ctx context.Context, transaction *catalog.Transaction, change catalog.Change) error {
	if change.Published = (catalog.Level0Set{}); w.drawChance(w.forgettingRate) {
		for _, source := range change.Sources {
			change.Published[source.Partition] = transaction.GetSourceIDs(source.Partition)
		}
	}
	_, err := transaction.Commit(ctx, change)
	if err == nil && w.afterCommit != nil {
		return w.afterCommit()
	}
	return err
}

func (n *tableNode) GetOwner(string) model.NodeID { return n.world.roles[n.process.host].owner }

func (n *tableNode) ChooseTableNodes(_ string, current, previousNext []model.NodeID, isLoaded []bool) (nodes, next []model.NodeID) {
	roles := n.world.roles[n.process.host]
	isReady := slices.Equal(roles.tableNodes, current) || slices.Equal(roles.tableNodes, previousNext) && !slices.Contains(isLoaded, false)
	if roles.usesHandover && len(current) > 0 && !isReady {
		return current, roles.tableNodes
	}
	return roles.tableNodes, nil
}

func (n *tableNode) ListWorkers(_ string, placementKeys []uint64) (workers []model.NodeID) {
	for _, key := range placementKeys {
		workers = append(workers, formatTableNode(int(key%tableNodeCount)))
	}
	return workers
}

func (n *tableNode) IsReachable(id model.NodeID) bool {
	return n.world.isConnected(n.process.host, int(id[0]-'0'))
}

// Call fails like the transport: after a silence, and whether or not the handler runs.
func (n *tableNode) Call(_ context.Context, id model.NodeID, method transport.Method, request []byte) (response []byte, err error) {
	w, host := n.world, int(id[0]-'0')
	w.await(func(resume func()) {
		var handler *execution
		isDone := false
		finish := func(received []byte, failure error) {
			if !isDone {
				isDone, response, err = true, received, failure
				resume()
			}
		}
		var checkSilence func()
		checkSilence = func() {
			if handler != nil && handler.isRunning() && handler.owner.pausedUntil <= w.now && n.IsReachable(id) {
				w.schedule(n.process, silenceTimeout, checkSilence)
			} else {
				w.schedule(n.process, time.Second, func() { finish(nil, errTimeout) })
			}
		}
		w.schedule(n.process, silenceTimeout, checkSilence)
		w.transmit(storageMessage, n.process.host, host, func() {
			if target := w.tableNodes[host]; handler == nil {
				handler = w.startTask(target.process, func() {
					reply, failure := target.tables.ListHandlers()[method](context.Background(), request)
					w.transmit(replyMessage, host, n.process.host, func() { finish(reply, failure) })
				}).execution
			}
		})
	})
	return response, err
}

func (w *tableWorld) newRun(stored tableCopy) model.Run {
	line := binary.LittleEndian.AppendUint32(nil, uint32(stored.index))
	return model.Run{Key: streamKeys[0], Entries: []model.Entry{{Timestamp: w.timestamps[stored.index], Line: line, Level: stored.level}}}
}

func (w *tableWorld) computeRows(copies []tableCopy) (rows []table.Row) {
	var hasher table.Hasher
	for _, stored := range copies {
		rows = hasher.AppendRows(rows, w.newRun(stored))
	}
	return rows
}

// sortCopies returns copies in the order of an object, with one copy of each entry.
func (w *tableWorld) sortCopies(copies []tableCopy) []tableCopy {
	slices.SortStableFunc(copies, func(a, b tableCopy) int { return cmp.Compare(w.timestamps[a.index], w.timestamps[b.index]) })
	return slices.CompactFunc(copies, func(a, b tableCopy) bool { return a.index == b.index })
}

// flushRecords publishes records, which have one partition.
func (n *tableNode) flushRecords(records []*tableRecord) {
	w, source := n.world, catalog.Source{Partition: records[0].partition}
	for _, record := range records {
		source.IDs.Add(record.id)
	}
	writeCount := 0
	err := n.tables.PublishSlice(context.Background(), tableTenant, source, func(ctx context.Context, slice *table.Slice) error {
		if writeCount++; writeCount > 1 {
			w.countEvent("a slice is written again")
		}
		var copies []tableCopy
		for _, record := range records {
			if slice.Source.IDs.Contains(record.id) {
				copies = append(copies, record.copies...)
			}
		}
		return n.writeSlice(ctx, slice, w.sortCopies(copies))
	})
	w.logEvent("host %d ends %v after %d writes: %v", n.process.host, source, writeCount, err)
	if partial, isPartial := errors.AsType[*replica.PublishedRecordsError](err); isPartial {
		w.countEvent("a slice omits reserved records")
		source.IDs = partial.IDs
	} else if err != nil {
		w.countEvent("a slice fails")
		return
	}
	for _, record := range records {
		record.isPublished = record.isPublished || source.IDs.Contains(record.id)
	}
	w.runWithoutFaults(w.checkRoot)
}

func (n *tableNode) writeSlice(ctx context.Context, slice *table.Slice, copies []tableCopy) error {
	w := n.world
	kinds, err := slice.ClaimRows(ctx, w.computeRows(copies))
	if err != nil {
		return err
	}
	if slices.Contains(kinds, table.KindCommitted) {
		w.countEvent("a write omits the entries that its slice has committed")
	}
	w.logEvent("host %d claims %v: entries %v have the kinds %v", n.process.host, slice.Source, copies, kinds)
	w.sleep(w.drawDuration(0, drawElement(w.random, 100*time.Millisecond, time.Second, time.Second, w.maxEncodingTime)))
	// No object spans midnight, which is the epoch.
	for run := range 2 * table.KindCommitted {
		kind, isBeforeEpoch := run/2, run%2 == 0
		var selected []tableCopy
		for index, stored := range copies {
			if kinds[index] == kind && (w.timestamps[stored.index] < 0) == isBeforeEpoch {
				selected = append(selected, stored)
			}
		}
		if len(selected) == 0 {
			continue
		}
		object, writer := slice.NewObject(), block.NewObjectWriter(nil, block.WriterOptions{})
		for _, stored := range selected {
			w.checkError(writer.WriteRun(w.newRun(stored)))
		}
		info, err := writer.EndSection(tableTenant)
		w.checkError(err)
		data, _, err := writer.Finish()
		object.Section, object.Size, object.SortedRun = info.Section, int64(len(data)), w.random.Uint64()
		object.IsChecked, object.IsSpare = kind == table.KindNew, kind == table.KindCopy
		w.checkError(cmp.Or(err, merge.DescribeBlocks(&object, block.NewBytesReader(data, 0))))
		if err := w.bucket.Put(ctx, object.Key(), data); err != nil {
			return err
		}
		w.countEvent([]string{"a checked object is written", "a spare object is written", "an unchecked object is written"}[kind])
		slice.AddObject(object, w.computeRows(selected), model.AllTime)
	}
	return nil
}

// readCopies returns the content of a listed object, which must exist (I7).
func (w *tableWorld) readCopies(object *catalog.Object, isStored map[string]bool) []tableCopy {
	if !isStored[object.Key()] {
		w.fail("the manifest lists the missing object %s", object.Key())
		return nil
	}
	if w.objectCopies[object.ID] == nil {
		source, err := w.openSection(object.Key(), object.Section)
		w.checkError(err)
		merged := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime})
		defer merged.Close()
		for merged.Next() {
			for _, stored := range merged.Run().Entries {
				w.objectCopies[object.ID] = append(w.objectCopies[object.ID], tableCopy{int(binary.LittleEndian.Uint32(stored.Line)), stored.Level})
			}
		}
	}
	return w.objectCopies[object.ID]
}

func (w *tableWorld) isPurged(stored tableCopy) bool {
	return slices.ContainsFunc(w.purgedRanges, func(purged model.TimeRange) bool { return purged.Contains(w.timestamps[stored.index]) })
}

// checkRoot checks I7, I13 and I14, and that the manifest has the entries of all published records.
func (w *tableWorld) checkRoot() {
	if w.isRolledBack {
		return
	}
	manifest, err := w.checkerCatalog.ReadUnverifiedManifest(context.Background(), tableTenant)
	w.checkError(err)
	objects, err := manifest.ListObjects(context.Background(), model.AllTime)
	w.checkError(err)
	isStored, isListed, isCounted, checkedLevels := map[string]bool{}, map[string]bool{}, map[int]bool{}, map[int]model.Level{}
	for _, key := range w.listKeys("tenants/") {
		isStored[key] = true
	}
	var spareCopies []tableCopy
	for _, object := range objects {
		if isListed[object.Key()] {
			w.fail("the manifest lists object %s twice", object.Key())
		}
		isListed[object.Key()] = true
		for _, stored := range w.readCopies(&object, isStored) {
			if _, isChecked := checkedLevels[stored.index]; isChecked && object.IsChecked {
				w.fail("I13: two checked objects of version %d have entry %d", manifest.Version(), stored.index)
			} else if object.IsChecked {
				checkedLevels[stored.index] = stored.level
			}
			if isCounted[stored.index] = isCounted[stored.index] || !object.IsSpare; object.IsSpare {
				spareCopies = append(spareCopies, stored)
			}
		}
	}
	isNew := len(w.manifests) == 0 || !manifest.HasSameRoot(w.manifests[len(w.manifests)-1])
	for _, stored := range spareCopies {
		if !isCounted[stored.index] && !w.isPurged(stored) {
			w.fail("I14: only spare objects of version %d have entry %d", manifest.Version(), stored.index)
		}
	}
	for _, record := range w.records {
		for _, stored := range record.copies {
			if record.isPublished && !isCounted[stored.index] && !w.isAbandoned[stored.index] && !w.isPurged(stored) {
				w.fail("version %d lacks entry %d of a published record", manifest.Version(), stored.index)
			}
		}
	}
	if isNew {
		w.manifests, w.checkedLevels = append(w.manifests, manifest), append(w.checkedLevels, checkedLevels)
	}
}

// runCount counts some records on a recent version of the manifest. It repeats some tasks, as a hedge does, and uses the
// reply to either attempt.
func (n *tableNode) runCount() {
	w, ctx := n.world, context.Background()
	if len(w.manifests) == 0 {
		return
	}
	manifestIndex := max(len(w.manifests)-1-drawElement(w.random, 0, 0, 1, 5, 20), 0)
	running, err := n.tables.BeginCount(ctx, tableTenant, w.manifests[manifestIndex], model.AllTime)
	defer n.tables.EndCount(ctx, &running)
	if err != nil {
		return
	}
	var sources [][]tableCopy
	for _, record := range w.records[max(len(w.records)-30, 0):] {
		copies := slices.DeleteFunc(slices.Clone(record.copies), func(stored tableCopy) bool { return !running.TimeRange.Contains(w.timestamps[stored.index]) })
		if len(copies) > 0 && w.drawChance(0.4) {
			sources = append(sources, copies)
		}
	}
	kinds := make([][]table.Kind, len(sources))
	_ = w.runConcurrently(ctx, 2*len(sources), func(_ context.Context, attempt int) error {
		index := attempt / 2
		if attempt%2 == 1 && w.drawChance(0.6) {
			return nil
		}
		w.sleep(w.drawDuration(0, drawElement(w.random, 10*time.Millisecond, 10*time.Millisecond, 4*time.Second)))
		sourceIndexes := slices.Repeat([]uint32{uint32(index)}, len(sources[index]))
		if reply, err := n.tables.AddCountRows(ctx, &running, w.computeRows(sources[index]), sourceIndexes); err == nil {
			kinds[index] = reply
		}
		return nil
	})
	if len(sources) > 0 && !slices.ContainsFunc(kinds, func(reply []table.Kind) bool { return reply == nil }) {
		w.checkCount(w.checkedLevels[manifestIndex], sources, kinds)
	}
}

// checkCount requires that the checked objects and the new rows together have each entry of sources once, and that a
// count is void exactly if the copies of an entry have different levels.
func (w *tableWorld) checkCount(checkedLevels map[int]model.Level, sources [][]tableCopy, kinds [][]table.Kind) {
	countedLevels := maps.Clone(checkedLevels)
	for sourceIndex, copies := range sources {
		for index, stored := range copies {
			if kinds[sourceIndex][index] != table.KindNew {
				continue
			}
			if _, isCounted := countedLevels[stored.index]; isCounted {
				w.fail("a count has entry %d twice", stored.index)
			}
			countedLevels[stored.index] = stored.level
		}
	}
	for sourceIndex, copies := range sources {
		for index, stored := range copies {
			level, isCounted := countedLevels[stored.index]
			if kind := kinds[sourceIndex][index]; !isCounted || (kind == table.KindUnchecked) != (level != stored.level) {
				w.fail("a count lacks entry %d, or gives its copy with level %s the kind %d", stored.index, stored.level, kind)
			} else if kind != table.KindNew {
				w.countEvent([]string{table.KindCopy: "a count omits a copy", table.KindUnchecked: "a count finds two levels"}[kind])
			}
		}
	}
}
