package merge

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// A part should have much of a few services: their columns then compress well, and a search of one opens few objects.
//
// Records are hot if many others have the same few services. A part takes such records whole, with their neighbors in time. All other
// records are mixed. A part takes one key range of those, so each is read and decompressed once for each range.

const (
	// maxKeyRanges bounds the reads of a mixed record. At about that number, they cost as much as a copy in level 0.
	maxKeyRanges = 4
	// Records are hot if their services fill 1/hotPartDivisor of a part.
	hotPartDivisor = 4
	// Hot parts get no denser by waiting. From urgentHotPartCount on, they are at least three quarters full.
	urgentHotPartCount = 1.5
	// Mixed records start a round early at urgentMixedPartCount times Budget.RoundPartBytes, since every search scans them.
	urgentMixedPartCount = 4
)

// getRecordPartBytes returns the memory of the entries of one part.
func (b *Budget) getRecordPartBytes() int64 { return min(b.MergeBytes*3/4, b.RoundPartBytes*5/2) }

// MeasureUrgency returns the share of an early round that records fill.
func (b *Budget) MeasureUrgency(records []OfferedRecord) (share float64) {
	for index := range records {
		if record := &records[index]; record.ServiceHash == 0 {
			share += float64(record.estimateMemory()) / float64(urgentMixedPartCount*b.RoundPartBytes)
		} else {
			share += float64(record.estimateMemory()) / (urgentHotPartCount * float64(b.getRecordPartBytes()))
		}
	}
	return share
}

func sumRecordMemory(records []OfferedRecord) (size int64) {
	for index := range records {
		size += records[index].estimateMemory()
	}
	return size
}

func compareRecords(a, b OfferedRecord) int {
	return cmp.Or(cmp.Compare(a.ServiceHash, b.ServiceHash), cmp.Compare(a.MaxTime, b.MaxTime), cmp.Compare(a.MinTime, b.MinTime))
}

// DivideRecords returns the inputs of a round, one for each of its parts. It modifies records.
func (b *Budget) DivideRecords(tenant string, records []OfferedRecord) []Input {
	partBytes, sizes := b.getRecordPartBytes(), map[uint32]int64{}
	for index := range records {
		sizes[records[index].ServiceHash] += records[index].estimateMemory()
	}
	mixedCount := 0
	for index := range records {
		if record := &records[index]; record.ServiceHash == 0 || sizes[record.ServiceHash] < partBytes/hotPartDivisor {
			record.ServiceHash = 0
			mixedCount++
		}
	}
	slices.SortStableFunc(records, compareRecords)
	if sumRecordMemory(records) <= partBytes {
		mixedCount = 0
	}
	mixed := records[:mixedCount]
	var inputs []Input
	for _, keyRange := range divideSampleKeys(mixed, partBytes) {
		selected := slices.DeleteFunc(slices.Clone(mixed), func(record OfferedRecord) bool { return !keyRange.Contains(record.SampleKey) })
		share := float64(sumRecordMemory(selected)+1) / float64(sumRecordMemory(mixed)+1)
		// The ranges end with services, so their sizes differ.
		inputs = appendTimeSlices(inputs, tenant, mixed, keyRange, share, partBytes+partBytes/4)
	}
	return appendTimeSlices(inputs, tenant, records[mixedCount:], block.KeyRange{}, 1, partBytes)
}

// divideSampleKeys returns disjoint ranges that cover all keys, each with about partBytes of records or 1/maxKeyRanges of them.
func divideSampleKeys(records []OfferedRecord, partBytes int64) (ranges []block.KeyRange) {
	samples := make([]block.Info, len(records))
	for index := range records {
		samples[index] = block.Info{FirstKey: records[index].SampleKey, RawBytes: records[index].estimateMemory()}
	}
	totalBytes := sumRecordMemory(records)
	count := min(totalBytes/partBytes+1, maxKeyRanges)
	var from model.StreamKey
	for _, cut := range findRoundCuts([]Section{{Blocks: samples}}, totalBytes/count) {
		hasSample := func(sample block.Info) bool {
			return bytes.Compare(from, sample.FirstKey) <= 0 && bytes.Compare(sample.FirstKey, cut.key) < 0
		}
		if int64(len(ranges)) < count-1 && slices.ContainsFunc(samples, hasSample) {
			ranges, from = append(ranges, block.KeyRange{From: from, To: cut.key}), cut.key
		}
	}
	return append(ranges, block.KeyRange{From: from})
}

// appendTimeSlices appends inputs of about equal size for the entries of the sorted records in keyRange, which are about share of all.
// A resent record equals its original by compareRecords, and normally joins its input.
func appendTimeSlices(inputs []Input, tenant string, records []OfferedRecord, keyRange block.KeyRange, share float64, maxBytes int64) []Input {
	scale := func(size int64) int64 { return int64(float64(size) * share) }
	totalBytes := scale(sumRecordMemory(records))
	targetBytes := totalBytes / (totalBytes/maxBytes + 1)
	for len(records) > 0 {
		section := Section{Summary: model.Section{Tenant: tenant, TimeRange: model.EmptyTimeRange}, keyRange: keyRange}
		summary, size := &section.Summary, int64(0)
		for index, record := range records {
			if scale(size) > targetBytes && (compareRecords(records[index-1], record) != 0 || scale(size) > maxBytes+maxBytes/8) {
				break
			}
			section.addRecord(record.Record)
			size += record.estimateMemory()
		}
		summary.Length, summary.EntryCount, summary.RawBytes = scale(summary.Length), scale(summary.EntryCount), scale(summary.RawBytes)
		inputs, records = append(inputs, Input{section}), records[len(section.Records):]
	}
	return inputs
}
