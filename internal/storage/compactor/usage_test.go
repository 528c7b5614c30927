package compactor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/repair"
	"ringlog/internal/usage"
)

const billedTenant = "acme"

// usageFixture compares the usage of billedTenant with the distinct bytes of its records.
type usageFixture struct {
	*fixture
	deletions model.Deletions
	sentBytes int64
}

func runWithUsageFixture(t *testing.T, test func(*testing.T, *usageFixture)) {
	runWithFixture(t, func(t *testing.T, base *fixture) {
		f := &usageFixture{fixture: base}
		f.flusher = f.newCompactorWithConfig(Config{ReadIrrevocableDeletions: f.readIrrevocableDeletions})
		time.Sleep(12 * time.Hour)
		test(t, f)
	})
}

func (f *usageFixture) readIrrevocableDeletions(context.Context, string) (model.Deletions, error) {
	if f.retention > 0 {
		expired := model.TimeRange{Max: time.Now().Add(-f.retention).UnixNano()}
		return model.Deletions{{Query: model.AllStreamsQuery, TimeRange: expired, IsRetention: true}}, nil
	}
	return f.deletions, nil
}

// newLines returns a record with 50 new lines of about lineBytes for each of ages. The lines start with word.
func (f *usageFixture) newLines(word string, lineBytes int, ages ...time.Duration) record {
	return newBilledRecord(f.newRun(word, lineBytes, ages...))
}

func newBilledRecord(run model.Run) record {
	return record{billedTenant, block.AppendRecord(nil, []model.Run{run})}
}

func (f *usageFixture) newRun(word string, lineBytes int, ages ...time.Duration) model.Run {
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "api"}})}
	for _, age := range ages {
		for index := range int64(50) {
			line := fmt.Appendf(nil, "%s %d %s", word, f.sentBytes, strings.Repeat("x", lineBytes))
			run.Entries = append(run.Entries, model.Entry{Timestamp: time.Now().Add(-age).UnixNano() + index, Line: line})
			f.sentBytes += int64(len(line))
		}
	}
	return run
}

func (f *usageFixture) measureUsage() *usage.Measurement {
	f.t.Helper()
	result, err := usage.New(usage.Config{Store: f.flusher.store, Now: time.Now}).MeasureTenants(f.t.Context(), []string{billedTenant})
	if err != nil || result.Error != "" {
		f.t.Fatalf("the measurement has failed: %v %s", err, result.Error)
	}
	return result.Measurements[0]
}

// requireExactUsage also checks the usage after a compaction and after a repetition of the deletions.
func (f *usageFixture) requireExactUsage() {
	f.t.Helper()
	for range 2 {
		if actual := f.measureUsage().TotalBytes; actual != f.sentBytes {
			f.t.Fatalf("%d bytes are counted, expected %d", actual, f.sentBytes)
		}
		requireNoError(f.t, f.flusher.CompactAll(f.t.Context(), 0))
		requireNoError(f.t, f.tryErasure(billedTenant, f.deletions))
	}
}

func (f *usageFixture) requireOmissionCount(expected uint64) {
	f.t.Helper()
	if actual := f.measureUsage().OmissionCount; actual != expected {
		f.t.Fatalf("OmissionCount is %d, expected %d", actual, expected)
	}
}

// dropRemovalRecord rewrites the root in format 4, as cluster version 1 left it.
func (f *usageFixture) dropRemovalRecord() {
	key := catalog.ManifestKey(billedTenant)
	parts, version, err := document.NewCBORCodec[[2]cbor.RawMessage](envelope.Format{Magic: "RLC", Version: 5}).Decode(f.readObject(key))
	requireNoError(f.t, err)
	data, err := document.NewCBORCodec[cbor.RawMessage](envelope.Format{Magic: "RLC", Version: 4}).Encode(parts[0], version+1)
	requireNoError(f.t, err)
	requireNoError(f.t, f.bucket.Put(f.t.Context(), key, data))
}

func (f *usageFixture) deleteLines(query string) {
	f.t.Helper()
	f.deletions = append(f.deletions, model.Deletion{Query: query, TimeRange: model.AllTime, Created: time.Now().UnixMicro()})
	requireNoError(f.t, f.tryErasure(billedTenant, f.deletions))
}

func (f *usageFixture) expireLines(retention time.Duration) {
	f.t.Helper()
	f.retention = retention
	requireNoError(f.t, f.flusher.CompactAll(f.t.Context(), 0))
}

