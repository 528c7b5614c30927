package deduplicate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

// CopyBytes is the coordinator's memory for a Copy.
const CopyBytes = 256

// BaseSource replaces the index of a source for what the base has.
const BaseSource = -1

// Copy describes one stored copy of an entry.
type Copy struct {
	// Timestamp and Hash are the fingerprint.
	Timestamp int64
	Hash      uint32
	// Digest covers the stream key and the whole identity of the entry.
	Digest probe.Digest
	// Arrival and Position order the copies of one entry. The earliest counts, as in a merge: the order of samples
	// depends on it, and so does the level, if two releases have detected different ones.
	Arrival  int64
	Position uint32
	Level    model.Level
	// Source is the index of the copy's source among those that the task has read. A duplicate has BaseSource if the base has it.
	Source int
}

// GetFingerprint returns the fingerprint, which is equal for all copies of the entry.
func (c *Copy) GetFingerprint() probe.Fingerprint {
	return probe.Fingerprint{Timestamp: c.Timestamp, Hash: c.Hash}
}

// WithoutOrder returns the description that stands for any copy of the entry.
func (c *Copy) WithoutOrder() Copy {
	return Copy{Timestamp: c.Timestamp, Hash: c.Hash, Digest: c.Digest}
}

// hashedKey represents a stream key in describeRow, whose cost must not depend on the length of the labels.
type hashedKey struct {
	hash   uint32
	digest probe.Digest
}

// keyHasher hashes each stream key of one block once.
type keyHasher struct {
	rows     *block.Rows
	stream   uint32
	isHashed bool
	key      hashedKey
}

// hashKey takes streams in ascending order.
func (h *keyHasher) hashKey(stream uint32) *hashedKey {
	if !h.isHashed || stream != h.stream {
		key := h.rows.GetKey(stream)
		h.stream, h.isHashed, h.key = stream, true, hashedKey{probe.HashKey(key), sha256.Sum256(key)}
	}
	return &h.key
}

// describeRow returns the copy in row, without its Source. contentDigest is the result of probe.HashContent.
func describeRow(rows *block.Rows, key *hashedKey, row uint32, contentDigest probe.Digest) Copy {
	entry := rows.GetEntry(row)
	identity := append(make([]byte, 0, 512), contentDigest[:]...)
	identity = binary.LittleEndian.AppendUint64(identity, uint64(entry.Timestamp))
	identity = binary.LittleEndian.AppendUint64(identity, entry.Origin)
	identity = binary.LittleEndian.AppendUint32(identity, entry.Occurrence)
	return Copy{
		Timestamp: entry.Timestamp, Hash: probe.HashRow(rows, row, key.hash), Digest: sha256.Sum256(append(identity, key.digest[:]...)),
		Arrival: entry.Arrival, Position: entry.Position, Level: entry.Level,
	}
}

// DescribeMarkedRows calls visit for each selected row that is marked. It rebuilds the lines of all selected rows.
func DescribeMarkedRows(rows *block.Rows, marks []bool, visit func(row uint32, described Copy)) error {
	if err := rows.Load(probe.EntryParts); err != nil {
		return err
	}
	hasher := keyHasher{rows: rows}
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			if marks[row] {
				visit(row, describeRow(rows, hasher.hashKey(span.Stream), row, probe.HashContent(new(rows.GetEntry(row)))))
			}
		}
	}
	return nil
}

// copyFields is the number of the integer fields of a Copy.
const copyFields = 6

// EncodeCopies returns a frame with a column for each field, or nil if there is no copy.
func EncodeCopies(copies []Copy) []byte {
	if len(copies) == 0 {
		return nil
	}
	columns := make([]int64, copyFields*len(copies))
	digests := make([]byte, 0, sha256.Size*len(copies))
	for index, listed := range copies {
		for field, value := range [copyFields]int64{
			listed.Timestamp, int64(listed.Hash), listed.Arrival, int64(listed.Position), int64(listed.Source), int64(listed.Level),
		} {
			columns[field*len(copies)+index] = value
		}
		digests = append(digests, listed.Digest[:]...)
	}
	encoder := encoders.Get().(*frame.Encoder)
	defer encoders.Put(encoder)
	encoder.Begin(nil, frame.CodecZstd)
	encoder.WriteSlice(digests)
	for column := range slices.Chunk(columns, len(copies)) {
		encoder.WriteColumn(column)
	}
	return encoder.End()
}

// DecodeCopies is the inverse of EncodeCopies.
func DecodeCopies(data []byte) ([]Copy, error) {
	if len(data) == 0 {
		return nil, nil
	}
	decoder := decoders.Get().(*frame.Decoder)
	defer decoders.Put(decoder)
	decoder.Begin(data)
	digests := decoder.ReadSlice()
	copies := make([]Copy, len(digests)/sha256.Size)
	var columns [copyFields][]int64
	for field := range columns {
		columns[field] = decoder.ReadColumn(nil, len(copies))
	}
	for index := range copies {
		copies[index] = Copy{
			Timestamp: columns[0][index], Hash: uint32(columns[1][index]), Digest: probe.Digest(digests[index*sha256.Size:]),
			Arrival: columns[2][index], Position: uint32(columns[3][index]), Source: int(columns[4][index]), Level: model.Level(columns[5][index]),
		}
	}
	return copies, decoder.End()
}
