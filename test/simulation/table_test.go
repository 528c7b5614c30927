package simulation

import (
	"context"
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/purge"
	"ringlog/internal/storage/table"
)

var tableSeedCount = flag.Int("table-seeds", 150, "number of seeds of TestTableUnderRandomFaults")

// tableWorkload is the shares of the irregular events.
type tableWorkload struct {
	resendRate, lateRate, otherLevelRate, takeoverRate float64
}

// addRecord adds a record with new entries and with copies of earlier ones, in any batching.
func (w *tableWorld) addRecord(load tableWorkload) {
	record := &tableRecord{partition: model.PartitionID(w.random.IntN(3)), id: model.ID{Sequence: 1}}
	for _, earlier := range w.records {
		if earlier.partition == record.partition {
			record.id.Sequence++
		}
	}
	for range 1 + w.random.IntN(4) {
		added := tableCopy{index: len(w.timestamps)}
		if added.index > 0 && w.drawChance(load.resendRate) {
			added.index -= 1 + w.random.IntN(min(added.index, drawElement(w.random, 5, 20, 200)))
			if w.drawChance(load.otherLevelRate) {
				added.level = model.LevelError
			}
		} else {
			timestamp := w.getTime()
			if w.drawChance(load.lateRate) {
				timestamp = timestamp.Add(w.drawDuration(-40*time.Second, 5*time.Second))
			}
			// The index makes the timestamps distinct.
			w.timestamps = append(w.timestamps, timestamp.Truncate(time.Millisecond).UnixNano()+int64(added.index))
			w.isAbandoned = append(w.isAbandoned, false)
		}
		record.copies = append(record.copies, added)
	}
	record.copies = w.sortCopies(record.copies)
	w.records = append(w.records, record)
}

// startFlush publishes the waiting records of a partition on a random node. A takeover includes some that are in progress.
func (w *tableWorld) startFlush(takeoverRate float64) {
	partition, isTakeover := model.PartitionID(w.random.IntN(3)), w.drawChance(takeoverRate)
	var selected []*tableRecord
	for _, record := range w.records {
		isRunning := slices.ContainsFunc(record.flushers, (*execution).isRunning)
		if record.partition == partition && !record.isPublished && (!isRunning || isTakeover && w.drawChance(0.8)) {
			if selected = append(selected, record); isRunning {
				w.countEvent("a flusher takes over from a running one")
			}
		}
	}
	if len(selected) > 0 {
		n := w.drawTableNode()
		flusher := w.startTask(n.process, func() { n.flushRecords(selected) }).execution
		for _, record := range selected {
			record.flushers = append(record.flushers, flusher)
		}
	}
}

func (w *tableWorld) drawTableNode() *tableNode { return w.tableNodes[w.random.IntN(tableNodeCount)] }

// startJob runs job on a random node. Its errors are those of the injected faults.
func (w *tableWorld) startJob(event string, job func(context.Context, *tableNode) error) {
	n := w.drawTableNode()
	w.storageJobs = append(w.storageJobs, w.startTask(n.process, func() {
		if job(context.Background(), n) == nil {
			w.countEvent(event)
		}
	}).execution)
}

// abandonObject removes one of the latest objects from the manifest, as an operator does after its loss.
func (w *tableWorld) abandonObject(ctx context.Context, n *tableNode) error {
	transaction, err := n.catalog.Begin(ctx, tableTenant)
	if err != nil {
		return err
	}
	objects, err := transaction.ListObjects(ctx, model.TimeRange{Min: w.getTime().Add(-10 * time.Second).UnixNano(), Max: model.AllTime.Max})
	if err != nil || len(objects) == 0 {
		return errTimeout
	}
	lost := drawElement(w.random, objects...)
	if w.objectCopies[lost.ID] == nil {
		return errTimeout // checkRoot reads no object while isRolledBack is set.
	}
	for _, stored := range w.objectCopies[lost.ID] {
		w.isAbandoned[stored.index] = true
	}
	_, err = transaction.Commit(ctx, catalog.Change{Remove: []catalog.Object{lost}, MeasureCredit: merge.ComputeMaxRemovalCredit, IsDataLoss: true})
	return err
}