// removals each remove the lines with the word "old", which are at least 3 hours old.
var removals = map[string]func(*usageFixture){
	"expiry":        func(f *usageFixture) { f.expireLines(2 * time.Hour) },
	"line filter":   func(f *usageFixture) { f.deleteLines(`{pod="api"} |= "old"`) },
	"tenant delete": func(f *usageFixture) { f.deleteLines(model.AllStreamsQuery) },
}

func TestResendThatIsRemovedBeforeAMergeCountsOnce(t *testing.T) {
	for name, remove := range removals {
		for _, isOriginalChecked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isOriginalChecked=%t", name, isOriginalChecked), func(t *testing.T) {
				runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
					old := f.newLines("old", 1000, 3*time.Hour)
					if f.publishRecords(old); isOriginalChecked {
						requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
					}
					f.publishRecords(old)
					f.publishRecords(old, f.newLines("old", 1, 4*time.Hour), f.newLines("new", 10, time.Hour))
					remove(f)
					f.requireExactUsage()
					f.requireOmissionCount(0)
				})
			})
		}
	}
}

func TestMergeThatAlsoExpiresLinesCountsAResendOnce(t *testing.T) {
	for _, sizes := range [][2]int{{1, 5000}, {5000, 1}} {
		runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
			resent := f.newLines("new", sizes[1], time.Hour)
			f.publishRecords(f.newLines("old", sizes[0], 3*time.Hour), resent)
			f.publishRecords(resent)
			f.expireLines(2 * time.Hour)
			f.requireExactUsage()
		})
	}
}

// The later publications are those of replaced nodes that return.
func TestLateCopyOfRemovedLinesCountsOnce(t *testing.T) {
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
				old, kept := f.newLines("old", 1000, 3*time.Hour), f.newLines("new", 10, time.Hour)
				f.publishRecords(old, kept)
				remove(f)
				f.publishRecords(old, kept)
				f.requireOmissionCount(1)
				f.publishRecords(old)
				// No removal has reached this timestamp.
				f.publishRecords(old, f.newLines("old", 3, time.Minute))
				f.requireExactUsage()
			})
		})
	}
}

func TestLateCopyCountsOnceAfterAPassWithAnEarlierCutoff(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		older, old := f.newLines("old", 10, 5*time.Hour), f.newLines("old", 1000, 3*time.Hour)
		f.publishRecords(older, old)
		f.expireLines(2 * time.Hour)
		f.publishRecords(older)
		paused := f.newCompactorWithConfig(Config{
			ReadConfirmedTime: func(context.Context) (time.Time, error) { return time.Now().Add(-2 * time.Hour), nil },
		})
		requireNoError(t, paused.tenants.CompactTenant(t.Context(), billedTenant, compact.Forced, 0))
		f.publishRecords(old)
		f.requireExactUsage()
	})
}

func TestBackdatedLinesThatNoDeletionSelectsCount(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		old := f.newLines("old", 1000, 3*time.Hour)
		f.publishRecords(old)
		removals["line filter"](f)
		f.publishRecords(old, f.newLines("new", 7, 4*time.Hour, 3*time.Hour))
		f.requireExactUsage()
	})
}

func TestBackdatedLinesThatArePublishedBeforeTheirOwnPurgeCount(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		old := f.newLines("old", 1000, 3*time.Hour)
		f.publishRecords(old)
		removals["line filter"](f)
		time.Sleep(time.Minute)
		f.deletions = append(f.deletions, model.Deletion{Query: `{pod="api"} |= "new"`, TimeRange: model.AllTime, Created: time.Now().UnixMicro()})
		f.publishRecords(old, f.newLines("new", 7, 4*time.Hour))
		f.requireExactUsage()
	})
}

func TestResendThatIsPublishedDuringAPurgeCountsOnce(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		old := f.newLines("old", 1000, 3*time.Hour)
		f.publishRecords(old)
		resend, other := f.flushRecords(1, old), f.newCompactor()
		f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			if operation == bucket.OperationPutIf && key == catalog.ManifestKey(billedTenant) {
				f.bucket.SetHook(nil)
				requireNoError(t, other.Publish(t.Context(), []model.Level0Object{resend}))
			}
			return apply()
		})
		removals["line filter"](f)
		f.requireExactUsage()
	})
}

func TestDamagedResendPreventsNoDeletionAndIsNotCounted(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		old := f.newLines("old", 1000, 3*time.Hour)
		f.publishRecords(old)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.publishRecords(old)
		for _, object := range f.listObjects(billedTenant) {
			if !object.IsChecked {
				requireNoError(t, f.bucket.Put(t.Context(), object.Key(), []byte("truncated")))
			}
		}
		removals["tenant delete"](f)
		f.requireExactUsage()
		f.requireOmissionCount(1)
	})
}

