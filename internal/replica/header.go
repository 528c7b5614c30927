package replica

import (
	"encoding/binary"
	"errors"

	"ringlog/internal/model"
)

// Header describes a record. A replica never decodes the record's payload.
type Header struct {
	ID     model.ID
	Tenant string
	// Placement is the placement of the ring under which the writer chose the partition.
	Placement uint64
	TimeRange model.TimeRange
	// RawBytes counts lines, structured metadata and an allowance for long stream keys. It serves only to size work.
	// Size is the length of the payload.
	EntryCount, RawBytes, Size uint32
	// SyncDelayMilliseconds is how long the record may wait for others to share its sync. It is not stored.
	SyncDelayMilliseconds uint8 `cbor:"-"`
}

// HeaderFixedBytes is the encoded length of a Header without the tenant ID.
const HeaderFixedBytes = tenantLengthField + 1

// Offsets of the fields of an encoded Header. The tenant ID follows its length.
const (
	writerField       = 0  // 16 bytes
	sequenceField     = 16 // 8 bytes
	placementField    = 24 // 8 bytes
	minTimeField      = 32 // 8 bytes
	maxTimeField      = 40 // 8 bytes
	entryCountField   = 48 // 4 bytes
	rawBytesField     = 52 // 4 bytes
	sizeField         = 56 // 4 bytes
	tenantLengthField = 60 // 1 byte
)

// AppendHeader appends the encoding of header to dst.
func AppendHeader(dst []byte, header *Header) []byte {
	dst = append(dst, header.ID.Writer[:]...)
	for _, field := range [...]uint64{header.ID.Sequence, header.Placement, uint64(header.TimeRange.Min), uint64(header.TimeRange.Max)} {
		dst = binary.LittleEndian.AppendUint64(dst, field)
	}
	for _, field := range [...]uint32{header.EntryCount, header.RawBytes, header.Size} {
		dst = binary.LittleEndian.AppendUint32(dst, field)
	}
	return append(append(dst, byte(len(header.Tenant))), header.Tenant...)
}

// CutHeader decodes the header at the start of data, and returns the bytes after it.
func CutHeader(data []byte) (Header, []byte, error) {
	if len(data) < HeaderFixedBytes || len(data) < HeaderFixedBytes+int(data[tenantLengthField]) {
		return Header{}, nil, errors.New("record header is truncated")
	}
	end := HeaderFixedBytes + int(data[tenantLengthField])
	order := binary.LittleEndian
	return Header{
		ID:         model.ID{Writer: model.Incarnation(data[writerField:]), Sequence: order.Uint64(data[sequenceField:])},
		Placement:  order.Uint64(data[placementField:]),
		TimeRange:  model.TimeRange{Min: int64(order.Uint64(data[minTimeField:])), Max: int64(order.Uint64(data[maxTimeField:]))},
		EntryCount: order.Uint32(data[entryCountField:]),
		RawBytes:   order.Uint32(data[rawBytesField:]),
		Size:       order.Uint32(data[sizeField:]),
		Tenant:     string(data[HeaderFixedBytes:end]),
	}, data[end:], nil
}
