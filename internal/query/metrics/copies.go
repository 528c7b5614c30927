package metrics

import (
	"crypto/sha256"
	"encoding/binary"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

// entryCopyBytes is the coordinator's memory for an entryCopy.
const entryCopyBytes = 256

// entryCopy describes one stored copy of an entry.
type entryCopy struct {
	_ struct{} `cbor:",toarray"`
	// Timestamp and Hash are the fingerprint.
	Timestamp int64
	Hash      uint32
	// Digest covers the stream key and the whole identity of the entry.
	Digest probe.Digest
	// Arrival and Position order the copies of one entry. They are 0 unless the leaf depends on order.
	Arrival  int64
	Position uint32
	// Source is the index of the copy's source among those that the task has read.
	Source int
}

func (c *entryCopy) getFingerprint() probe.Fingerprint {
	return probe.Fingerprint{Timestamp: c.Timestamp, Hash: c.Hash}
}

// describeRow returns the copy in row, without its Source. contentDigest is the result of probe.HashContent.
func describeRow(rows *block.Rows, key model.StreamKey, row uint32, contentDigest probe.Digest, withOrder bool) entryCopy {
	entry := rows.GetEntry(row)
	identity := append(make([]byte, 0, 512), contentDigest[:]...)
	identity = binary.LittleEndian.AppendUint64(identity, uint64(entry.Timestamp))
	identity = binary.LittleEndian.AppendUint64(identity, entry.Origin)
	identity = binary.LittleEndian.AppendUint32(identity, entry.Occurrence)
	described := entryCopy{
		Timestamp: entry.Timestamp, Hash: probe.HashRow(rows, row, probe.HashKey(key)), Digest: sha256.Sum256(append(identity, key...)),
	}
	if withOrder {
		described.Arrival = entry.Arrival
		described.Position = entry.Position
	}
	return described
}

// describeMarkedRows calls visit for each selected row that is marked. It rebuilds the lines of all selected rows.
func describeMarkedRows(rows *block.Rows, marks []bool, withOrder bool, visit func(row uint32, described entryCopy)) error {
	if err := rows.Load(probe.EntryParts); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			if marks[row] {
				visit(row, describeRow(rows, rows.GetKey(span.Stream), row, probe.HashContent(new(rows.GetEntry(row))), withOrder))
			}
		}
	}
	return nil
}
