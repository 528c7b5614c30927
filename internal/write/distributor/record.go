package distributor

import (
	"ringlog/internal/block"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
)

const (
	// maxRecordBytes divides a large push, so that no record holds up a connection or a WAL sync for long.
	maxRecordBytes = 2 << 20
	// entryOverheadBytes is what an entry counts toward maxRecordBytes besides its line and metadata.
	entryOverheadBytes = 16
)

// A record's RawBytes sizes flushes and scans. It counts each byte of a stream key beyond ordinaryKeyBytes
// longKeyWeight times, because blocks and label indexes hold several copies of it.
const (
	ordinaryKeyBytes = 1 << 10
	longKeyWeight    = 3
)

// record is an encoded record and its destination.
type record struct {
	quorum.Record
	// preferredIndex is the index, in the tenant's shard, of the partition to try first.
	preferredIndex int
	// isSpread is set if the tenant uses several partitions.
	isSpread bool
	// followsPrevious is set if the record may start in the middle of a run's entries with one timestamp. It must not be
	// stored before the previous record: if that one failed, a resend would give its entries a later Arrival, and so
	// order them after the entries of this one.
	followsPrevious bool
}

func sumRawBytes(entries []model.Entry) (byteCount int64) {
	for i := range entries {
		byteCount += int64(len(entries[i].Line) + len(entries[i].Metadata))
	}
	return byteCount
}

// encodeRecords encodes batch. The payloads come from bufferpool.
func (d *Distributor) encodeRecords(j *pushJob, batch push.Batch, checkpoint func() error) (records []record, _ error) {
	groups := d.assignRuns(d.config.Rings.Current(), j, batch.Runs)
	for index, runs := range groups {
		for len(runs) > 0 {
			if err := checkpoint(); err != nil {
				return nil, err
			}
			encoded := record{preferredIndex: index, isSpread: len(groups) > 1, followsPrevious: runs[0].Entries[0].Position > 0}
			encoded.Tenant = j.state.id
			runs = encoded.encodeLeadingRuns(runs)
			records = append(records, encoded)
		}
	}
	return records, nil
}

// encodeLeadingRuns encodes the leading entries of runs, up to about maxRecordBytes, and returns the others. It
// modifies runs.
func (r *record) encodeLeadingRuns(runs []model.Run) (rest []model.Run) {
	r.TimeRange = model.EmptyTimeRange
	var size int64
	var runCount, entryCount int
	for ; runCount < len(runs) && size < maxRecordBytes; runCount++ {
		entries := runs[runCount].Entries
		size += int64(len(runs[runCount].Key))
		r.RawBytes += longKeyWeight * int64(max(len(runs[runCount].Key)-ordinaryKeyBytes, 0))
		for entryCount = 0; entryCount == 0 || entryCount < len(entries) && size < maxRecordBytes; entryCount++ {
			rawBytes := sumRawBytes(entries[entryCount : entryCount+1])
			r.RawBytes += rawBytes
			size += rawBytes + entryOverheadBytes
		}
		r.EntryCount += int64(entryCount)
		r.TimeRange = r.TimeRange.Union(model.TimeRange{Min: entries[0].Timestamp, Max: entries[entryCount-1].Timestamp})
	}
	last := &runs[runCount-1]
	remainder := last.Entries[entryCount:]
	last.Entries = last.Entries[:entryCount]
	r.Payload = block.AppendRecord(bufferpool.Get(int(size/2)), runs[:runCount])
	if len(remainder) == 0 {
		return runs[runCount:]
	}
	last.Entries = remainder
	return runs[runCount-1:]
}
