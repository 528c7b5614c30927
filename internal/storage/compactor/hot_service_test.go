package compactor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// newServiceRuns returns a push with entryCount entries in each of two streams of services, in the second before end. Its
// clock is coarse, so that different lines have equal fingerprints.
func (f *fixture) newServiceRuns(end time.Time, entryCount int, services ...string) (runs []model.Run) {
	for _, service := range services {
		for _, pod := range []string{"a", "b"} {
			run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: pod}, {Name: model.ServiceNameLabel, Value: service}})}
			for range entryCount {
				run.Entries = append(run.Entries, model.Entry{
					Timestamp: end.Add(-time.Duration(f.random.IntN(1000)) * time.Millisecond).UnixNano(),
					Line:      fmt.Appendf(nil, "request %016x completed%200s", f.random.Uint64(), ""),
				})
			}
			slices.SortFunc(run.Entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
			runs = append(runs, run)
		}
	}
	return runs
}

// encodeRuns returns the record of runs with arrival, and lowers the arrival of each entry in firstArrivals to that.
func encodeRuns(runs []model.Run, arrival int64, firstArrivals map[string]int64) record {
	for _, run := range runs {
		for index := range run.Entries {
			run.Entries[index].Arrival = arrival
			addArrival(firstArrivals, run.Key, run.Entries[index])
		}
	}
	return record{largeTenant, block.AppendRecord(nil, runs)}
}

func addArrival(firstArrivals map[string]int64, key model.StreamKey, entry model.Entry) {
	description := describeEntry(key, entry)
	if arrival, isKnown := firstArrivals[description]; !isKnown || entry.Arrival < arrival {
		firstArrivals[description] = entry.Arrival
	}
}

func (f *fixture) readBlocks(key string, section model.Section) []block.Info {
	f.t.Helper()
	blocks, err := block.ReadBlockList(section, merge.NewBucketReader(f.t.Context(), f.bucket, key))
	requireNoError(f.t, err)
	return blocks
}

// Copies arrive earlier than, with or after the stored one: in the same flush, in a final or a fast block of the same round, or
// in another round. The load crosses midnight.
func TestRoundsOfHotServicesCheckEachEntryOnceAndKeepItsFirstCopy(t *testing.T) {
	for seed := range uint64(8) {
		runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
			f.random = rand.New(rand.NewPCG(seed, 0))
			expected := map[string]int64{}
			var pushes [][]model.Run
			for range 3 {
				var objects []model.Level0Object
				for partition := range model.PartitionID(5) {
					var records []record
					for range 4 {
						pushes = append(pushes, f.newServiceRuns(time.Unix(946684800, int64(len(pushes))*25e6), 8, "first", "second"))
						records = append(records, encodeRuns(pushes[len(pushes)-1], 1, expected))
					}
					for range f.random.IntN(3) {
						resent := pushes[max(len(pushes)-1-f.random.IntN(30), 0)]
						records = append(records, encodeRuns(resent, f.random.Int64N(3), expected))
					}
					f.flusher.budget.RoundPartBytes = [...]int64{8 << 10, 8 << 10, 1 << 30}[f.random.IntN(3)]
					objects = append(objects, f.flushRecords(partition, records...))
				}
				cluster.nodes["0"].budget.ObjectBytes = 4 << 10 << f.random.IntN(4)
				requireNoError(t, cluster.nodes["3"].Publish(t.Context(), objects))
			}

			actual := map[string]int64{}
			checked := map[string]int64{}
			var checkedCount int
			for _, object := range f.listObjects(largeTenant) {
				if !object.IsChecked && !object.HasEarlierCopies {
					t.Errorf("seed %d: object %s is unchecked", seed, object.Key())
				}
				f.visitEntries(object, func(key model.StreamKey, entry model.Entry) {
					addArrival(actual, key, entry)
					if object.IsChecked {
						addArrival(checked, key, entry)
						checkedCount++
					}
				})
			}
			if !maps.Equal(actual, expected) || checkedCount != len(expected) || len(checked) != len(expected) {
				t.Fatalf("seed %d: %d entries are checked, of which %d are distinct; expected %d, and the first arrival of each",
					seed, checkedCount, len(checked), len(expected))
			}
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			if report := f.verifyBucket(); report.ProblemCount > 0 || report.DistinctEntries != int64(len(expected)) {
				t.Fatalf("seed %d: the report after compaction is %+v, expected %d entries", seed, report, len(expected))
			}
		})
	}
}

