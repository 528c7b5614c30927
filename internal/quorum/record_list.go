package quorum

import (
	"encoding/binary"
	"errors"

	"ringlog/internal/model"
)

// RecordListWriter encodes records of one partition in about 16 bytes each. A busy partition has thousands, and each
// search lists them twice. The zero value is ready for use.
//
// A record is 7 signed varints: the index of its writer, its sequence less that of the writer's previous record, its
// first timestamp less that of the previous record, its duration, EntryCount, RawBytes and Size. The first record of a
// writer is followed by the writer's incarnation.
type RecordListWriter struct {
	Data          []byte
	writers       map[model.Incarnation]listedWriter
	lastTimestamp int64
}

type listedWriter struct {
	index        int64
	lastSequence uint64
}

// Add appends record, without its partition and holders, to w.Data.
func (w *RecordListWriter) Add(record *ListedRecord) {
	if w.writers == nil {
		w.writers = map[model.Incarnation]listedWriter{}
	}
	writer, isKnown := w.writers[record.ID.Writer]
	if !isKnown {
		writer.index = int64(len(w.writers))
	}
	for _, field := range [...]int64{
		writer.index, int64(record.ID.Sequence - writer.lastSequence), record.TimeRange.Min - w.lastTimestamp,
		record.TimeRange.Max - record.TimeRange.Min, record.EntryCount, record.RawBytes, record.Size,
	} {
		w.Data = binary.AppendVarint(w.Data, field)
	}
	if !isKnown {
		w.Data = append(w.Data, record.ID.Writer[:]...)
	}
	w.writers[record.ID.Writer] = listedWriter{writer.index, record.ID.Sequence}
	w.lastTimestamp = record.TimeRange.Min
}

var errInvalidRecordList = errors.New("a list of records from another node is malformed")

// AppendListedRecords decodes the Data of a RecordListWriter, and appends the records to dst.
func AppendListedRecords(dst []ListedRecord, partition model.PartitionID, data []byte) ([]ListedRecord, error) {
	var lastIDs []model.ID
	var timestamp int64
	for len(data) > 0 {
		var fields [7]int64
		for index := range fields {
			var size int
			if fields[index], size = binary.Varint(data); size <= 0 {
				return nil, errInvalidRecordList
			}
			data = data[size:]
		}
		if fields[0] == int64(len(lastIDs)) && len(data) >= len(model.Incarnation{}) {
			lastIDs = append(lastIDs, model.ID{Writer: model.Incarnation(data)})
			data = data[len(model.Incarnation{}):]
		}
		if uint64(fields[0]) >= uint64(len(lastIDs)) {
			return nil, errInvalidRecordList
		}
		lastIDs[fields[0]].Sequence += uint64(fields[1])
		timestamp += fields[2]
		dst = append(dst, ListedRecord{
			Partition: partition, ID: lastIDs[fields[0]], TimeRange: model.TimeRange{Min: timestamp, Max: timestamp + fields[3]},
			EntryCount: fields[4], RawBytes: fields[5], Size: fields[6],
		})
	}
	return dst, nil
}