// purgeEntries removes the stored copies of up to a second of the latest entries. Later copies of them are new again.
func (w *tableWorld) purgeEntries(ctx context.Context, n *tableNode) error {
	start := w.getTime().Add(-w.drawDuration(0, 10*time.Second)).UnixNano()
	deletion := model.Deletion{Query: `{app=~".+"}`, TimeRange: model.TimeRange{Min: start, Max: start + int64(w.drawDuration(0, time.Second))}}
	w.purgedRanges = append(w.purgedRanges, deletion.TimeRange)
	removedCount, err := n.storage.PurgeTenant(ctx, purge.Job{Tenant: tableTenant, Deletions: model.Deletions{deletion}, DeletionDelay: time.Second})
	if err == nil && removedCount == 0 {
		return errTimeout
	}
	return err
}

// rollBackManifest restores one of the latest roots, which repeats its version, and later repairs that with a rebuild.
func (w *tableWorld) rollBackManifest() {
	key := catalog.ManifestKey(tableTenant)
	if len(w.versions[key]) < 2 || w.isRolledBack {
		return
	}
	w.isRolledBack = true
	w.runWithoutFaults(func() { w.rollBack(key, max(len(w.versions[key])-2-w.random.IntN(4), 0)) })
	var rebuild *execution
	rebuildTime, isRepaired := w.now+w.drawDuration(0, 5*time.Second), false
	w.repeat(nil, time.Second, func() {
		if !isRepaired && w.now >= rebuildTime && (rebuild == nil || !rebuild.isRunning()) {
			w.startJob("a rollback is repaired", func(ctx context.Context, n *tableNode) error {
				err := n.storage.RebuildManifest(ctx, tableTenant)
				if err == nil {
					isRepaired, w.isRolledBack = true, false
					w.runWithoutFaults(w.checkRoot)
				}
				return err
			})
			rebuild = w.storageJobs[len(w.storageJobs)-1]
		}
	})
}

func (w *tableWorld) listTableFaults() []func() {
	drawHost := func() int { return w.random.IntN(tableNodeCount) }
	return []func(){
		func() { w.restartTableNode(drawHost()) },
		func() { w.drawTableNode().process.pausedUntil = w.now + w.drawDuration(0, 20*time.Second) },
		// A change of the ring reaches the nodes one after another.
		func() {
			roles := w.drawRoles()
			for host := range w.roles {
				w.schedule(nil, w.drawDuration(0, 5*time.Second), func() { w.roles[host] = roles })
			}
		},
		func() { w.roles[drawHost()] = w.drawRoles() },
		func() { w.roles[drawHost()].owner = formatTableNode(drawHost()) },
		func() {
			from, to := drawHost(), drawElement(w.random, drawHost(), bucketHost)
			w.cutCounts[from][to]++
			w.schedule(nil, w.drawDuration(0, 15*time.Second), func() { w.cutCounts[from][to]-- })
		},
		func() { w.clockErrors[drawHost()] = w.drawDuration(-20*time.Second, 20*time.Second) },
		func() { w.startJob("an object is abandoned", w.abandonObject) },
		func() { w.startJob("entries are purged", w.purgeEntries) },
		w.rollBackManifest,
		func() {
			w.startJob("the manifest is compacted", func(ctx context.Context, n *tableNode) error {
				return n.storage.RunTask(ctx, compactor.Task{Tenants: []string{tableTenant}, DeletionDelay: drawElement(w.random, 0, time.Second)})
			})
		},
		func() {
			w.startJob("garbage is collected", func(ctx context.Context, n *tableNode) error { return n.storage.CollectGarbage(ctx) })
		},
		func() {
			w.startJob("the manifest is rebuilt", func(ctx context.Context, n *tableNode) error { return n.storage.RebuildManifest(ctx, tableTenant) })
		},
	}
}