func TestFlushEncodesCurrentEntriesOfHotServicesAndRoundCopiesThem(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		const flushCount, pushCount, entriesPerStream = 3, 8, 20
		time.Sleep(time.Hour)
		f.flusher.budget.RoundPartBytes = 128 << 10
		arrivals := map[string]int64{}
		var objects []model.Level0Object
		var flushedSizes []int64
		for partition := range model.PartitionID(flushCount) {
			records := []record{
				encodeRuns(f.newServiceRuns(time.Now().Add(-15*time.Second), entriesPerStream, "hot"), 0, arrivals),
				encodeRuns(f.newServiceRuns(time.Now(), 1, "cold", "quiet"), 0, arrivals),
			}
			for range pushCount {
				records = append(records, encodeRuns(f.newServiceRuns(time.Now(), entriesPerStream, "hot"), 0, arrivals))
			}
			object := f.flushRecords(partition, records...)
			objects = append(objects, object)
			blocks := f.readBlocks(catalog.Level0Key(partition, object.ID), object.Sections[0])
			final := slices.DeleteFunc(blocks, func(info block.Info) bool { return info.Codec != block.CodecShred })
			if expected := int64(pushCount * 2 * entriesPerStream); len(final) != 1 || final[0].EntryCount != expected {
				t.Fatalf("the flush wrote the final blocks %+v, expected one with %d entries", final, expected)
			}
			flushedSizes = append(flushedSizes, final[0].GetStoredBytes())
		}
		if report := f.verifyBucket(); report.ProblemCount > 0 {
			t.Errorf("verification of the level-0 objects reports %+v", report)
		}
		requireNoError(t, cluster.nodes["3"].Publish(t.Context(), objects))
		joined := slices.DeleteFunc(f.listObjects(largeTenant), func(object catalog.Object) bool { return !object.IsJoined })
		if len(joined) != 1 || !joined[0].IsChecked || joined[0].SummaryLength == 0 {
			t.Fatalf("the round wrote the joined objects %+v, expected one that is checked and has a summary", joined)
		}
		var copiedSizes []int64
		for _, info := range f.readBlocks(joined[0].Key(), joined[0].Section) {
			copiedSizes = append(copiedSizes, info.GetStoredBytes())
		}
		slices.Sort(flushedSizes)
		slices.Sort(copiedSizes)
		if !slices.Equal(copiedSizes, flushedSizes) {
			t.Errorf("the round wrote blocks of %v bytes, expected those of the flushes, with %v", copiedSizes, flushedSizes)
		}
	})
}

// publishHotRound publishes one flush of each of pushes.
func (f *fixture) publishHotRound(node *Compactor, pushes ...record) {
	var objects []model.Level0Object
	for index, data := range pushes {
		objects = append(objects, f.flushRecords(model.PartitionID(index), data))
	}
	requireNoError(f.t, node.Publish(f.t.Context(), objects))
}

// newHotRecord returns a record that fills a final block.
func (f *fixture) newHotRecord() record {
	f.flusher.budget.RoundPartBytes = 28 << 10
	return f.newRecord(push{largeTenant, 2, 20, time.Second})
}

func TestCopiedBlocksWhoseProbeFailedSurviveARebuild(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, _ *testCluster) {
		overlapping := []record{f.newHotRecord(), f.newHotRecord()}
		f.publishHotRound(f.flusher, f.newHotRecord())
		checked := f.listObjects(largeTenant)[0]
		restore := f.corruptObject(checked.Key(), checked.Section.Length-1)
		f.publishHotRound(f.flusher, overlapping...)
		restore()
		if report := f.verifyBucket(); report.ProblemCount > 0 || catalog.AreChecked(f.listObjects(largeTenant)) {
			t.Fatalf("the report is %+v, expected no problem and an unchecked object", report)
		}
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(largeTenant)))
		f.requireChecked()
	})
}

func TestT8TwoOwnersCopyBlocksWithTheSameEntries(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, _ *testCluster) {
		resent := f.newHotRecord()
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			f.publishHotRound(f.newCompactor(), f.newHotRecord(), resent)
			return apply()
		})
		f.publishHotRound(f.flusher, resent, f.newHotRecord(), f.newHotRecord())
		f.requireChecked()
	})
}

func TestObjectsOfAHotServiceAreSpreadEvenly(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		const roundCount = 60
		for range roundCount {
			f.publishHotRound(cluster.nodes["3"], f.newHotRecord())
		}
		countsByKey := map[uint64]int{}
		for _, object := range f.listObjects(largeTenant) {
			countsByKey[object.PlacementKey]++
		}
		if counts := slices.Collect(maps.Values(countsByKey)); slices.Max(counts) > roundCount/len(cluster.nodes)+1 {
			t.Errorf("the nodes built %v of %d objects, expected equal shares", counts, roundCount)
		}
	})
}
