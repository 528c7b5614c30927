package logs

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// StoredEntry is an entry that a log query's pipeline keeps, as it is stored.
type StoredEntry struct {
	Key model.StreamKey
	*model.Entry
}

// HashIdentity hashes the stream key and the fields that model.Entry.HasSameIdentity compares.
func (e StoredEntry) HashIdentity() uint64 {
	fields := [...]uint64{xxh3.Hash(e.Key), uint64(e.Timestamp), e.Origin, uint64(e.Occurrence), xxh3.Hash(e.Line), xxh3.Hash(e.Metadata)}
	var encoded [8 * len(fields)]byte
	for index, field := range fields {
		binary.LittleEndian.PutUint64(encoded[8*index:], field)
	}
	return xxh3.Hash(encoded[:])
}

// listIdentities returns the sorted HashIdentity of entries.
func listIdentities(entries []StoredEntry) []uint64 {
	identities := make([]uint64, len(entries))
	for index, entry := range entries {
		identities[index] = entry.HashIdentity()
	}
	slices.Sort(identities)
	return identities
}

// candidate is the form of a StoredEntry that is sent between nodes. It owns its memory, apart from a shared Key.
type candidate struct {
	_     struct{} `cbor:",toarray"`
	Key   model.StreamKey
	Entry wireEntry
}

// wireEntry is model.Entry with a compact encoding.
type wireEntry struct {
	Timestamp   int64          `cbor:"1,keyasint"`
	Line        []byte         `cbor:"2,keyasint"`
	Metadata    model.Metadata `cbor:"3,keyasint,omitempty"`
	Origin      uint64         `cbor:"4,keyasint,omitempty"`
	Arrival     int64          `cbor:"5,keyasint"`
	ResendDelay int64          `cbor:"9,keyasint,omitempty"`
	Position    uint32         `cbor:"6,keyasint,omitempty"`
	Occurrence  uint32         `cbor:"7,keyasint,omitempty"`
	Level       model.Level    `cbor:"8,keyasint,omitempty"`
}

// candidateOverheadBytes approximates the memory of a candidate beyond its variable fields.
const candidateOverheadBytes = 160

// newCandidate copies entry. It retains key.
func newCandidate(key model.StreamKey, entry *model.Entry) *candidate {
	created := &candidate{Key: key, Entry: wireEntry(*entry)}
	data := slices.Concat(entry.Line, entry.Metadata)
	created.Entry.Line = data[:len(entry.Line)]
	created.Entry.Metadata = data[len(entry.Line):]
	return created
}

// clone returns a candidate that does not keep the memory of the neighbors of c.
func (c *candidate) clone() *candidate { return newCandidate(slices.Clone(c.Key), c.getEntry()) }

func (c *candidate) getEntry() *model.Entry { return (*model.Entry)(&c.Entry) }

func (c *candidate) getStored() StoredEntry { return StoredEntry{c.Key, c.getEntry()} }

func (c *candidate) getPosition() position { return position{Timestamp: c.Entry.Timestamp, Key: c.Key} }

func sumSizes(candidates ...*candidate) (size int64) {
	for _, summed := range candidates {
		size += int64(len(summed.Key) + len(summed.Entry.Line) + len(summed.Entry.Metadata) + candidateOverheadBytes)
	}
	return size
}

func convertCandidates(candidates []*candidate) []StoredEntry {
	entries := make([]StoredEntry, len(candidates))
	for index, found := range candidates {
		entries[index] = found.getStored()
	}
	return entries
}
