package metrics

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

// entryCopyBytes is the coordinator's memory for an entryCopy.
const entryCopyBytes = 256

// entryDigest is a SHA-256 hash. Storage compares the bytes of copies, but a query would have to move them between nodes.
type entryDigest [sha256.Size]byte

// entryCopy describes one stored copy of an entry.
type entryCopy struct {
	// Timestamp and Hash are the fingerprint.
	Timestamp int64
	Hash      uint32
	// Digest covers the stream key and the whole identity of the entry.
	Digest entryDigest
	// Arrival and Position order the copies of one entry. They are 0 unless the leaf depends on order.
	Arrival  int64
	Position uint32
	copyLocation
}

// copyLocation is what stepIdentify adds to an entryCopy.
type copyLocation struct {
	// Source is the index of the copy's source among those that the task has read.
	Source int
	// Key is empty unless the leaf counts the copy by only its Key, Timestamp and Level, which the coordinator can do too.
	Key   string
	Level model.Level
}

func (c *entryCopy) getFingerprint() probe.Fingerprint {
	return probe.Fingerprint{Timestamp: c.Timestamp, Hash: c.Hash}
}

// describeRow returns the copy in row, without its copyLocation.
func describeRow(rows *block.Rows, key model.StreamKey, row uint32, withOrder bool) entryCopy {
	entry := rows.GetEntry(row)
	described := entryCopy{Timestamp: entry.Timestamp, Hash: probe.HashRow(rows, row, probe.HashKey(key))}
	fields := [...]uint64{uint64(entry.Timestamp), entry.Origin, uint64(entry.Occurrence), uint64(len(key)), uint64(len(entry.Line))}
	header := make([]byte, 0, 8*len(fields))
	for _, field := range fields {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	hash := sha256.New()
	for _, part := range [...][]byte{header, key, entry.Line, entry.Metadata} {
		hash.Write(part)
	}
	hash.Sum(described.Digest[:0])
	if withOrder {
		described.Arrival = entry.Arrival
		described.Position = entry.Position
	}
	return described
}

// describeMarkedRows calls visit for each selected row that is marked. It rebuilds the lines of all selected rows.
func describeMarkedRows(rows *block.Rows, marks []bool, withOrder bool, visit func(key model.StreamKey, row uint32, described entryCopy)) error {
	if err := rows.Load(probe.EntryParts); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		key := rows.GetKey(span.Stream)
		for row := span.From; row < span.To; row++ {
			if marks[row] {
				visit(key, row, describeRow(rows, key, row, withOrder))
			}
		}
	}
	return nil
}

// copyFields is the number of the fields of an entryCopy besides its Digest. A Key is stored as an index.
const copyFields = 7

// encodeCopies returns a frame with a column for each field, or nil if there is no copy.
func encodeCopies(copies []entryCopy) []byte {
	if len(copies) == 0 {
		return nil
	}
	columns := make([]int64, copyFields*len(copies))
	digests := make([]byte, 0, sha256.Size*len(copies))
	var keys frame.Strings
	for index, listed := range copies {
		if index == 0 || listed.Key != copies[index-1].Key {
			keys.Append([]byte(listed.Key))
		}
		for field, value := range [copyFields]int64{
			listed.Timestamp, int64(listed.Hash), listed.Arrival, int64(listed.Position), int64(listed.Source), int64(keys.Len() - 1), int64(listed.Level),
		} {
			columns[field*len(copies)+index] = value
		}
		digests = append(digests, listed.Digest[:]...)
	}
	encoder := encoders.Get().(*frame.Encoder)
	defer encoders.Put(encoder)
	encoder.Begin(nil, frame.CodecZstd)
	encoder.WriteSlice(digests)
	encoder.WriteCount(keys.Len())
	encoder.WriteStrings(&keys)
	for column := range slices.Chunk(columns, len(copies)) {
		encoder.WriteColumn(column)
	}
	return encoder.End()
}

func decodeCopies(data []byte) ([]entryCopy, error) {
	if len(data) == 0 {
		return nil, nil
	}
	decoder := decoders.Get().(*frame.Decoder)
	defer decoders.Put(decoder)
	decoder.Begin(data)
	digests := decoder.ReadSlice()
	copies := make([]entryCopy, len(digests)/sha256.Size)
	var encodedKeys frame.Strings
	decoder.ReadStrings(&encodedKeys, decoder.ReadCount(len(copies)))
	keys := map[int64]string{}
	for index := range encodedKeys.Len() {
		keys[int64(index)] = string(encodedKeys.Get(index))
	}
	var columns [copyFields][]int64
	for field := range columns {
		columns[field] = decoder.ReadColumn(nil, len(copies))
	}
	for index := range copies {
		copies[index] = entryCopy{
			Timestamp: columns[0][index], Hash: uint32(columns[1][index]), Digest: entryDigest(digests[index*sha256.Size:]),
			Arrival: columns[2][index], Position: uint32(columns[3][index]),
			copyLocation: copyLocation{Source: int(columns[4][index]), Key: keys[columns[5][index]], Level: model.Level(columns[6][index])},
		}
	}
	return copies, decoder.End()
}
