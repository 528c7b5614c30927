package compactor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/verify"
)

func TestVerificationDetectsAFlippedBitAtAnyOffset(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The values of the label pod need a postings frame.
		object := f.flushRecords(1, f.newRecord(push{"acme", 400, 1, time.Minute}))
		requireDetection := func(key string) {
			t.Helper()
			for offset := len(f.readObject(key)) - 1; offset >= 0; offset -= 53 {
				restore := f.corruptObject(key, int64(offset))
				if _, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil); err != nil || f.verifyBucket().ProblemCount == 0 {
					t.Fatalf("offset %d of %s: verification has %d problems, and FindDamagedObject returned %v", offset, key, f.verifyBucket().ProblemCount, err)
				}
				restore()
			}
		}
		requireDetection(catalog.Level0Key(1, object.ID))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		requireDetection(f.listObjects("acme")[0].Key())
	})
}

func TestVerificationReportsNoObjectThatCompactionReplaces(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Minute}))
		type verifierKey struct{}
		f.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
			if ctx.Value(verifierKey{}) != nil && operation == bucket.OperationReadRange && len(f.listKeys(key)) > 0 {
				f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Minute}))
				requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			}
			return apply()
		})
		report, err := verify.Run(context.WithValue(t.Context(), verifierKey{}, true), f.newCompactor().store, verify.Options{})
		if err != nil || report.ProblemCount > 0 {
			t.Errorf("verification returned the problems %q and the error %v", report.Problems, err)
		}
	})
}

func TestCorruptDeferredSectionIsReportedAndCanBeAbandoned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rootKey := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.bucket.Delete(t.Context(), rootKey))
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		key := f.listKeys("level0/deferred/")[0]
		// A stored level-0 object would remedy the section.
		requireNoError(t, f.newCompactor().DeletePublishedLevel0(t.Context(), 0))
		f.corruptObject(key, 10)
		requireErrorNaming(t, f.flusher.Rebuild(t.Context(), rootKey), key)
		f.requireQueryable(damagedTenant, false)
		if problems := f.verifyBucket().Problems; !slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, key) }) {
			t.Errorf("the problems are %q, expected one that names %s", problems, key)
		}
		found, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
		requireNoError(t, err)
		requireNoError(t, errors.Join(found.Abandon(t.Context()), f.flusher.Rebuild(t.Context(), rootKey)))
		f.requireQueryable(damagedTenant, true)
	})
}

func TestVerificationWithoutReplicasSaysThatItMissesALostLevel0Object(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.bucket.Delete(t.Context(), catalog.Level0Key(1, f.flushTenants(3, 1)[1].ID)))
		report := f.verifyBucket()
		if report.ProblemCount > 0 || len(report.Limitations) == 0 || !strings.Contains(report.Limitations[0], "lost level-0 object") {
			t.Errorf("expected no problem and a limitation that names the loss, actual report %+v", report)
		}
	})
}

func TestVerificationWithoutReplicasReportsAMissingObjectAfterTheRebuildOfItsMarker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(3, 1)
		key := catalog.Level0Key(1, objects[1].ID)
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		isReported := func() bool { return strings.Contains(strings.Join(f.verifyBucket().Problems, "\n"), key) }
		publishAndRequireReport := func() {
			t.Helper()
			requireErrorNaming(t, f.flusher.Publish(t.Context(), objects), key)
			if !isReported() {
				t.Fatalf("verification does not name %s after a failed publication", key)
			}
		}
		publishAndRequireReport()
		f.corruptObject("versions/ledgers/1", 5)
		listNotices := func(context.Context) (map[model.PartitionID]model.IDSet, error) {
			return catalog.Level0Set{1: model.NewIDSet(objects[0].ID, objects[1].ID, objects[2].ID)}, nil
		}
		requireNoError(t, f.newCompactorWithConfig(Config{ListNotices: listNotices}).Rebuild(t.Context(), "ledgers/1"))
		if problems := f.verifyBucket().Problems; len(problems) != 1 || !isReported() {
			t.Errorf("the problems after the rebuild are %q, expected one that names %s", problems, key)
		}
		publishAndRequireReport()
	})
}

func TestVerificationWithoutReplicasReportsAnObjectThatAPublicationHasMissed(t *testing.T) {
	for _, remedy := range []string{"restore", "abandon"} {
		for kind, firstSequence := range map[string]uint64{"shared": 1000, "large": model.LargeTenantSequence} {
			t.Run(kind+" "+remedy, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					var objects []model.Level0Object
					for index := range uint64(3) {
						id := model.ID{Writer: f.writer, Sequence: firstSequence + index}
						object, err := f.flusher.Flush(t.Context(), 1, id, groupRecords([]record{f.newRecord(push{"acme", 1, 1, time.Minute})}))
						requireNoError(t, err)
						objects = append(objects, object)
					}
					key := catalog.Level0Key(1, objects[1].ID)
					data, _, err := f.bucket.Get(t.Context(), key, "")
					requireNoError(t, errors.Join(err, f.bucket.Delete(t.Context(), key)))
					requireErrorNaming(t, f.flusher.Publish(t.Context(), objects), key)
					if problems := f.verifyBucket().Problems; len(problems) != 1 || !strings.Contains(problems[0], key) {
						t.Fatalf("the problems are %q, expected one that names %s", problems, key)
					}
					if remedy == "restore" {
						requireNoError(t, f.bucket.Put(t.Context(), key, data))
					} else {
						found, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
						requireNoError(t, err)
						requireNoError(t, found.Abandon(t.Context()))
					}
					if problems := f.verifyBucket().Problems; len(problems) > 0 {
						t.Errorf("the problems after the remedy are %q", problems)
					}
					requireNoError(t, f.flusher.Publish(t.Context(), objects))
					if missing, err := f.flusher.store.ListMissingLevel0(t.Context()); err != nil || len(missing[1]) > 0 {
						t.Errorf("ListMissingLevel0 returned %v and %v, expected no object", missing, err)
					}
				})
			})
		}
	}
}
