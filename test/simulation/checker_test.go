package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
)

var (
	tenants    = []string{"a", "b", expiringTenant}
	streamKeys = []model.StreamKey{
		model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "x"}}),
		model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "y"}}),
	}
)

// entry is one log line, whose text starts with its index in history.entries.
type entry struct {
	index     int
	tenant    string
	key       model.StreamKey
	timestamp int64
	// batchSpan widens the time range of the record, as other entries of a push would.
	batchSpan time.Duration
	// payload is a record of only this entry.
	payload                                 []byte
	isAcknowledged, isUploaded, isCommitted bool
	// flushingPartitions have uploaded a copy. One that has not acknowledged the entry may be the only holder of that notice.
	flushingPartitions []model.PartitionID
	// mayBeLost is set if all copies were on disks that were lost together, before its partition uploaded the entry.
	// lossCount counts those losses. A first acknowledgement of an attempt that started after the last one clears mayBeLost.
	mayBeLost bool
	lossCount int
	// lostQuorums has an element for each time that all copies in a partition, at least a quorum, were lost together.
	lostQuorums []model.PartitionID
	// excusedNodes have dropped a corrupt copy after the retirement of its partition, or after a peer was declared lost.
	excusedNodes []model.NodeID
	// partition is the last one that acknowledged the entry.
	partition ring.Partition
}

// sectionKey identifies the content of a section.
type sectionKey struct {
	etag   bucket.ETag
	offset int64
}

// history is what the checks know.
type history struct {
	entries          []*entry
	entriesByPayload map[string]*entry
	// checkerCatalog and blockLists cache what the checks have decoded.
	checkerCatalog *catalog.Catalog
	blockLists     map[sectionKey][]block.Info
	// damagedDocuments holds the keys of the manifests and ledgers that a fault has damaged, until they are rebuilt.
	damagedDocuments map[string]bool
	// lossReportCounts counts the calls of ReportPossibleLoss.
	lossReportCounts map[replicaKey]int
	// eventCounts shows which paths the run has taken.
	eventCounts map[string]int
	violation   error
	// lastResultCount is the number of the entries in the last call of checkResult.
	lastResultCount int
	// isDeleted is nil in a run without deletions.
	isDeleted func(*entry) bool
	// deletions holds those of startDeletions, by tenant.
	deletions map[string]model.Deletions
	// expiries is empty until the retention of expiringTenant is lengthened.
	expiries block.Exclusions
	// tenantSettings is nil until the first expiry.
	tenantSettings *tenant.Store
}

func (h *history) countEvent(name string) { h.eventCounts[name]++ }

func (w *world) fail(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s\n%s", w.now, fmt.Sprintf(format, arguments...), w.describeCluster())
	}
}

func (w *world) checkError(err error) {
	if err != nil {
		w.fail("%v", err)
	}
}

func (w *world) require(description string, isTrue bool) {
	if !isTrue {
		w.fail("timeout waiting until %s", description)
	}
}

// addEntry returns a new entry. Some are late or early, and some share their timestamp with others.
func (w *world) addEntry(tenant string) *entry {
	timestamp := w.getTime()
	if w.drawChance(w.irregularTimestampRate) {
		timestamp = timestamp.Add(w.drawDuration(-time.Minute, time.Minute)).Truncate(5 * time.Second)
	}
	e := &entry{index: len(w.entries), tenant: tenant, key: drawElement(w.random, streamKeys...), timestamp: timestamp.UnixNano()}
	w.encodeEntry(e, 0)
	w.entries = append(w.entries, e)
	return e
}

// newLaterCopy returns e as a client resends it. The copy is not in w.entries.
func (w *world) newLaterCopy(e *entry) *entry {
	resent := &entry{index: e.index, tenant: e.tenant, key: e.key, timestamp: e.timestamp}
	w.encodeEntry(resent, int64(len(w.entriesByPayload)))
	return resent
}

func (w *world) encodeEntry(e *entry, arrival int64) {
	line := binary.LittleEndian.AppendUint32(nil, uint32(e.index))
	line = append(line, make([]byte, w.getLineBytes(e.index)-len(line))...)
	run := model.Run{Key: e.key, Entries: []model.Entry{{Timestamp: e.timestamp, Line: line, Arrival: arrival}}}
	e.payload = block.AppendRecord(nil, []model.Run{run})
	w.entriesByPayload[string(e.payload)] = e
}

func (w *world) acknowledgeEntry(e *entry, p ring.Partition) {
	w.countEvent("a push succeeds")
	w.logEvent("partition %d acknowledges entry %d", p.ID, e.index)
	e.isAcknowledged = true
	e.partition = p
	w.checkCopies(e)
}

