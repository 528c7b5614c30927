package merge

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// A round may read records from their replicas instead of level-0 sections. A record has many streams, so parts by key range
// would each decode every record. Each part therefore takes whole records that are neighbors in time.
//
// Such parts overlap, so two of them may have copies of one entry. A resent record has the time range of its original, and normally
// joins its part. For all other copies, each part returns a hash of every entry that another part could have, and a part that
// repeats a hash is left unchecked (I13).

// Record describes a record that the replicas of a partition hold.
type Record struct {
	_                          struct{} `cbor:",toarray"`
	Partition                  model.PartitionID
	Writer                     model.Incarnation
	Sequence                   uint64
	MinTime, MaxTime           int64
	EntryCount, RawBytes, Size uint32
}

// GetID returns the ID of the record within its partition.
func (r *Record) GetID() model.ID { return model.ID{Writer: r.Writer, Sequence: r.Sequence} }

// ReadRecordsFunc returns the payloads of records of one partition, in the order of ids.
type ReadRecordsFunc func(ctx context.Context, partition model.PartitionID, ids []model.ID) ([][]byte, error)

// recordsPerRead divides the records of a part among concurrent requests.
const recordsPerRead = 128

func compareTimeRanges(a, b Record) int {
	return cmp.Or(cmp.Compare(a.MaxTime, b.MaxTime), cmp.Compare(a.MinTime, b.MinTime))
}

// estimateMemory returns the memory of the record as an input of a merge, which decodes one of its blocks at a time.
func (r *Record) estimateMemory() int64 {
	decodedBytes := int64(r.RawBytes) + int64(r.EntryCount)*decodedEntryBytes/2
	return InputOverheadBytes + int64(r.Size) + min(decodedBytes, 2*int64(block.FastOptions.BlockBytes))
}

func sumRecordMemory(records []Record) (size int64) {
	for index := range records {
		size += records[index].estimateMemory()
	}
	return size
}

// getRecordPartBytes returns the memory of the records of one part.
func (b *Budget) getRecordPartBytes() int64 { return min(b.MergeBytes*3/4, 2*b.RoundPartBytes) }

// CountRecordParts returns how many parts records fill.
func (b *Budget) CountRecordParts(records []Record) float64 {
	return float64(sumRecordMemory(records)) / float64(b.getRecordPartBytes())
}

// DivideRecords returns the inputs of a round, one for each of its parts. It reorders records.
func (b *Budget) DivideRecords(tenant string, records []Record) (inputs []Input) {
	slices.SortStableFunc(records, compareTimeRanges)
	maxBytes, totalBytes := b.getRecordPartBytes(), sumRecordMemory(records)
	targetBytes := totalBytes / (totalBytes/maxBytes + 1)
	for len(records) > 0 {
		summary := model.Section{Tenant: tenant, TimeRange: model.EmptyTimeRange}
		count, size := 0, int64(0)
		for _, record := range records {
			if size > targetBytes && (compareTimeRanges(records[count-1], record) != 0 || size > maxBytes+maxBytes/8) {
				break
			}
			count, size = count+1, size+record.estimateMemory()
			summary.TimeRange = summary.TimeRange.Union(model.TimeRange{Min: record.MinTime, Max: record.MaxTime})
			summary.Length += int64(record.Size)
			summary.EntryCount += int64(record.EntryCount)
			summary.RawBytes += int64(record.RawBytes)
		}
		inputs, records = append(inputs, Input{{Summary: summary, Records: records[:count]}}), records[count:]
	}
	return inputs
}

// readsRecords reports whether the inputs of job are from DivideRecords.
func (job *Job) readsRecords() bool { return job.Inputs[0][0].Records != nil }

// writeRecordRound is writeRound for inputs from DivideRecords.
func (m *Merger) writeRecordRound(ctx context.Context, job Job) (Output, error) {
	parts := make([]Part, len(job.Inputs))
	for index, input := range job.Inputs {
		single, timeRange := job, input[0].Summary.TimeRange
		single.Inputs, single.probed = []Input{input}, selectObjects(job.probed, block.KeyRange{}, timeRange)
		parts[index] = newParts(single, []mergeCell{{timeRange: model.AllTime}})[0]
		for otherIndex, other := range job.Inputs {
			if shared := timeRange.Intersect(other[0].Summary.TimeRange); otherIndex != index && !shared.IsEmpty() {
				parts[index].SharedRanges = append(parts[index].SharedRanges, shared)
			}
		}
	}
	builders := m.newBuilderSet(ctx, job.Inputs[0][0].Summary.Tenant, min(len(parts), maxParts))
	return builders.runParts(ctx, job.Transaction, parts)
}

// openRecords returns a source for each of records.
func (m *localMerge) openRecords(ctx context.Context, records []Record) ([]block.Source, error) {
	idsByPartition := map[model.PartitionID][]model.ID{}
	for index := range records {
		idsByPartition[records[index].Partition] = append(idsByPartition[records[index].Partition], records[index].GetID())
	}
	type request struct {
		partition model.PartitionID
		ids       []model.ID
	}
	var requests []request
	for _, partition := range slices.Sorted(maps.Keys(idsByPartition)) {
		for ids := range slices.Chunk(idsByPartition[partition], recordsPerRead) {
			requests = append(requests, request{partition, ids})
		}
	}
	sources := make([][]block.Source, len(requests))
	err := m.environment.RunUntilError(ctx, len(requests), MaxParallelReads, func(ctx context.Context, index int) error {
		payloads, err := m.config.ReadRecords(ctx, requests[index].partition, requests[index].ids)
		for _, payload := range payloads {
			sources[index] = append(sources[index], block.NewRecordSource(payload))
		}
		return err
	})
	return slices.Concat(sources...), err
}

// entryHashBytes is the size of an element of Output.SharedHashes.
const entryHashBytes = 8

// appendSharedHashes appends a hash of the identity of each entry of run that lies in one of sharedRanges.
func appendSharedHashes(dst []byte, run model.Run, sharedRanges []model.TimeRange) []byte {
	for index := range run.Entries {
		entry := &run.Entries[index]
		if slices.ContainsFunc(sharedRanges, func(shared model.TimeRange) bool { return shared.Contains(entry.Timestamp) }) {
			seed := xxh3.HashSeed(run.Key, uint64(entry.Timestamp)) + entry.Origin + uint64(entry.Occurrence)
			dst = binary.LittleEndian.AppendUint64(dst, seed^xxh3.Hash(entry.Line)+xxh3.Hash(entry.Metadata))
		}
	}
	return dst
}

// uncheckRepeatingParts clears IsChecked in each output that has a hash of an earlier checked one, and returns those objects.
func uncheckRepeatingParts(outputs []Output) (uncheckedIDs []catalog.ObjectID) {
	isChecked := map[[entryHashBytes]byte]bool{}
	for _, output := range outputs {
		hasCopy := false
		for hash := range slices.Chunk(output.SharedHashes, entryHashBytes) {
			hasCopy = hasCopy || isChecked[[entryHashBytes]byte(hash)]
		}
		if !hasCopy {
			for hash := range slices.Chunk(output.SharedHashes, entryHashBytes) {
				isChecked[[entryHashBytes]byte(hash)] = true
			}
			continue
		}
		for index := range output.Objects {
			if object := &output.Objects[index]; object.IsChecked {
				object.IsChecked, uncheckedIDs = false, append(uncheckedIDs, object.ID)
			}
		}
	}
	return uncheckedIDs
}