// interceptObjectReads calls intercept before each read of a data object of billedTenant, which fails with its result.
func (f *usageFixture) interceptObjectReads(intercept func() error) {
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation != bucket.OperationPut && operation != bucket.OperationPutIf && strings.HasPrefix(key, "tenants/"+billedTenant+"/") {
			if err := intercept(); err != nil {
				return err
			}
		}
		return apply()
	})
}

func TestImportOfManyDaysAfterADeletionCountsOnASlowBucket(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		var ages []time.Duration
		for day := 20; day > 0; day-- {
			ages = append(ages, time.Duration(day)*24*time.Hour)
		}
		f.interceptObjectReads(func() error {
			time.Sleep(11 * time.Second)
			return nil
		})
		f.publishRecords(f.newLines("new", 10, ages...))
		f.bucket.SetHook(nil)
		f.requireExactUsage()
		f.requireOmissionCount(0)
	})
}

func TestPublicationThatCannotReadItsObjectsIsRepeatedAndCounts(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		flushed := []model.Level0Object{f.flushRecords(1, f.newLines("new", 10, 4*time.Hour, time.Minute))}
		f.interceptObjectReads(func() error { return status.Errorf(status.Unavailable, "injected outage") })
		_ = f.flusher.Publish(t.Context(), flushed)
		f.bucket.SetHook(nil)
		requireNoError(t, f.flusher.Publish(t.Context(), flushed))
		f.requireExactUsage()
		f.requireOmissionCount(0)
	})
}

func TestPublicationThatCannotReadTheSettingsIsRepeatedAndCounts(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		flushed := []model.Level0Object{f.flushRecords(1, f.newLines("new", 10, 4*time.Hour))}
		failing := f.newCompactorWithConfig(Config{ReadIrrevocableDeletions: func(context.Context, string) (model.Deletions, error) {
			return nil, status.Errorf(status.Unavailable, "injected outage")
		}})
		_ = failing.Publish(t.Context(), flushed)
		requireNoError(t, f.flusher.Publish(t.Context(), flushed))
		f.requireExactUsage()
	})
}

func TestLateCopyOfRemovedLinesInASliceCountsOnce(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		old := f.newLines("old", 10, 3*time.Hour)
		f.publishRecords(old)
		removals["line filter"](f)
		requireNoError(t, f.publishSlice(old))
		f.requireExactUsage()
		f.requireOmissionCount(1)
	})
}

func TestAbandonedResendIsNotCounted(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		lines := f.newLines("new", 10, time.Hour)
		f.publishRecords(lines)
		f.publishRecords(lines)
		key := f.listObjects(billedTenant)[0].Key()
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		damaged, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
		requireNoError(t, err)
		requireNoError(t, damaged.Abandon(t.Context()))
		f.requireExactUsage()
	})
}

func TestLateCopyOfLinesThatTheFirstClusterVersionHasRemovedCountsOnce(t *testing.T) {
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
				old := f.newLines("old", 10, 3*time.Hour)
				f.publishRecords(old)
				remove(f)
				f.dropRemovalRecord()
				for range 2 {
					f.publishRecords(old)
					f.requireExactUsage()
				}
			})
		})
	}
}

func TestLinesThatArePublishedBeforeTheFirstPurgeOfAnUpgradedManifestCount(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		f.publishRecords(f.newLines("new", 10, 4*time.Hour))
		f.dropRemovalRecord()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.publishRecords(f.newLines("new", 10, 4*time.Hour))
		time.Sleep(time.Minute)
		f.deletions = append(f.deletions, model.Deletion{Query: `{pod="api"} |= "new"`, TimeRange: model.AllTime, Created: time.Now().UnixMicro()})
		f.publishRecords(f.newLines("new", 10, 4*time.Hour))
		f.requireExactUsage()
	})
}

func TestUnreadableSettingsOmitNoCurrentLinesOfARootWithoutARemovalRecord(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		f.dropRemovalRecord()
		f.flusher = f.newCompactorWithConfig(Config{ReadIrrevocableDeletions: func(context.Context, string) (model.Deletions, error) {
			return f.deletions, errors.New("injected damage")
		}})
		f.publishRecords(f.newLines("new", 10, time.Minute))
		f.requireExactUsage()
	})
}

func TestResendAfterALongerRetentionCountsOnce(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		old := f.newRun("old", 10, 3*time.Hour)
		f.publishRecords(newBilledRecord(old))
		removals["expiry"](f)
		f.retention = 24 * time.Hour
		for index := range old.Entries {
			old.Entries[index].ExemptFromExpiry(time.Now().Add(time.Minute).UnixMicro())
		}
		f.publishRecords(newBilledRecord(old), f.newLines("new", 10, 4*time.Hour, 2*time.Hour))
		f.requireExactUsage()
		f.requireOmissionCount(1)
	})
}