func (w *world) getAcknowledged(tenant string, timeRange model.TimeRange) (entries []*entry) {
	for _, e := range w.entries {
		if e.isAcknowledged && e.tenant == tenant && timeRange.Contains(e.timestamp) {
			entries = append(entries, e)
		}
	}
	return entries
}

// isExpired compares e with the true time, which no process knows. A deleted entry counts as expired.
func (w *world) isExpired(e *entry) bool {
	if w.isDeleted != nil && w.isDeleted(e) {
		return true
	}
	retention := w.getRetention(e.tenant)
	return retention > 0 && e.timestamp < w.getTime().Add(-retention).UnixNano()
}

// openSection reads a section with one request.
func (w *world) openSection(key string, section model.Section) (block.Source, error) {
	data, etag, err := w.bucket.Get(context.Background(), key, "")
	if err != nil {
		return nil, err
	}
	cacheKey := sectionKey{etag, section.Offset}
	if w.blockLists[cacheKey] == nil {
		w.blockLists[cacheKey], err = block.ReadBlockList(section, block.NewBytesReader(data, 0))
		w.checkError(err)
	}
	return block.NewSectionSource(w.blockLists[cacheKey], block.NewBytesReader(data, 0), 0), err
}

// checkResult checks I1, I3 and I8: the merge of sources has each unexpired entry of expected, no entry twice, and
// none of another tenant. It returns the number of copies that the merge has dropped.
func (w *world) checkResult(name, tenant string, timeRange model.TimeRange, expected []*entry, sources []block.Source) (copyCount int64) {
	merged := block.Merge(sources, block.ScanOptions{TimeRange: timeRange, Exclusions: w.getExpiries(tenant)})
	defer merged.Close()
	isReturned := make([]bool, len(w.entries))
	w.lastResultCount = 0
	for merged.Next() {
		for _, actual := range merged.Run().Entries {
			e := w.entries[binary.LittleEndian.Uint32(actual.Line)]
			if isReturned[e.index] || e.tenant != tenant || e.timestamp != actual.Timestamp {
				w.fail("%s of tenant %s repeats or alters entry %d of tenant %s", name, tenant, e.index, e.tenant)
			}
			isReturned[e.index] = true
			w.lastResultCount++
			if actual.Arrival != 0 && slices.Contains(expected, e) && !w.isExpired(e) && e.lossCount == 0 {
				w.fail("%s of tenant %s orders entry %d by the arrival of its later copy", name, tenant, e.index)
			}
		}
	}
	w.checkError(merged.Err())
	for _, e := range expected {
		if e.mayBeLost {
			continue
		}
		if !isReturned[e.index] && w.isExpired(e) {
			w.countEvent("retention has removed an entry")
		} else if !isReturned[e.index] {
			w.fail("%s of tenant %s misses acknowledged entry %d of partition %d", name, tenant, e.index, e.partition.ID)
		}
	}
	if merged.Stats().Duplicates > 0 {
		w.countEvent("a merge drops a copy")
	}
	return merged.Stats().Duplicates
}

// checkCopies checks P1: until an acknowledged entry is uploaded, two replicas hold it or are still catching up.
func (w *world) checkCopies(e *entry) {
	if !e.isAcknowledged || e.isUploaded || w.entries[e.index].isCommitted || w.entries[e.index].mayBeLost {
		return
	}
	copyCount := 0
	for _, id := range e.partition.Replicas {
		d := w.getDeployment(id).disk
		if !d.hasCaughtUp(e.partition.ID) || d.hasCopy(e) || slices.Contains(e.excusedNodes, id) {
			copyCount++
		}
	}
	if copyCount < model.QuorumSize {
		w.fail("acknowledged entry %d of partition %d has %d copies", e.index, e.partition.ID, copyCount)
	}
}

// markCommittedEntries sets isCommitted for the entries in the tenant's manifest, if that is readable.
func (w *world) markCommittedEntries(tenant string) {
	manifest, err := w.checkerCatalog.ReadUnverifiedManifest(context.Background(), tenant)
	if err != nil {
		return
	}
	objects, _ := manifest.ListObjects(context.Background(), model.AllTime) // openManifest reports damage.
	for _, object := range objects {
		if source, err := w.openSection(object.Key(), object.Section); err == nil {
			merged := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime})
			for merged.Next() {
				for _, stored := range merged.Run().Entries {
					w.entries[binary.LittleEndian.Uint32(stored.Line)].isCommitted = true
				}
			}
			merged.Close()
		}
	}
}

