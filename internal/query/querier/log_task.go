package querier

import (
	"bytes"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

const (
	// expectedEntryBytes is the memory that a task reserves for each entry of its limit.
	expectedEntryBytes = 2 << 10
	// A block is unlikely to have an entry in a range if it would have fewer than minLikelyEntries there at an even rate.
	minLikelyEntries = 1
	// minUnlikelyBlocks is the number of such blocks that is worth a second round trip.
	minUnlikelyBlocks = 4
)

// entryParameters asks for the first Limit entries of Cell in either Objects or Records.
type entryParameters struct {
	Pipeline  pipelineName `cbor:"1,keyasint"`
	Cell      cell         `cbor:"2,keyasint"`
	Direction Direction    `cbor:"3,keyasint"`
	Limit     int          `cbor:"4,keyasint"`
	// Cutoff is that of the coordinator's collector.
	Cutoff *position `cbor:"5,keyasint"`
	// Objects lists blocks in the order in which to scan them.
	Objects []objectBlocks `cbor:"6,keyasint"`
	Records *recordBatch   `cbor:"7,keyasint"`
	// MaxResultBytes, unless it is 0, is the size above which the result is a preview.
	MaxResultBytes int64 `cbor:"8,keyasint"`
	// Identities, unless it is empty, is sorted and selects only the entries whose StoredEntry.HashIdentity it has.
	Identities []uint64 `cbor:"9,keyasint,omitempty"`
}

// entryResult has either the entries, or only their timestamps in result order.
type entryResult struct {
	Collection collection `cbor:"1,keyasint"`
	Preview    []int64    `cbor:"2,keyasint"`
}

// entryScan scans one source at a time into a collector, which removes the duplicates.
type entryScan struct {
	task       *task
	options    block.ScanOptions
	processor  *logql.Processor
	collector  collector
	identities []uint64
}

func (t *task) collectEntries(ctx context.Context, parameters *entryParameters) (entryResult, error) {
	pipeline, _, err := parameters.Pipeline.parse()
	if err != nil {
		return entryResult{}, err
	}
	scan := &entryScan{
		task: t, options: newScanOptions(pipeline, parameters.Cell), processor: pipeline.NewProcessor(),
		identities: parameters.Identities,
		collector: collector{
			direction: parameters.Direction, limit: parameters.Limit, cutoff: parameters.Cutoff,
			maxExtraTies: t.sizes.maxExtraTies,
		},
	}
	if parameters.MaxResultBytes > 0 && pipeline.KeepsAllEntries() && scan.estimateResultBytes(parameters.Objects) > parameters.MaxResultBytes {
		preview, err := scan.previewHeads(ctx, parameters.Objects)
		return entryResult{Preview: preview}, err
	}
	var decodedBytes int64 = block.DefaultBlockBytes
	for _, selected := range flattenBlocks(parameters.Objects) {
		decodedBytes = max(decodedBytes, selected.info.RawBytes)
	}
	workingBytes := decodedBytes + min(int64(parameters.Limit)*expectedEntryBytes, t.sizes.minScanBytes)/2
	if parameters.Records != nil {
		err = t.visitRecords(ctx, parameters.Records, workingBytes, true, func(record []byte) error {
			return scan.scanSource(ctx, block.NewRecordSource(record))
		})
	} else {
		err = scan.scanObjects(ctx, parameters.Objects, workingBytes)
	}
	scan.collector.compact()
	if parameters.MaxResultBytes > 0 && scan.collector.size > parameters.MaxResultBytes {
		return entryResult{Preview: scan.collector.listTimestamps()}, err
	}
	return entryResult{Collection: scan.collector.collection}, err
}

// scanObjects fetches and scans blocks. Where many small streams share blocks, a block spans far more time than a short
// range or a late cutoff admits, and probably has no entry to return. The heads of such blocks are read first.
func (s *entryScan) scanObjects(ctx context.Context, objects []objectBlocks, workingBytes int64) error {
	t, timeRange := s.task, s.collector.narrow(s.options.TimeRange)
	_, storedBytes := listPartReads(objects, true)
	if err := t.reserveMemory(ctx, memory.Scan, storedBytes+workingBytes); err != nil {
		return err
	}
	var likely, unlikely []selectedBlock
	for _, selected := range flattenBlocks(objects) {
		if estimateEntryCount(selected.info, timeRange) < minLikelyEntries {
			unlikely = append(unlikely, selected)
		} else {
			likely = append(likely, selected)
		}
	}
	if len(unlikely) < minUnlikelyBlocks {
		likely, unlikely = flattenBlocks(objects), nil
	}
	reader := t.newBlockReader()
	wholeReads, _ := listPartReads(groupBlocks(likely), true)
	headReads, _ := listPartReads(groupBlocks(unlikely), false)
	if err := reader.fetchParts(ctx, append(wholeReads, headReads...)); err != nil {
		return err
	}
	if err := t.acquireCPU(ctx); err != nil {
		return err
	}
	err := s.scanBlocks(ctx, reader, likely)
	if err == nil && len(unlikely) > 0 {
		err = s.scanUnlikelyBlocks(ctx, reader, unlikely)
	}
	return reader.explainError(err)
}

// scanUnlikelyBlocks fetches and scans the bodies of those blocks whose fetched heads have a selected entry.
func (s *entryScan) scanUnlikelyBlocks(ctx context.Context, reader *blockReader, blocks []selectedBlock) error {
	s.options.TimeRange = s.collector.narrow(s.options.TimeRange)
	scanner := block.NewHeadScanner(s.options, false)
	defer scanner.Close()
	var needed []selectedBlock
	for _, selected := range blocks {
		isNeeded := false
		err := scanner.Scan(reader.newBlockSource(ctx, selected), func(block.Columns) error {
			isNeeded = true
			return nil
		})
		if err != nil {
			return err
		}
		if isNeeded {
			needed = append(needed, selected)
		}
	}
	reads, _ := listPartReads(groupBlocks(needed), true)
	if err := s.task.slot.RunBlocking(ctx, func() error { return reader.fetchParts(ctx, reads) }); err != nil {
		return err
	}
	return s.scanBlocks(ctx, reader, needed)
}

// scanBlocks scans those of the fetched blocks that the collector still admits.
func (s *entryScan) scanBlocks(ctx context.Context, reader *blockReader, blocks []selectedBlock) error {
	for _, selected := range blocks {
		info := selected.info
		if s.collector.admits(s.collector.direction.getBestPosition(info.TimeRange, info.FirstKey, info.LastKey)) {
			if err := s.scanSource(ctx, reader.newBlockSource(ctx, selected)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *entryScan) scanSource(ctx context.Context, source block.Source) error {
	s.options.TimeRange = s.collector.narrow(s.options.TimeRange)
	return s.task.scanRuns(ctx, []block.Source{source}, s.options, s.collectRun)
}

func (s *entryScan) collectRun(run model.Run) error {
	if s.collector.direction == Backward {
		slices.Reverse(run.Entries)
	}
	s.processor.SetStream(run.Key)
	var ownedKey model.StreamKey
	for index := range run.Entries {
		entry := &run.Entries[index]
		if !s.collector.admits(position{Timestamp: entry.Timestamp, Key: run.Key}) {
			break
		}
		if len(s.identities) > 0 {
			if _, isListed := slices.BinarySearch(s.identities, StoredEntry{run.Key, entry}.HashIdentity()); !isListed {
				continue
			}
		}
		if s.processor.Matches(entry) {
			if ownedKey == nil {
				ownedKey = bytes.Clone(run.Key)
			}
			s.collector.add(newCandidate(ownedKey, entry))
		}
	}
	return nil
}
