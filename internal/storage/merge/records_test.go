package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

func newServiceKey(service, pod int) model.StreamKey {
	return model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: fmt.Sprintf("%04d", pod)}, {Name: "service_name", Value: fmt.Sprintf("%02d", service)}})
}

// drawRecord returns a record whose entries often have the timestamps and the identities of those of other results.
func drawRecord(random *rand.Rand) []byte {
	var runs []model.Run
	arrival := random.Int64N(4)
	for service := random.IntN(2); service < 6; service += 1 + random.IntN(2) {
		run := model.Run{Key: newServiceKey(service, 0)}
		for timestamp := random.Int64N(2); timestamp < 5; timestamp += 1 + random.Int64N(2) {
			origin := random.Uint64N(2)
			for position := range 1 + random.Uint32N(2) {
				run.Entries = append(run.Entries, model.Entry{
					Timestamp: timestamp, Line: []byte("ab")[random.IntN(3):], Origin: origin, Arrival: arrival, Position: position, Occurrence: position,
				})
			}
		}
		runs = append(runs, run)
	}
	return block.AppendRecord(nil, runs)
}

func describeEntries(entries runIterator) (descriptions []string) {
	defer entries.Close()
	for entries.Next() {
		for _, entry := range entries.Run().Entries {
			descriptions = append(descriptions, fmt.Sprintf("%q %v", entries.Run().Key, entry))
		}
	}
	return append(descriptions, fmt.Sprint(entries.Stats().Duplicates, entries.Err()))
}

func TestRecordSorterMatchesMerge(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := block.ScanOptions{
			KeyRange: block.KeyRange{From: newServiceKey(random.IntN(3), 0)}, TimeRange: model.TimeRange{Min: random.Int64N(2), Max: 9},
		}
		var sources []block.Source
		sorter, scanner := newRecordSorter(0), block.NewScanner(options)
		for range 1 + random.IntN(12) {
			record := drawRecord(random)
			sources = append(sources, block.NewRecordSource(record))
			if err := scanner.ScanRecord(record, sorter.addRows); err != nil {
				t.Fatal(err)
			}
		}
		scanner.Close()
		sorter.sortStreams()
		if actual, expected := describeEntries(sorter), describeEntries(block.Merge(sources, options)); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: the entries are %v, expected %v", seed, actual, expected)
		}
	}
}

func TestPartsSeparateHotRecordsAndDivideMixedOnesByService(t *testing.T) {
	const recordCount, serviceCount, hotPartition = 1600, 40, 1
	var records []OfferedRecord
	for index := range recordCount {
		header := Record{Partition: model.PartitionID(index % 2), Sequence: uint64(index), MaxTime: int64(index), EntryCount: serviceCount, RawBytes: 200 << 10}
		runs := []model.Run{{Key: newServiceKey(0, 0)}}
		for service := range serviceCount {
			if entry := (model.Entry{Timestamp: int64(service)}); service == 0 || header.Partition == hotPartition {
				runs[0].Entries = append(runs[0].Entries, entry)
			} else {
				runs = append(runs, model.Run{Key: newServiceKey(service, index), Entries: []model.Entry{entry}})
			}
		}
		record, err := describeRecord(header, block.AppendRecord(nil, runs))
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, record)
	}
	budget, partCounts := NewBudget(170<<20), map[[2]int]int{}
	for _, input := range budget.DivideRecords("acme", records) {
		part := input[0]
		if size := estimateSorterMemory(part.Summary.RawBytes, part.Summary.EntryCount); size > budget.MergeBytes || size < budget.MergeBytes/4 {
			t.Errorf("a part takes %d bytes, expected a quarter to all of %d", size, budget.MergeBytes)
		}
		for _, record := range part.Records {
			if hasAllKeys := part.keyRange.From == nil && part.keyRange.To == nil; hasAllKeys != (record.Partition == hotPartition) {
				t.Fatalf("record %+v is in a part with the keys %q", record, part.keyRange)
			}
			for service := range serviceCount {
				if part.keyRange.Contains(newServiceKey(service, int(record.Sequence))) {
					partCounts[[2]int{int(record.Sequence), service}]++
				}
			}
		}
	}
	for index := range recordCount * serviceCount {
		if key := [2]int{index / serviceCount, index % serviceCount}; partCounts[key] != 1 {
			t.Fatalf("record and service %v are in %d parts, expected 1", key, partCounts[key])
		}
	}
}
