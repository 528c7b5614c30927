package quorum

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/transport"
)

var (
	goldenID      = model.ID{Writer: model.Incarnation([]byte("0123456789abcdef")), Sequence: 7}
	goldenIDs     = model.IDSet{{Writer: goldenID.Writer, From: 1, To: 3}}
	goldenRange   = model.TimeRange{Min: 1_800_000_000e9, Max: 1_800_000_001e9}
	goldenVote    = replica.Vote{Rank: 1, IsReady: true, Generation: 5, Seen: [model.ReplicaCount]uint64{4, 5, 6}}
	goldenHeader  = replica.Header{ID: goldenID, Tenant: "acme", Placement: 3, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700, Size: 900}
	goldenSection = model.Section{Tenant: "acme", Offset: 1, Length: 900, IndexLength: 40, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700}
)

// The record key is also stored in the WAL.
func TestVersion1RecordKey(t *testing.T) {
	type recordKey struct {
		partition model.PartitionID
		header    replica.Header
	}
	goldentest.RequireCodec(t, "v1.record-key", recordKey{2, goldenHeader},
		func(key recordKey) ([]byte, error) { return AppendRecordKey(nil, key.partition, &key.header), nil },
		func(data []byte) (key recordKey, err error) {
			key.partition, key.header, _, err = CutRecordKey(data)
			return key, err
		})
}

func requireMessageFormat[Message any](t *testing.T, name string, message Message) {
	t.Helper()
	goldentest.RequireCodec(t, name, message, func(message Message) ([]byte, error) { return transport.Marshal(message) },
		func(data []byte) (decoded Message, err error) {
			err = transport.Unmarshal(data, &decoded)
			return decoded, err
		})
}

func TestMessageFormats(t *testing.T) {
	goldentest.RequireBytes(t, "append-request", encodeAppendPrefix(9, 2, goldenID, &Record{
		Tenant: "acme", Placement: 3, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700, Payload: make([]byte, 900),
	}))
	goldentest.RequireCodec(t, "append-response", appendResponse{RingVersion: 9, IsFenced: true, Vote: goldenVote},
		func(response appendResponse) ([]byte, error) { return response.encode(), nil },
		func(data []byte) (appendResponse, error) { return decodeAppendResponse(data, goldenVote.Rank) })
	requireMessageFormat(t, "list-request", listRequest{
		Partition: 2, RingVersion: 9, Tenant: "acme", TimeRange: goldenRange, MaxRecords: 1000, IsIncremental: true, KnownIDs: goldenIDs,
	})
	var records RecordListWriter
	records.Add(&ListedRecord{ID: goldenID, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700, Size: 900})
	requireMessageFormat(t, "list-response", listResponse{
		RingVersion: 9, RecordCount: 1, RecordList: records.Data, RecordIDs: goldenIDs,
		Listing: replica.Listing{
			Vote: goldenVote, Writer: goldenID.Writer, Objects: []replica.ListedObject{{ID: goldenID, Section: goldenSection}}, Covered: goldenIDs,
			PublishedThrough: goldenRange.Min, PublishMark: 5<<32 | 1,
		},
	})
}
