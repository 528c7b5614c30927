package table

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"ringlog/internal/batchsha"
	"ringlog/internal/block"
	"ringlog/internal/model"
)

const digestBytes = 16

// Digest is the first 128 bits of the SHA-256 of an entry's stream key and identity.
type Digest [digestBytes]byte

// Row stands for one entry. All copies of the entry have the same Second and Digest. Their levels differ only if two
// releases have detected them.
type Row struct {
	Second int64
	Digest Digest
	Level  model.Level
}

// GetSecond returns the Unix second that contains timestamp, which is in nanoseconds.
func GetSecond(timestamp int64) int64 {
	if timestamp < 0 {
		return (timestamp+1)/int64(time.Second) - 1
	}
	return timestamp / int64(time.Second)
}

// Hasher computes rows. The zero value is ready, and serves one goroutine. Nodes compare each other's digests, so the
// hashed bytes can change only together with the IDs of the RPC methods.
type Hasher struct {
	batch batchsha.Batch
	// pending holds the rows of batch, without their digests.
	pending []Row
	// fields begins with the digest of the stream key, so that the cost of a row does not depend on the labels.
	fields []byte
	key    model.StreamKey
	// indexes holds the index in its block of each of pending, for VisitBlockRows.
	indexes []uint32
}

// SetKey selects the stream of the following calls of AddEntry.
func (h *Hasher) SetKey(key model.StreamKey) {
	digest := sha256.Sum256(key)
	h.fields = append(h.fields[:0], digest[:]...)
}

// AddEntry copies entry, which has its line, metadata and identity. If it returns true, TakeRows is due, and takes
// about a tenth of a millisecond.
func (h *Hasher) AddEntry(entry *model.Entry) (isFull bool) {
	h.fields = binary.LittleEndian.AppendUint64(h.fields[:sha256.Size], uint64(entry.Timestamp))
	h.fields = binary.LittleEndian.AppendUint64(h.fields, entry.Origin)
	h.fields = binary.LittleEndian.AppendUint32(h.fields, entry.Occurrence)
	h.fields = binary.LittleEndian.AppendUint32(h.fields, uint32(len(entry.Metadata)))
	h.batch.AddMessage(h.fields, entry.Metadata, entry.Line)
	h.pending = append(h.pending, Row{Second: GetSecond(entry.Timestamp), Level: entry.Level})
	return h.batch.IsFull()
}

// TakeRows returns the rows of the entries that were added since its last call. They are valid until the next AddEntry.
func (h *Hasher) TakeRows() []Row {
	rows := h.pending
	for index, digest := range h.batch.ComputeDigests() {
		rows[index].Digest = Digest(digest[:])
	}
	h.pending = rows[:0]
	return rows
}

// AppendRows appends the row of each entry of run.
func (h *Hasher) AppendRows(rows []Row, run model.Run) []Row {
	h.SetKey(run.Key)
	for index := range run.Entries {
		if h.AddEntry(&run.Entries[index]) {
			rows = append(rows, h.TakeRows()...)
		}
	}
	return append(rows, h.TakeRows()...)
}

// VisitBlockRows calls visit with the index and the row of each selected entry of a block.
func (h *Hasher) VisitBlockRows(scanned *block.Rows, checkpoint func() error, visit func(index uint32, row Row)) error {
	const keyBytesPerCheckpoint = 256 << 10
	if err := scanned.Load(block.PartLines | block.PartMetadata | block.PartIdentity); err != nil {
		return err
	}
	keyBytes := 0
	visitPending := func() {
		for position, row := range h.TakeRows() {
			visit(h.indexes[position], row)
		}
		h.indexes, keyBytes = h.indexes[:0], 0
	}
	for spanIndex, span := range scanned.Spans {
		if spanIndex == 0 || span.Stream != scanned.Spans[spanIndex-1].Stream {
			h.key = scanned.AppendKey(h.key[:0], span.Stream)
			h.SetKey(h.key)
			keyBytes += len(h.key)
		}
		for index := span.From; index < span.To; index++ {
			entry := scanned.GetEntry(index)
			if h.indexes = append(h.indexes, index); h.AddEntry(&entry) || keyBytes >= keyBytesPerCheckpoint {
				visitPending()
				if err := checkpoint(); err != nil {
					return err
				}
			}
		}
	}
	visitPending()
	return nil
}

// Range is one of Count equal parts of all digests.
type Range struct {
	_            struct{} `cbor:",toarray"`
	Index, Count int
}

func getRangeIndex(digest *Digest, rangeCount int) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(digest[:]), uint64(rangeCount))
	return int(index)
}

// rowBytes is the size of an encoded row: its digest and its level.
const rowBytes = digestBytes + 1

// batch holds encoded rows in ascending order of their seconds.
type batch []rowGroup

// rowGroup holds the rows of a batch in one second.
type rowGroup struct {
	_      struct{} `cbor:",toarray"`
	Second int64
	Data   []byte
}

func (g rowGroup) countRows() int { return len(g.Data) / rowBytes }

func (g rowGroup) getRow(index int) (*Digest, model.Level) {
	row := g.Data[index*rowBytes:][:rowBytes]
	return (*Digest)(row), model.Level(row[digestBytes]) % model.LevelCount
}