// runTableSeed runs a random workload, with random faults if hasFaults is set, and requires that all records are then published.
func runTableSeed(seed uint64, hasFaults bool) (w *tableWorld) {
	w = newTableWorld(seed)
	defer w.stopTasks()
	defer func() {
		if value := recover(); value != nil {
			w.fail("panic: %v\n%s", value, debug.Stack())
		}
	}()
	load := tableWorkload{resendRate: drawElement(w.random, 0.1, 0.3, 0.6), lateRate: 0.15}
	var faults []func()
	rates := []*float64{&w.lossRate, &w.delayRate, &w.bucketFailureRate, &w.bucketRepetitionRate}
	if hasFaults {
		load.otherLevelRate, load.takeoverRate = 0.05, drawElement(w.random, 0, 0.1, 0.5)
		w.horizon, w.maxTableBytes = drawElement(w.random, 4*time.Second, 15*time.Second, time.Minute), drawElement[int64](w.random, 12<<10, 1<<30, 1<<30)
		// Without reservations, two slices often have a common record.
		w.forgettingRate, w.reservationTimeout = drawElement(w.random, 0, 0.5), drawElement(w.random, time.Nanosecond, table.DefaultReservationTimeout)
		faults = slices.DeleteFunc(w.listTableFaults(), func(func()) bool { return w.drawChance(0.5) })
		for _, rate := range rates {
			*rate = drawElement(w.random, 0, 0, 0.01, 0.05)
		}
	}
	w.setAllRoles(w.drawRoles())
	for host := range tableNodeCount {
		w.restartTableNode(host)
	}
	isRunning := true
	repeatWhileRunning := func(interval time.Duration, action func()) {
		w.repeat(nil, interval, func() {
			if isRunning {
				action()
			}
		})
	}
	repeatWhileRunning(300*time.Millisecond, func() { w.addRecord(load) })
	repeatWhileRunning(time.Second, func() {
		n := w.drawTableNode()
		w.startTask(n.process, n.runCount)
	})
	if len(faults) > 0 {
		repeatWhileRunning(w.drawDuration(time.Second, 4*time.Second), func() { drawElement(w.random, faults...)() })
	}
	w.repeat(nil, 400*time.Millisecond, func() { w.startFlush(load.takeoverRate) })
	w.runFor(faultPeriod)

	isRunning, load.takeoverRate, w.maxEncodingTime = false, 0, time.Second
	for _, rate := range rates {
		*rate = 0
	}
	w.runFor(5 * time.Second)
	w.setAllRoles(w.roles[0])
	w.require("the jobs end", w.runUntil(10*time.Minute, func() bool {
		return !w.isRolledBack && !slices.ContainsFunc(w.storageJobs, (*execution).isRunning)
	}))
	// That is less than the time after which a flusher gives up a slice, so a deadlock among slices shows.
	w.require("all records are published", w.runUntil(55*time.Second, func() bool {
		return w.violation != nil || !slices.ContainsFunc(w.records, func(record *tableRecord) bool { return !record.isPublished })
	}))
	return w
}

// runTableSeeds returns the counts of the events of all runs.
func runTableSeeds(t *testing.T, count int, hasFaults bool) map[string]int {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // The live heap is small.
	var mutex sync.Mutex
	eventCounts := map[string]int{}
	_ = parallel.Runner{}.RunTasks(count, runtime.GOMAXPROCS(0), func(index int) error {
		if t.Failed() {
			return nil
		}
		seed := *firstSeed + uint64(index)
		w := runTableSeed(seed, hasFaults)
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range w.eventCounts {
			eventCounts[name] += count
		}
		return nil
	})
	for _, name := range slices.Sorted(maps.Keys(eventCounts)) {
		t.Logf("%9d times: %s", eventCounts[name], name)
	}
	return eventCounts
}

func TestTableUnderRandomFaults(t *testing.T) {
	eventCounts := runTableSeeds(t, *tableSeedCount, true)
	for _, name := range []string{
		"a spare object is written", "an unchecked object is written", "a slice is written again", "a flusher takes over from a running one",
		"a count omits a copy", "a count finds two levels", "an object is abandoned", "the manifest is compacted", "garbage is collected",
		"the manifest is rebuilt", "entries are purged", "a rollback is repaired", "a slice omits reserved records",
		"a write omits the entries that its slice has committed",
	} {
		if eventCounts[name] == 0 && *tableSeedCount >= 100 {
			t.Errorf("in none of %d seeds %s", *tableSeedCount, name)
		}
	}
}