func TestResendOfALostObjectCountsOnce(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
			lost := f.newLines("new", 10, time.Hour)
			f.publishRecords(lost)
			key := f.listObjects(billedTenant)[0].Key()
			if requireNoError(t, f.bucket.Delete(t.Context(), key)); isRebuilt {
				requireNoError(t, f.flusher.store.RebuildManifest(t.Context(), billedTenant, nil))
				f.sentBytes = 0 // The counter restarts.
			} else {
				damaged, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
				requireNoError(t, err)
				requireNoError(t, damaged.Abandon(t.Context()))
			}
			f.publishRecords(lost, f.newLines("new", 10, 2*time.Hour, time.Minute))
			f.requireExactUsage()
			f.requireOmissionCount(1)
		})
	}
}

func TestLinesThatARetentionHidesBeforeTheFirstExpiryCount(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, time.Minute))
		removals["line filter"](f)
		f.retention = 2 * time.Hour
		f.publishRecords(f.newLines("new", 10, 3*time.Hour))
		f.requireExactUsage()
		f.requireOmissionCount(0)
	})
}

func TestLinesThatARetentionHidesBeyondTheLastExpiryCount(t *testing.T) {
	runWithUsageFixture(t, func(_ *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 6*time.Hour, time.Minute))
		f.expireLines(5 * time.Hour)
		removals["line filter"](f)
		f.retention = 2 * time.Hour
		f.publishRecords(f.newLines("new", 10, 3*time.Hour))
		f.requireExactUsage()
		f.requireOmissionCount(0)
	})
}

func TestPublicationWhoseReadIsRejectedCounts(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		flushed := []model.Level0Object{f.flushRecords(1, f.newLines("new", 10, 4*time.Hour, time.Minute))}
		f.interceptObjectReads(func() error { return status.Errorf(status.Internal, "%w", bucket.ErrRejected) })
		_ = f.flusher.Publish(t.Context(), flushed)
		f.bucket.SetHook(nil)
		requireNoError(t, f.flusher.Publish(t.Context(), flushed))
		f.requireExactUsage()
	})
}

func TestPermanentlyRejectedReadBlocksNoPublication(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		f.publishRecords(f.newLines("old", 10, 3*time.Hour))
		removals["line filter"](f)
		flushed := []model.Level0Object{f.flushRecords(1, f.newLines("new", 10, 4*time.Hour))}
		f.interceptObjectReads(func() error { return status.Errorf(status.Internal, "%w", bucket.ErrRejected) })
		for range 3 {
			_ = f.flusher.Publish(t.Context(), flushed)
		}
		requireNoError(t, f.flusher.Publish(t.Context(), flushed))
		f.bucket.SetHook(nil)
		f.requireOmissionCount(1)
	})
}

func TestLinesThatAreDeletedBeforeTheFirstCommitAfterTheFinalizationCount(t *testing.T) {
	runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
		old := f.newLines("old", 10, 3*time.Hour)
		f.publishRecords(old)
		removals["line filter"](f)
		f.dropRemovalRecord()
		time.Sleep(time.Hour)
		requireNoError(t, f.flusher.store.RecordRemovals(t.Context(), billedTenant, func(context.Context) (int64, error) {
			return f.deletions[0].Created, nil
		}))
		f.deletions = append(f.deletions, model.Deletion{Query: `{pod="api"} |= "new"`, TimeRange: model.AllTime, Created: time.Now().UnixMicro()})
		f.publishRecords(f.newLines("new", 10, time.Minute))
		f.requireOmissionCount(0)
		f.publishRecords(old)
		f.requireExactUsage()
	})
}

// Each deletion is irrevocable before the publication, and a root without a record cannot tell whether it has been applied.
func TestUsageOmitsNoMoreThanTheManifestHasLost(t *testing.T) {
	for _, hasRemoval := range []bool{false, true} {
		runWithUsageFixture(t, func(t *testing.T, f *usageFixture) {
			old := f.newLines("old", 10, 3*time.Hour)
			oldBytes := f.sentBytes
			f.publishRecords(old)
			f.publishRecords(old, f.newLines("kept", 10, 3*time.Hour))
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			if hasRemoval {
				removals["line filter"](f)
			}
			f.dropRemovalRecord()
			f.deletions = model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.AllTime}}
			if f.publishRecords(f.newLines("new", 1000, time.Minute)); hasRemoval {
				f.sentBytes -= oldBytes
			}
			f.requireExactUsage()
			f.publishRecords(old)
			f.requireExactUsage()
		})
	}
}
