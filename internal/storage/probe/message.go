package probe

import (
	"bytes"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxEncodedEntries exceeds the entries of a Prober's batch.
const maxEncodedEntries = 1 << 20

// Encode returns a frame with the entries of s that lie within the bounds of any of objects.
func (s Set) Encode(objects []catalog.Object) []byte {
	var keys frame.Strings
	var entryCounts, timeDeltas, hashDeltas []int64
	var timeRanges []model.TimeRange
	var timestamp int64
	for _, stream := range s {
		timeRanges = timeRanges[:0]
		for index := range objects {
			object := &objects[index]
			if len(SelectTimeRange(stream.Fingerprints, object.Section.TimeRange)) > 0 &&
				bytes.Compare(object.MinKey, stream.Key) <= 0 && bytes.Compare(stream.Key, object.MaxKey) <= 0 {
				timeRanges = append(timeRanges, object.Section.TimeRange)
			}
		}
		if len(timeRanges) == 0 {
			continue
		}
		start := len(timeDeltas)
		keyHash := HashKey(stream.Key)
		for _, fingerprint := range stream.Fingerprints {
			if slices.ContainsFunc(timeRanges, func(timeRange model.TimeRange) bool { return timeRange.Contains(fingerprint.Timestamp) }) {
				timeDeltas = append(timeDeltas, fingerprint.Timestamp-timestamp)
				hashDeltas = append(hashDeltas, int64(fingerprint.Hash-keyHash))
				timestamp = fingerprint.Timestamp
			}
		}
		keys.Append(stream.Key)
		entryCounts = append(entryCounts, int64(len(timeDeltas)-start))
	}
	var encoder frame.Encoder
	encoder.Begin(nil, frame.CodecMinLZ)
	encoder.WriteCount(len(timeDeltas))
	encoder.WriteCount(keys.Len())
	encoder.WriteStrings(&keys)
	for _, column := range [][]int64{entryCounts, timeDeltas, hashDeltas} {
		encoder.WriteColumn(column)
	}
	return encoder.End()
}

// DecodeSet inverts Set.Encode.
func DecodeSet(data []byte) (Set, error) {
	var decoder frame.Decoder
	var keys frame.Strings
	decoder.Begin(data)
	fingerprints := make([]Fingerprint, decoder.ReadCount(maxEncodedEntries))
	set := make(Set, decoder.ReadCount(len(fingerprints)))
	decoder.ReadStrings(&keys, len(set))
	entryCounts := decoder.ReadColumn(nil, len(set))
	timeDeltas := decoder.ReadColumn(nil, len(fingerprints))
	hashDeltas := decoder.ReadColumn(nil, len(fingerprints))
	if err := decoder.End(); err != nil {
		return nil, err
	}
	var timestamp, end int64
	for stream, entryCount := range entryCounts {
		set[stream] = Stream{keys.Get(stream), fingerprints[end:][:entryCount]}
		keyHash := HashKey(set[stream].Key)
		for range entryCount {
			timestamp += timeDeltas[end]
			fingerprints[end] = Fingerprint{timestamp, keyHash + uint32(hashDeltas[end])}
			end++
		}
	}
	return set, nil
}

// VisitRecords passes the entries of each block of records to visit.
func VisitRecords(records [][]byte, visit VisitFunc) (err error) {
	scanner := block.NewScanner(block.ScanOptions{TimeRange: model.AllTime})
	defer scanner.Close()
	for index := 0; index < len(records) && err == nil; index++ {
		err = scanner.ScanRecord(records[index], visit.visitRows)
	}
	return err
}
