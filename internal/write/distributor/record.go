package distributor

import (
	"time"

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
	// An entry whose timestamp is more than maxTimestampLead after its arrival counts as being in the future.
	maxTimestampLead = 5 * time.Second
)

// A record's RawBytes sizes flushes and scans. It counts each byte of a stream key beyond ordinaryKeyBytes
// longKeyWeight times, because blocks and label indexes hold several copies of it.
const (
	ordinaryKeyBytes = 256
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
	// isSheddable is the result of Distributor.isSheddable.
	isSheddable bool
}

func sumRawBytes(entries []model.Entry) (byteCount int64) {
	for i := range entries {
		byteCount += int64(len(entries[i].Line) + len(entries[i].Metadata))
	}
	return byteCount
}

// encodeRecords encodes batch. The payloads come from bufferpool.
func (d *Distributor) encodeRecords(j *pushJob, batch push.Batch, checkpoint func() error) ([]record, error) {
	current, future := splitFutureEntries(batch.Runs, time.UnixMicro(j.request.Arrival).Add(maxTimestampLead).UnixNano())
	r := d.config.Rings.Current()
	records, err := encodeGroups(nil, j.state.id, d.assignRuns(r, j, current), checkpoint)
	if err != nil || len(future) == 0 {
		return records, err
	}
	return encodeGroups(records, j.state.id, d.assignRuns(r, j, future), checkpoint)
}

// splitFutureEntries separates the entries after lastTimestamp. A record is not flushed before its newest timestamp, so
// one such entry would keep all others in the WAL. It modifies runs.
func splitFutureEntries(runs []model.Run, lastTimestamp int64) (current, future []model.Run) {
	current = runs[:0]
	for _, run := range runs {
		count := len(run.Entries)
		for count > 0 && run.Entries[count-1].Timestamp > lastTimestamp {
			count--
		}
		if count > 0 {
			current = append(current, model.Run{Key: run.Key, Entries: run.Entries[:count]})
		}
		if count < len(run.Entries) {
			future = append(future, model.Run{Key: run.Key, Entries: run.Entries[count:]})
		}
	}
	return current, future
}

// encodeGroups appends the records of groups, which is indexed like the tenant's shard.
func encodeGroups(records []record, tenant string, groups [][]model.Run, checkpoint func() error) ([]record, error) {
	for index, runs := range groups {
		for len(runs) > 0 {
			if err := checkpoint(); err != nil {
				return nil, err
			}
			encoded := record{preferredIndex: index, isSpread: len(groups) > 1, followsPrevious: runs[0].Entries[0].Position > 0}
			encoded.Tenant = tenant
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
