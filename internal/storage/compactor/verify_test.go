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
	"ringlog/internal/knownbug"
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
				if _, err := verify.FindDamagedObject(t.Context(), f.flusher.store, key, nil); err != nil || f.verifyBucket().ProblemCount == 0 {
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
		f.corruptObject(key, 10)
		requireErrorNaming(t, f.flusher.Rebuild(t.Context(), rootKey), key)
		f.requireQueryable(damagedTenant, false)
		if problems := f.verifyBucket().Problems; !slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, key) }) {
			t.Errorf("the problems are %q, expected one that names %s", problems, key)
		}
		found, err := verify.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
		requireNoError(t, err)
		requireNoError(t, errors.Join(found.Abandon(t.Context()), f.flusher.Rebuild(t.Context(), rootKey)))
		f.requireQueryable(damagedTenant, true)
	})
}

func TestVerificationWithoutReplicasDetectsAMissingLevel0Object(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.bucket.Delete(t.Context(), catalog.Level0Key(1, f.flushTenants(3, 1)[1].ID)))
		knownbug.Expect(t, "verify --bucket misses some lost objects", func() error {
			if f.verifyBucket().ProblemCount == 0 {
				return errors.New("verification found no problem")
			}
			return nil
		})
	})
}