// openManifest checks that every object of the tenant's manifest exists (I7), I13 and I14. It returns their sections.
func (w *world) openManifest(tenant string) []block.Source {
	return w.openObjects(tenant, func(objects []catalog.Object) []catalog.Object { return objects })
}

// openObjects is openManifest for the objects that selectObjects returns.
func (w *world) openObjects(tenant string, selectObjects func([]catalog.Object) []catalog.Object) (sources []block.Source) {
	if w.damagedDocuments[catalog.ManifestKey(tenant)] {
		return nil
	}
	ctx := context.Background()
	var objects []catalog.Object
	manifest, err := w.checkerCatalog.ReadManifest(ctx, tenant)
	if err == nil {
		objects, err = manifest.ListObjects(ctx, model.AllTime)
		objects = selectObjects(objects)
	}
	for index := 0; index < len(objects) && err == nil; index++ {
		var source block.Source
		source, err = w.openSection(objects[index].Key(), objects[index].Section)
		sources = append(sources, source)
	}
	if err != nil {
		w.fail("the manifest of tenant %s is unreadable: %v", tenant, err)
		return nil
	}
	w.checkDisjointness(tenant, objects)
	w.checkHolders(tenant, objects)
	return sources
}

const (
	spareObjectEvent = "a manifest has a spare object"
	laterCopiesEvent = "a spare object has only later copies"
)

// checkHolders checks I14: each entry of a spare object is also in an object that is not spare, unless it is expired or deleted.
// That copy is not later than one in an object with HasOnlyLaterCopies (T11).
func (w *world) checkHolders(tenant string, objects []catalog.Object) {
	holders := catalog.OmitSpareObjects(objects)
	if len(holders) == len(objects) {
		return
	}
	w.countEvent(spareObjectEvent)
	heldArrivals := w.readFirstArrivals(tenant, holders)
	for _, object := range objects {
		if !object.IsSpare {
			continue
		}
		if object.HasOnlyLaterCopies {
			w.countEvent(laterCopiesEvent)
		}
		arrivals := w.readFirstArrivals(tenant, []catalog.Object{object})
		for _, index := range slices.Sorted(maps.Keys(arrivals)) {
			heldArrival, isHeld := heldArrivals[index]
			if (!isHeld || object.HasOnlyLaterCopies && arrivals[index] < heldArrival) && !w.isExpired(w.entries[index]) {
				w.fail("only a spare object of tenant %s has entry %d, or its first copy", tenant, index)
			}
		}
	}
}

// readFirstArrivals returns the first arrival of each entry that queries find in the readable ones of objects, by its index.
func (w *world) readFirstArrivals(tenant string, objects []catalog.Object) map[uint32]int64 {
	arrivals := map[uint32]int64{}
	for _, object := range objects {
		source, err := w.openSection(object.Key(), object.Section)
		if err != nil {
			continue
		}
		merged := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime, Exclusions: w.getExpiries(tenant)})
		for merged.Next() {
			for _, stored := range merged.Run().Entries {
				index := binary.LittleEndian.Uint32(stored.Line)
				if known, isKnown := arrivals[index]; !isKnown || stored.Arrival < known {
					arrivals[index] = stored.Arrival
				}
			}
		}
		merged.Close()
	}
	return arrivals
}

// checkDisjointness checks I13: the checked objects of a manifest share no entry.
func (w *world) checkDisjointness(tenant string, objects []catalog.Object) {
	var sources []block.Source
	for _, object := range objects {
		if object.IsChecked {
			source, _ := w.openSection(object.Key(), object.Section) // The caller has just opened it.
			sources = append(sources, source)
		}
	}
	if len(sources) < 2 {
		return
	}
	w.countEvent("a manifest has several checked objects")
	if copyCount := w.checkResult("the manifest", tenant, model.AllTime, nil, sources); copyCount > 0 {
		w.fail("the checked objects of tenant %s share %d entries", tenant, copyCount)
	}
}

// checkPublished checks that the manifests hold every acknowledged entry. It returns the number of their extra copies outside
// spare objects.
func (w *world) checkPublished() (copyCount int64) {
	for _, tenant := range tenants {
		w.checkResult("the manifest", tenant, model.AllTime, w.getAcknowledged(tenant, model.AllTime), w.openManifest(tenant))
		copyCount += w.checkResult("the manifest", tenant, model.AllTime, nil, w.openObjects(tenant, catalog.OmitSpareObjects))
	}
	return copyCount
}
