package compactor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/storage/repair"
)

func (f *fixture) listSpareObjects(tenant string) []catalog.Object {
	return slices.DeleteFunc(f.listObjects(tenant), func(object catalog.Object) bool { return !object.IsSpare })
}

func (f *fixture) countSpareEntries(tenant string) (count int64) {
	for _, object := range f.listSpareObjects(tenant) {
		count += object.Section.EntryCount
	}
	return count
}

// publishInSlices publishes each of records in a slice of its own, after 10 s.
func (f *fixture) publishInSlices(records ...record) {
	f.sequence = max(f.sequence, model.LargeTenantSequence)
	for _, published := range records {
		time.Sleep(10 * time.Second)
		f.publishRecords(published)
	}
}

func (f *fixture) abandonObject(object catalog.Object) {
	requireNoError(f.t, f.bucket.Delete(f.t.Context(), object.Key()))
	damaged := require.Value(repair.FindDamagedObject(f.t.Context(), f.flusher.store, object.Key(), nil))
	requireNoError(f.t, damaged.Abandon(f.t.Context()))
}

// forbidReads fails the test at each later read of object.
func (f *fixture) forbidReads(object catalog.Object) {
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if key == object.Key() {
			f.t.Errorf("the holder %s has got the request %s", key, operation)
		}
		return apply()
	})
}

// runWithHolder runs test after a slice has published original, which has 10 entries, as holder.
func runWithHolder(t *testing.T, test func(t *testing.T, f *fixture, original record, holder catalog.Object)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		original := f.newRecord(push{largeTenant, 5, 2, time.Second})
		f.publishInSlices(original)
		test(t, f, original, f.listObjects(largeTenant)[0])
	})
}

func TestI14AbandonmentOfAHolderRestoresItsResentEntries(t *testing.T) {
	runWithHolder(t, func(t *testing.T, f *fixture, original record, holder catalog.Object) {
		time.Sleep(time.Minute)
		later := f.newRecord(push{largeTenant, 1, 1, time.Second})
		f.publishInSlices(original, original, later, later)
		require.Equal(t, 21, f.countSpareEntries(largeTenant))
		f.abandonObject(holder)
		require.Equal(t, 1, f.countSpareEntries(largeTenant))
		f.requireEntries(2)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestI14RebuildRestoresTheResentEntriesOfAMissingHolder(t *testing.T) {
	runWithHolder(t, func(t *testing.T, f *fixture, original record, holder catalog.Object) {
		f.publishInSlices(original)
		requireNoError(t, f.bucket.Delete(t.Context(), holder.Key()))
		requireNoError(t, f.flusher.RebuildManifest(t.Context(), largeTenant))
		f.requireEntries(1)
	})
}

func TestT33WriterOfASpareObjectOutlastsItsHolder(t *testing.T) {
	for name, write := range map[string]func(*fixture, record){
		"slice": func(f *fixture, original record) { f.publishInSlices(original) },
		"merge": func(f *fixture, _ record) { requireNoError(f.t, f.flusher.Maintain(f.t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHolder(t, func(t *testing.T, f *fixture, original record, holder catalog.Object) {
				if name == "merge" {
					f.publishInSlices(original)
					time.Sleep(4 * time.Hour)
				}
				f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
					f.abandonObject(holder)
					return apply()
				})
				write(f, original)
				f.requireEntries(1)
				require.Equal(t, 0, f.countSpareEntries(largeTenant))
			})
		})
	}
}

// The unchecked copy is the earlier one, so its merge makes it spare.
func TestT33MergeOfACopyOutlastsItsHolder(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		original := f.newRecord(push{largeTenant, 30, 300, time.Second})
		f.flusher.budget.ObjectBytes = 32 << 20
		requireNoError(t, f.publishSlice(newAttempt(original, time.Now())))
		holder := f.listObjects(largeTenant)[0]
		f.publishRecords(original)
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			f.abandonObject(holder)
			return apply()
		})
		requireNoError(t, f.flusher.RunTask(t.Context(), Task{Tenants: []string{largeTenant}, DeletionDelay: time.Hour}))
		f.requireEntries(1)
	})
}

func TestI14ResentRecordIsSpareWithoutAReadUnlessItsHolderWasLost(t *testing.T) {
	runWithHolder(t, func(t *testing.T, f *fixture, original record, holder catalog.Object) {
		f.forbidReads(holder)
		f.publishInSlices(original)
		f.bucket.SetHook(nil)
		require.Equal(t, 10, f.countSpareEntries(largeTenant))

		f.abandonObject(f.listSpareObjects(largeTenant)[0])
		f.abandonObject(holder)
		f.publishInSlices(original)
		f.requireChecked()
	})
}

