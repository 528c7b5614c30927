package quorum

import (
	"encoding/binary"
	"fmt"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// An append request has the writer's ring version in 8 bytes, Record.Batching in one, AppendRecordKey and the payload.
const batchingOffset, recordKeyOffset = 8, 9

// encodeAppendPrefix returns the part of an append request that precedes the payload.
func encodeAppendPrefix(ringVersion uint64, partition model.PartitionID, id model.ID, record *Record) []byte {
	header := replica.Header{
		ID: id, Tenant: record.Tenant, Placement: record.Placement, TimeRange: record.TimeRange,
		EntryCount: uint32(record.EntryCount), RawBytes: uint32(record.RawBytes), Size: uint32(len(record.Payload)),
	}
	prefix := make([]byte, recordKeyOffset, 128)
	binary.LittleEndian.PutUint64(prefix, ringVersion)
	prefix[batchingOffset] = byte(record.Batching)
	return AppendRecordKey(prefix, partition, &header)
}

// appendResponse has a fixed binary encoding, since there are three for each record: RingVersion, Generation
// and the elements of Seen in 8 bytes each, then Required, IsTenantWaiting, IsFenced and IsReady in one byte each.
type appendResponse struct {
	RingVersion uint64
	// IsFenced means that the record was refused because the writer's ring is out of date.
	IsFenced bool
	// IsTenantWaiting is the result of WaitingTenants.ObserveRecord.
	IsTenantWaiting bool
	Vote            replica.Vote
}

const appendResponseBytes = 8*(2+model.ReplicaCount) + 4

func (r *appendResponse) encode() []byte {
	data := make([]byte, 0, appendResponseBytes)
	for _, field := range append([]uint64{r.RingVersion, r.Vote.Generation}, r.Vote.Seen[:]...) {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	data = append(data, byte(r.Vote.Required), 0, 0, 0)
	if r.IsTenantWaiting {
		data[appendResponseBytes-3] = 1
	}
	if r.IsFenced {
		data[appendResponseBytes-2] = 1
	}
	if r.Vote.IsReady {
		data[appendResponseBytes-1] = 1
	}
	return data
}

func decodeAppendResponse(data []byte, rank int) (appendResponse, error) {
	if len(data) != appendResponseBytes {
		return appendResponse{}, fmt.Errorf("append response has %d bytes, expected %d", len(data), appendResponseBytes)
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[8*index:]) }
	return appendResponse{
		RingVersion: getField(0), IsFenced: data[appendResponseBytes-2] == 1, IsTenantWaiting: data[appendResponseBytes-3] == 1,
		Vote: replica.Vote{
			Rank: rank, IsReady: data[appendResponseBytes-1] == 1, Generation: getField(1),
			Seen:     [model.ReplicaCount]uint64{getField(2), getField(3), getField(4)},
			Required: replica.RankSet(data[appendResponseBytes-4]),
		},
	}, nil
}

type listRequest struct {
	Partition   model.PartitionID `cbor:"1,keyasint"`
	RingVersion uint64            `cbor:"2,keyasint"`
	Tenant      string            `cbor:"3,keyasint"`
	TimeRange   model.TimeRange   `cbor:"4,keyasint"`
	MaxRecords  int               `cbor:"5,keyasint"`
	// IsIncremental asks for RecordIDs, and for only the records that are not in KnownIDs.
	IsIncremental bool        `cbor:"6,keyasint,omitempty"`
	KnownIDs      model.IDSet `cbor:"7,keyasint,omitempty"`
	// IsLost means that the partition is lost, so the reader asks no other replica.
	IsLost bool `cbor:"8,keyasint,omitempty"`
}

type listResponse struct {
	// RingVersion is the replica's. If it is newer than the reader's, the other fields are empty.
	RingVersion uint64 `cbor:"1,keyasint"`
	// Listing has no Records. RecordList holds them as a RecordListWriter does, unless RecordCount exceeds the
	// request's MaxRecords.
	Listing     replica.Listing `cbor:"2,keyasint"`
	RecordCount int             `cbor:"3,keyasint"`
	RecordList  []byte          `cbor:"4,keyasint"`
	// RecordIDs holds the records of all tenants, because those form few ranges.
	RecordIDs model.IDSet `cbor:"5,keyasint,omitempty"`
	// PeerRecordIDs is the result of replica.Replica.GetPeerRecordIDs. It comes with RecordIDs.
	PeerRecordIDs model.IDSet `cbor:"9,keyasint,omitempty"`
}

// AppendRecordKey appends the partition and header of a record: its WAL key, and the prefix of an append request.
func AppendRecordKey(dst []byte, partition model.PartitionID, header *replica.Header) []byte {
	return replica.AppendHeader(binary.LittleEndian.AppendUint32(dst, uint32(partition)), header)
}

// CutRecordKey decodes the result of AppendRecordKey at the start of data, and returns the bytes after it.
func CutRecordKey(data []byte) (model.PartitionID, replica.Header, []byte, error) {
	const partitionBytes = 4
	header, rest, err := replica.CutHeader(data[min(partitionBytes, len(data)):])
	if err != nil {
		return 0, header, nil, err
	}
	return model.PartitionID(binary.LittleEndian.Uint32(data)), header, rest, nil
}
