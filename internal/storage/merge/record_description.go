package merge

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

const (
	// A record gets a ServiceHash if it has at most maxHashedServices, and minEntriesPerStream on average.
	maxHashedServices   = 8
	minEntriesPerStream = 4
	maxSampleKeyBytes   = 96
)

// Record describes a record that the replicas of a partition hold.
type Record struct {
	_                          struct{} `cbor:",toarray"`
	Partition                  model.PartitionID
	Writer                     model.Incarnation
	Sequence                   uint64
	MinTime, MaxTime           int64
	EntryCount, RawBytes, Size uint32
}

// NewRecords describes records of partition.
func NewRecords(partition model.PartitionID, records []*replica.Record) []Record {
	described := make([]Record, len(records))
	for index, record := range records {
		described[index] = Record{
			Partition: partition, Writer: record.ID.Writer, Sequence: record.ID.Sequence, MinTime: record.TimeRange.Min,
			MaxTime: record.TimeRange.Max, EntryCount: record.EntryCount, RawBytes: record.RawBytes, Size: record.Size,
		}
	}
	return described
}

func (s *Section) addRecord(record Record) {
	s.Records, s.Summary.TimeRange = append(s.Records, record), s.Summary.TimeRange.Union(record.GetTimeRange())
	s.Summary.Length += int64(record.Size)
	s.Summary.EntryCount += int64(record.EntryCount)
	s.Summary.RawBytes += int64(record.RawBytes)
}

// GetID returns the ID of the record within its partition.
func (r *Record) GetID() model.ID { return model.ID{Writer: r.Writer, Sequence: r.Sequence} }

// GetTimeRange returns the bounds of the record's timestamps.
func (r *Record) GetTimeRange() model.TimeRange {
	return model.TimeRange{Min: r.MinTime, Max: r.MaxTime}
}

// NewMissingError returns the error for a record that has left its replicas.
func (r *Record) NewMissingError() error {
	return status.Errorf(status.Unavailable, "no replica of partition %d has returned record %s", r.Partition, r.GetID())
}

// estimateMemory returns the memory of the record in a recordSorter.
func (r *Record) estimateMemory() int64 {
	return estimateSorterMemory(int64(r.RawBytes), int64(r.EntryCount))
}

// OfferedRecord is a Record with the properties of its payload from which the owner plans a round.
type OfferedRecord struct {
	_ struct{} `cbor:",toarray"`
	Record
	// ServiceHash is equal for records with the same few services. It is 0 for a record with many services or streams.
	ServiceHash uint32
	// SampleKey is a prefix of the stream key of a pseudo-random entry.
	SampleKey model.StreamKey
	Digest    block.RecordDigest
	// MinArrival and MaxArrival bound the model.Entry.Arrival of the entries.
	MinArrival, MaxArrival int64
}

// DescribeRecords reads records of tenant, which this node normally holds.
func (m *Merger) DescribeRecords(ctx context.Context, tenant string, records []Record) (described []OfferedRecord, err error) {
	defer recovery.RecoverTo(&err) // Every replica would offer the record in turn.
	for len(records) > 0 {
		batch := records[:countLeadingRecords(records, recordReadBytes)]
		records = records[len(batch):]
		payloads, err := m.readPayloads(ctx, batch)
		if err != nil {
			return nil, err
		}
		err = m.config.Scheduler.Run(ctx, sched.Request{Class: sched.Flush, Tenant: tenant}, func(checkpoint func() error) error {
			for index, payload := range payloads {
				if payload == nil {
					return batch[index].NewMissingError()
				}
				record, err := describeRecord(batch[index], payload)
				if err != nil {
					return err
				}
				described = append(described, record)
				if err := checkpoint(); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return described, nil
}

func describeRecord(record Record, payload []byte) (_ OfferedRecord, err error) {
	described := OfferedRecord{Record: record, MinArrival: math.MaxInt64, MaxArrival: math.MinInt64}
	sampleRow := int(xxh3.HashSeed(nil, uint64(record.MaxTime)+record.Sequence) % uint64(max(record.EntryCount, 1)))
	var key, service []byte
	var serviceHash uint64
	var serviceCount, streamCount int
	described.Digest, err = block.DigestRecord(payload, func(rows *block.Rows) {
		if 0 <= sampleRow && sampleRow < rows.CountRows() {
			key = rows.AppendKey(key[:0], rows.FindStream(uint32(sampleRow)))
			described.SampleKey = slices.Clone(key[:min(len(key), maxSampleKeyBytes)])
		}
		sampleRow -= rows.CountRows()
		streamCount += rows.CountStreams()
		for stream := 0; stream < rows.CountStreams() && serviceCount <= maxHashedServices; stream++ {
			if key = rows.AppendKey(key[:0], uint32(stream)); !bytes.Equal(GetServicePrefix(key), service) {
				service = append(service[:0], GetServicePrefix(key)...)
				serviceHash, serviceCount = xxh3.HashSeed(service, serviceHash), serviceCount+1
			}
		}
		for row := range uint32(rows.CountRows()) {
			arrival := rows.GetEntry(row).Arrival
			described.MinArrival, described.MaxArrival = min(described.MinArrival, arrival), max(described.MaxArrival, arrival)
		}
	})
	if serviceCount <= maxHashedServices && streamCount*minEntriesPerStream <= int(record.EntryCount) {
		described.ServiceHash = max(uint32(serviceHash), 1)
	}
	return described, err
}