func TestI14BackgroundPassMergesSmallSpareObjectsOnceAndReadsNoHolder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour + time.Minute)
		f.flusher.budget.ObjectBytes = 32 << 20
		small := []record{f.newRecord(push{largeTenant, 2, 2, time.Second}), f.newRecord(push{largeTenant, 3, 2, time.Second})}
		large := f.newRecord(push{largeTenant, 30, 300, time.Second})
		f.sequence = model.LargeTenantSequence
		f.publishRecords(append(small, large)...)
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		holder := f.listObjects(largeTenant)[0]
		f.publishInSlices(small[0], small[1], small[0], large)
		f.forbidReads(holder)
		for range 2 {
			time.Sleep(time.Hour)
			requireNoError(t, f.flusher.Maintain(t.Context()))
		}
		f.bucket.SetHook(nil)
		spare := f.listSpareObjects(largeTenant)
		require.Equal(t, [2]int64{2, 9010}, [2]int64{int64(len(spare)), f.countSpareEntries(largeTenant)})
		require.Equal(t, false, slices.ContainsFunc(spare, func(object catalog.Object) bool { return !object.IsSealed }))
		report := f.verifyBucket()
		require.Equal(t, [3]int64{0, 18020, 9010}, [3]int64{report.ProblemCount, report.StoredEntries, report.DistinctEntries})
	})
}

func TestI14MergeOfAHolderDoesNotRelyOnItsSpareCopies(t *testing.T) {
	runWithHolder(t, func(t *testing.T, f *fixture, original record, _ catalog.Object) {
		f.publishInSlices(original)
		f.sequence = 0
		f.publishRecords(f.newRecord(push{largeTenant, 1, 1, time.Second}))
		time.Sleep(48 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		f.requireChecked()
	})
}

func TestI14VerificationFindsASpareEntryWithoutAHolder(t *testing.T) {
	runWithHolder(t, func(t *testing.T, f *fixture, original record, holder catalog.Object) {
		f.publishInSlices(original)
		transaction := require.Value(f.flusher.store.Begin(t.Context(), largeTenant))
		require.Value(transaction.Commit(t.Context(), catalog.Change{Remove: []catalog.Object{holder}}))
		expected := fmt.Sprintf("spare object %s has 10 entries", f.listSpareObjects(largeTenant)[0].Key())
		if problems := f.verifyBucket().Problems; len(problems) != 1 || !strings.Contains(problems[0], expected) {
			t.Errorf("the problems are %q, expected one with %q", problems, expected)
		}
	})
}

// The spare object has old and kept lines, so a removal leaves a part of it. The two slices take 20 s.
func TestI14RemovalsSelectSpareEntriesAndUsageOmitsThem(t *testing.T) {
	for name, remove := range removals {
		for _, isSpareNewer := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isSpareNewer=%t", name, isSpareNewer), func(t *testing.T) {
				runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
					old := f.newLines("old", 10, 2*time.Hour-15*time.Second)
					kept := f.newLines("kept", 10, 2*time.Hour-28*time.Second)
					resend := func() {
						time.Sleep(10 * time.Second)
						requireNoError(t, f.publishSlice(old, kept))
					}
					resend()
					resend()
					require.Equal(t, 100, f.countSpareEntries(billedTenant))
					require.Equal(t, f.sentBytes, f.measureUsage().TotalBytes)
					remove(f)
					expectedCount := map[bool]int64{false: 50}[name == "tenant delete"]
					require.Equal(t, expectedCount, f.countSpareEntries(billedTenant))
					report := f.verifyBucket()
					require.Equal(t, [2]int64{0, expectedCount}, [2]int64{report.ProblemCount, report.DistinctEntries})
					if isSpareNewer {
						resend()
					}
					f.requireExactUsage()
				})
			})
		}
	}
}

// The holder of the old lines expires whole. The spare object stays for its newer lines, until the loss of their holder publishes it.
func TestI14SpareEntriesThatOutlastTheirExpiredHolderCountAtMostOnce(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		old, kept := f.newLines("old", 10, 2*time.Hour), f.newLines("kept", 10, 2*time.Hour-10*time.Second)
		f.publishInSlices(old, kept)
		f.publishRecords(old, kept)
		// A background pass expires as of a multiple of half its interval.
		oldest := time.Unix(0, f.listSpareObjects(billedTenant)[0].Section.TimeRange.Min)
		f.retention = time.Now().Truncate(DefaultCompactionInterval/2).Sub(oldest) - 5*time.Second
		requireNoError(t, f.flusher.Maintain(t.Context()))
		report := f.verifyBucket()
		require.Equal(t, [3]int64{0, 150, 50}, [3]int64{report.ProblemCount, report.StoredEntries, report.DistinctEntries})
		f.retention = 0
		f.abandonObject(catalog.OmitSpareObjects(f.listObjects(billedTenant))[0])
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		if usage := f.measureUsage(); usage.TotalBytes > f.sentBytes || usage.OmissionCount == 0 {
			t.Errorf("the usage is %+v, expected at most %d bytes and an omission", usage, f.sentBytes)
		}
	})
}

func TestI14AbandonmentWithSpareObjectsCountsEachLineOnce(t *testing.T) {
	for _, isSpare := range []bool{false, true} {
		runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
			lines := f.newLines("new", 10, time.Hour)
			f.publishInSlices(lines, lines)
			objects := f.listObjects(billedTenant)
			f.abandonObject(objects[slices.IndexFunc(objects, func(object catalog.Object) bool { return object.IsSpare == isSpare })])
			f.requireExactUsage()
			require.Equal(t, isSpare, f.measureUsage().AbandonedBytes == 0)
		})
	}
}
