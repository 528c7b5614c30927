package querier

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

// minSuspectBytes of bodies may always be fetched to compare possible duplicates.
const minSuspectBytes = 1 << 20

// mayShareEntries reports whether two of sections overlap in time and are not of one sorted run. It sorts sections.
func mayShareEntries(sections []*snapshot.Section) bool {
	slices.SortFunc(sections, func(a, b *snapshot.Section) int { return cmp.Compare(a.Summary.TimeRange.Min, b.Summary.TimeRange.Min) })
	var latest *snapshot.Section
	for _, next := range sections {
		if latest != nil && next.Summary.TimeRange.Min <= latest.Summary.TimeRange.Max &&
			(next.SortedRun == 0 || next.SortedRun != latest.SortedRun) {
			return true
		}
		if latest == nil || next.Summary.TimeRange.Max > latest.Summary.TimeRange.Max {
			latest = next
		}
	}
	return false
}

// mayHaveCopies reports whether two sources of s could hold the same entry.
func mayHaveCopies(s *snapshot.Snapshot) bool {
	return len(s.Records) > 0 || mayShareEntries(slices.Collect(maps.Values(s.Sections)))
}

// suspect is a block of an object, or a record, that may hold a duplicate.
type suspect struct {
	selectedBlock
	// batchIndex and recordID are set if info is nil.
	batchIndex int
	recordID   model.ID
}

// listSuspects returns the blocks and records that scanHeads reported, and footprints weighted by their stored size.
func (s *cellScan) listSuspects(scanned []block.ScannedBlock) (suspects []suspect, footprints []footprint) {
	var records []suspect
	for batchIndex, batch := range s.records {
		for _, record := range batch {
			records = append(records, suspect{batchIndex: batchIndex, recordID: record.ID})
		}
	}
	for position, found := range scanned {
		added := footprint{timeRange: found.TimeRange, index: len(suspects)}
		switch {
		case found.Source < len(s.objects):
			object := &s.objects[found.Source]
			info := &object.Blocks[found.Block]
			added.firstKey, added.lastKey, added.weight = info.FirstKey, info.LastKey, info.Body.Length
			suspects = append(suspects, suspect{selectedBlock: selectedBlock{object.Key, info}})
		case position > 0 && scanned[position-1].Source == found.Source:
			previous := &footprints[len(footprints)-1]
			previous.timeRange = previous.timeRange.Union(found.TimeRange)
			continue
		default:
			record := records[found.Source-len(s.objects)]
			added.weight = s.parameters.Records[record.batchIndex].MaxStoredBytes
			suspects = append(suspects, record)
		}
		footprints = append(footprints, added)
	}
	return suspects, footprints
}

// subtractDuplicates merges the suspect blocks, and subtracts each copy that the merge drops. If their bodies do not
// fit in the task's memory, it divides the cell and merges one part at a time. It returns errNeedsBodies if a part is
// still too large.
func (s *cellScan) subtractDuplicates(ctx context.Context, scanned []block.ScannedBlock, counter logql.Counter) error {
	suspects, footprints := s.listSuspects(scanned)
	maxBytes := max(s.parameters.MemoryBytes/2, minSuspectBytes)
	for _, divided := range newPart(s.parameters.Cell, footprints).divide(maxBytes) {
		var reservation *memory.Reservation
		if divided.weight > maxBytes {
			var isGranted bool
			if reservation, isGranted = s.config.Memory.TryReserve(memory.Request{Class: memory.Scan, Tenant: s.header.Tenant, Bytes: divided.weight}); !isGranted {
				return errNeedsBodies
			}
		}
		err := s.mergeSuspects(ctx, suspects, divided, counter)
		reservation.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeSuspects fetches the bodies of a part of suspects in one round trip, and subtracts the duplicates in its cell.
func (s *cellScan) mergeSuspects(ctx context.Context, suspects []suspect, divided part, counter logql.Counter) error {
	slices.SortFunc(divided.footprints, func(a, b footprint) int { return cmp.Compare(a.index, b.index) })
	var blocks []selectedBlock
	var reads []partRead
	recordIDs := map[int][]model.ID{}
	for _, source := range divided.footprints {
		selected := suspects[source.index]
		if selected.info != nil {
			blocks = append(blocks, selected.selectedBlock)
			reads = append(reads, newPartRead(selected.objectKey, selected.info.Body, selected.info.Body))
			continue
		}
		recordIDs[selected.batchIndex] = append(recordIDs[selected.batchIndex], selected.recordID)
	}
	var batches []*recordBatch
	for batchIndex, ids := range recordIDs {
		batches = append(batches, s.parameters.Records[batchIndex].selectRecords(ids))
	}
	defer s.reader.releaseParts(reads)
	var records [][]reducedRecord
	if err := s.slot.RunBlocking(ctx, func() (err error) {
		records, err = s.fetchSources(ctx, reads, batches, reduceToBlocks)
		return err
	}); err != nil {
		return err
	}
	var subtractError error
	options := s.options
	options.KeyRange, options.TimeRange = divided.cell.Keys, divided.cell.TimeRange
	options.OnDuplicate = func(key model.StreamKey, entry *model.Entry) {
		if subtractError == nil {
			subtractError = counter.Subtract(key, entry.Timestamp, entry.Level)
		}
	}
	return s.scanRuns(ctx, s.newSources(ctx, groupBlocks(blocks), records), options, func(model.Run) error { return subtractError })
}