func (b batch) countRows() (count int) {
	for _, group := range b {
		count += group.countRows()
	}
	return count
}

// secondRange is the seconds from Min to Max, inclusive.
type secondRange struct {
	_        struct{} `cbor:",toarray"`
	Min, Max int64
}

var noSeconds = secondRange{Min: math.MaxInt64, Max: math.MinInt64}

func getSecondRange(timeRange model.TimeRange) secondRange {
	return secondRange{Min: GetSecond(timeRange.Min), Max: GetSecond(timeRange.Max)}
}

func (r secondRange) overlaps(other secondRange) bool {
	return max(r.Min, other.Min) <= min(r.Max, other.Max)
}

// addBatch returns the smallest range that contains r and the rows of b.
func (r secondRange) addBatch(b batch) secondRange {
	for _, group := range b {
		r.Min, r.Max = min(r.Min, group.Second), max(r.Max, group.Second)
	}
	return r
}

// selectRange returns the rows of b in digests.
func (b batch) selectRange(digests Range) (selected batch) {
	for _, group := range b {
		var data []byte
		for row := range slices.Chunk(group.Data, rowBytes) {
			if getRangeIndex((*Digest)(row), digests.Count) == digests.Index {
				data = append(data, row...)
			}
		}
		if data != nil {
			selected = append(selected, rowGroup{Second: group.Second, Data: data})
		}
	}
	return selected
}

// divideByRange returns the result of selectRange for each range, in one pass.
func (b batch) divideByRange(rangeCount int) []batch {
	divided, parts := make([]batch, rangeCount), make([][]byte, rangeCount)
	for _, group := range b {
		for row := range slices.Chunk(group.Data, rowBytes) {
			index := getRangeIndex((*Digest)(row), rangeCount)
			parts[index] = append(parts[index], row...)
		}
		for index, data := range parts {
			if data != nil {
				divided[index], parts[index] = append(divided[index], rowGroup{Second: group.Second, Data: data}), nil
			}
		}
	}
	return divided
}

// rangeRows is the rows for one table node.
type rangeRows struct {
	batch batch
	// indexes holds, for each row of batch, its index in the argument of divideRows.
	indexes []uint32
}

// divideRows sorts rows by range and second, with a counting sort.
func divideRows(rows []Row, rangeCount int) []rangeRows {
	// offsets has an element for each second and range. It first holds counts, and then write positions.
	offsets := map[int64][]uint32{}
	var lastSecond int64
	var lastOffsets []uint32
	locateRow := func(row *Row) (rangeIndex int, offset *uint32) {
		if lastOffsets == nil || row.Second != lastSecond {
			if lastSecond, lastOffsets = row.Second, offsets[row.Second]; lastOffsets == nil {
				lastOffsets = make([]uint32, rangeCount)
				offsets[row.Second] = lastOffsets
			}
		}
		rangeIndex = getRangeIndex(&row.Digest, rangeCount)
		return rangeIndex, &lastOffsets[rangeIndex]
	}
	for index := range rows {
		_, count := locateRow(&rows[index])
		*count++
	}
	data, indexes := make([]byte, len(rows)*rowBytes), make([]uint32, len(rows))
	divided, seconds, end := make([]rangeRows, rangeCount), slices.Sorted(maps.Keys(offsets)), 0
	for rangeIndex := range divided {
		part, rangeStart := &divided[rangeIndex], end
		for _, second := range seconds {
			if offset, start := &offsets[second][rangeIndex], end; *offset > 0 {
				end, *offset = start+int(*offset), uint32(start)
				part.batch = append(part.batch, rowGroup{Second: second, Data: data[start*rowBytes : end*rowBytes]})
			}
		}
		part.indexes = indexes[rangeStart:end]
	}
	for index := range rows {
		row := &rows[index]
		_, offset := locateRow(row)
		encoded := data[int(*offset)*rowBytes:][:rowBytes]
		*(*Digest)(encoded), encoded[digestBytes], indexes[*offset] = row.Digest, byte(row.Level), uint32(index)
		*offset++
	}
	return divided
}

// Kind says where an entry belongs.
type Kind = byte

// The kinds.
const (
	// KindNew means that nothing else has the entry. A flusher writes it to a checked object, and a count counts it.
	KindNew Kind = iota
	// KindCopy means that something else has the entry. A flusher writes it to a spare object, and a count omits it.
	KindCopy
	// KindUnchecked means that the entry precedes the horizon, or has another level than its copy. A flusher writes it
	// to an unchecked object.
	KindUnchecked
	// KindCommitted means that an earlier write of the same slice has committed the entry. A flusher omits it.
	KindCommitted
)

// scatterKinds stores the reply of a table node about r in kinds.
func (r rangeRows) scatterKinds(kinds, reply []Kind) error {
	if len(reply) != len(r.indexes) {
		return fmt.Errorf("a table node has classified %d rows, expected %d", len(reply), len(r.indexes))
	}
	for position, index := range r.indexes {
		kinds[index] = reply[position]
	}
	return nil
}