// A slice may take 15 s to encode, which is longer than a claim lasts without its renewal.
func TestTableWithoutFaultsEncodesEachEntryOnce(t *testing.T) {
	eventCounts := runTableSeeds(t, 20, false)
	for name, isExpected := range map[string]bool{
		"a spare object is written": true, "a count omits a copy": true,
		"a slice is written again": false, "a slice fails": false, "an unchecked object is written": false,
	} {
		if (eventCounts[name] > 0) != isExpected {
			t.Errorf("%d times: %s", eventCounts[name], name)
		}
	}
}

// Only a slice whose copies were claimed by the dead flusher is written again, and neither leaves an unchecked object.
func TestTableSliceWhoseHolderIsNeverCommittedChecksItsCopies(t *testing.T) {
	for _, isClaimExpired := range []bool{false, true} {
		w := newTableWorld(1)
		defer w.stopTasks()
		w.maxEncodingTime = time.Second
		w.setAllRoles(tableRoles{owner: formatTableNode(0), tableNodes: []model.NodeID{formatTableNode(1)}})
		for host := range tableNodeCount {
			w.restartTableNode(host)
		}
		w.addRecord(tableWorkload{})
		record, claimant, flusher := w.records[0], w.tableNodes[2], w.tableNodes[3]
		w.startTask(claimant.process, func() {
			source := catalog.Source{Partition: record.partition + 1}
			source.IDs.Add(record.id)
			w.checkError(claimant.tables.PublishSlice(context.Background(), tableTenant, source, func(ctx context.Context, slice *table.Slice) error {
				_, err := slice.ClaimRows(ctx, w.computeRows(record.copies))
				w.sleep(time.Hour)
				return err
			}))
		})
		w.runFor(time.Second)
		claimant.process.isKilled = true
		if isClaimExpired {
			w.runFor(30 * time.Second)
		}
		w.startTask(flusher.process, func() { flusher.flushRecords(w.records) })
		w.runFor(30 * time.Second)
		isChecked := record.isPublished && len(w.checkedLevels[len(w.checkedLevels)-1]) == len(record.copies)
		if w.violation != nil || !isChecked || (w.eventCounts["a slice is written again"] == 0) != isClaimExpired {
			t.Errorf("isClaimExpired %t: isPublished %t, events %v, violation %v", isClaimExpired, record.isPublished, w.eventCounts, w.violation)
		}
	}
}

// The owner's PUT applies, but times out. Meanwhile another owner's root forgets the slice's record.
func TestTableCommitWithAnUnknownOutcomeIsNotRepeated(t *testing.T) {
	w := newTableWorld(1)
	defer w.stopTasks()
	w.maxEncodingTime, w.horizon, w.forgettingRate = time.Second, 4*time.Second, 1
	w.setAllRoles(tableRoles{owner: formatTableNode(0), tableNodes: []model.NodeID{formatTableNode(1)}})
	w.roles[2].owner = formatTableNode(2)
	for host := range tableNodeCount {
		w.restartTableNode(host)
	}
	w.addRecord(tableWorkload{})
	// The second record moves the horizon past the first, so no validation refuses the repetition of the first's object.
	w.runFor(time.Minute)
	for index := 1; index <= 2; index++ {
		w.addRecord(tableWorkload{})
		w.records[index].partition, w.records[index].id.Sequence = w.records[0].partition, uint64(index+1)
	}
	w.startTask(w.tableNodes[3].process, func() { w.tableNodes[3].flushRecords(w.records[1:2]) })
	w.runFor(5 * time.Second)
	w.afterCommit = func() error {
		w.afterCommit = nil
		w.startTask(w.tableNodes[2].process, func() { w.tableNodes[2].flushRecords(w.records[2:]) })
		w.sleep(5 * time.Second)
		return errTimeout
	}
	w.startTask(w.tableNodes[3].process, func() { w.tableNodes[3].flushRecords(w.records[:1]) })
	w.runFor(30 * time.Second)
	if w.violation != nil || !w.records[0].isPublished || w.eventCounts["a slice is written again"] != 1 {
		t.Errorf("isPublished %t, events %v, violation %v", w.records[0].isPublished, w.eventCounts, w.violation)
	}
}

func TestTableSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		if first, second := runTableSeed(seed, true), runTableSeed(seed, true); first.trace != second.trace {
			t.Errorf("seed %d: the traces of two runs are %x and %x", seed, first.trace, second.trace)
		}
	}
}
