package compactor

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// packObjects runs a whole packing.
func (f *fixture) packObjects(c *Compactor, objects []model.Level0Object, isLeaving map[string]bool) []model.Level0Object {
	f.t.Helper()
	f.sequence++
	request := replica.PackRequest{IDs: model.NewPackBlock(f.writer, f.sequence), IsLeaving: isLeaving}
	for _, object := range objects {
		request.Notices = append(request.Notices, &replica.Notice{Object: object})
	}
	packs, err := c.Pack(f.t.Context(), request)
	requireNoError(f.t, err)
	requireNoError(f.t, c.ReleasePacked(f.t.Context(), request, len(packs)))
	return packs
}

func TestPackingCommitsOnlyLargerAndLeavingTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newCompactorWithConfig(Config{PackedTenantBytes: 16 << 10})
		c.budget.GroupBytes, c.budget.PackBytes = 8<<10, 16<<10
		objects := append(f.flushTenants(3, 30), f.flushRecords(1, f.newRecord(push{"larger", 1, 80, time.Minute})))
		packs := f.packObjects(c, f.packObjects(c, objects, nil), map[string]bool{"tenant-7": true})
		tenants, err := c.store.ListTenants(t.Context())
		tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return len(f.listObjects(tenant)) == 0 })
		if expected := []string{"larger", "tenant-7"}; err != nil || !slices.Equal(tenants, expected) || len(packs) < 2 {
			t.Fatalf("committed %v and wrote %d packs, with the error %v; expected %v and several packs", tenants, len(packs), err, expected)
		}
		requireNoError(t, c.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestMissingPackIsNamedWithoutAReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		key := catalog.Level0Key(1, f.packObjects(f.flusher, f.flushTenants(2, 3), nil)[0].ID)
		if report := f.verifyBucket(); report.ProblemCount != 0 || report.DistinctEntries != 2*3*6 {
			t.Fatalf("report is %+v, expected 36 entries and no problem", report)
		}
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		requireErrorNaming(t, f.flusher.RecoverPartition(t.Context(), 1, nil), key)
		requireErrorNaming(t, f.flusher.PublishFlushed(t.Context(), nil), key)
		if report := f.verifyBucket(); report.ProblemCount != 1 {
			t.Errorf("report is %+v, expected the missing pack", report)
		}
	})
}

// A packing releases and deletes the flushes just after an operation has listed them.
func TestOperationsFindThePacksOfAnOverlappingPacking(t *testing.T) {
	requirePublication := func(f *fixture, err error) {
		requireNoError(f.t, err)
		f.requireEntries(1)
	}
	for name, runOperation := range map[string]func(context.Context, *fixture){
		"backup":     func(ctx context.Context, f *fixture) { requirePublication(f, f.flusher.PublishFlushed(ctx, nil)) },
		"compaction": func(ctx context.Context, f *fixture) { requirePublication(f, f.flusher.CompactAll(ctx, 0)) },
		"ring":       func(ctx context.Context, f *fixture) { requirePublication(f, f.flusher.RecoverLevel0(ctx)) },
		"partition":  func(ctx context.Context, f *fixture) { requirePublication(f, f.flusher.RecoverPartition(ctx, 1, nil)) },
		"verification": func(_ context.Context, f *fixture) {
			if report := f.verifyBucket(); report.ProblemCount != 0 || report.DistinctEntries != 2*3*6 {
				f.t.Errorf("report is %+v, expected 36 entries and no problem", report)
			}
		},
		"erasure": func(ctx context.Context, f *fixture) {
			deletions := map[string]model.Deletions{"tenant-0": {{Query: `{pod=~".+"}`, TimeRange: model.AllTime}}}
			failures, err := f.flusher.EraseLevel0(ctx, deletions, f.flusher.PublishAndDeleteLevel0)
			if keys := f.listKeys("level0/"); err != nil || len(failures)+len(keys) > 0 {
				f.t.Errorf("the erasure left %v, with the errors %v and %v; expected none", keys, failures, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				objects := f.flushTenants(2, 3)
				f.interceptOnce(bucket.OperationList, "level0/", func(apply func() error) error {
					defer f.packAndDelete(objects)
					return apply()
				})
				runOperation(t.Context(), f)
			})
		})
	}
}

func (f *fixture) packAndDelete(objects []model.Level0Object) {
	f.packObjects(f.newCompactor(), objects, nil)
	for _, object := range objects {
		requireNoError(f.t, f.bucket.Delete(f.t.Context(), catalog.Level0Key(object.Partition, object.ID)))
	}
}

func TestPublicationOfRequiredPacksFollowsARepacking(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		packs := f.packObjects(f.flusher, f.flushTenants(2, 3), nil)
		f.interceptOnce(bucket.OperationList, "level0/", func(apply func() error) error {
			defer f.packObjects(f.newCompactor(), packs, nil)
			return apply()
		})
		requireNoError(t, f.flusher.PublishRequiredPacks(t.Context()))
		f.requireEntries(1)
	})
}

func TestRebuiltLedgerStillRequiresItsPacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.Level0Key(1, f.packObjects(f.flusher, f.flushTenants(2, 3), nil)[0].ID)
		requireNoError(t, errors.Join(f.bucket.Delete(t.Context(), "ledgers/1"), f.bucket.Delete(t.Context(), "versions/ledgers/1")))
		requireNoError(t, f.flusher.Rebuild(t.Context(), "ledgers/1"))
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		requireErrorNaming(t, f.flusher.RecoverPartition(t.Context(), 1, nil), key)
	})
}

func TestFailedPackingLeavesNoPack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := replica.PackRequest{IDs: model.NewPackBlock(f.writer, 0), Notices: []*replica.Notice{{Object: f.flushTenants(1, 3)[0]}}}
		f.interceptOnce(bucket.OperationPut, "level0/", func(apply func() error) error { return errors.Join(apply(), bucket.ErrThrottled) })
		_, err := f.flusher.Pack(t.Context(), request)
		if keys := f.listKeys("level0/"); err == nil || len(keys) != 1 {
			t.Errorf("the packing left %v with the error %v, expected only the flush and an error", keys, err)
		}
	})
}

func TestNewPackedTenantsShareListingsAndThenNeedNone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects, counter := f.flushTenants(2, 30), f.countRequests(0)
		f.packObjects(f.flusher, objects, map[string]bool{"tenant-3": true})
		if actual := counter.counts[bucket.OperationList]; actual != 3 {
			t.Errorf("expected 3 listings, actual %d", actual)
		}
		counter = f.countRequests(0)
		_, err := f.newCompactor().store.ReadManifest(t.Context(), "tenant-7")
		requireNoError(t, err)
		requireRequests(t, counter, map[bucket.Operation]int{bucket.OperationGet: 2})
	})
}

func TestTenantWithoutDocumentsIsNotTakenForANewOne(t *testing.T) {
	for _, lostPrefixes := range [][]string{{"manifests/", "versions/manifests/"}, {"manifests/", "tenants/"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			for key := range f.readObjects(lostPrefixes...) {
				requireNoError(t, f.bucket.Delete(t.Context(), key))
			}
			requireNoError(t, f.newCompactor().Publish(t.Context(), f.flushTenants(1, 30)))
			if keys := f.listKeys("manifests/"); len(keys) != 29 || slices.Contains(keys, "manifests/tenant-0") {
				t.Errorf("after the loss of %v, expected the roots of only the 29 new tenants, actual %v", lostPrefixes, keys)
			}
		})
	}
}

func TestPackingCommitsATenantWhoseLineExpiresBeforeThePackIsPublished(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		c := f.newCompactorWithConfig(Config{PackInterval: 13 * time.Hour, GetShortestRetention: func(string) time.Duration { return day }})
		f.packObjects(c, []model.Level0Object{
			f.flushRecords(1, f.newRecord(push{"expiring", 1, 20, 20 * time.Hour})), f.flushRecords(1, f.newRecord(push{"recent", 1, 20, time.Hour})),
		}, nil)
		if expiring, recent := len(f.listObjects("expiring")), len(f.listObjects("recent")); expiring == 0 || recent > 0 {
			t.Errorf("the tenants expiring and recent have %d and %d objects, expected only the first to have some", expiring, recent)
		}
	})
}

func TestShorterRetentionRemovesPackedLines(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.retention = 30 * day
		c := f.newCompactorWithConfig(Config{PackInterval: 13 * time.Hour, GetShortestRetention: func(string) time.Duration { return f.retention }})
		packs := f.packObjects(c, []model.Level0Object{f.flushRecords(1, f.newRecord(push{"acme", 1, 20, 10 * day}))}, nil)
		for _, f.retention = range []time.Duration{30 * day, day} {
			for range 4 {
				time.Sleep(DefaultCompactionInterval)
				requireNoError(t, errors.Join(c.Maintain(t.Context()), c.DeleteDueObjects(t.Context())))
			}
			if isStored := slices.Contains(f.listKeys("level0/"), catalog.Level0Key(1, packs[0].ID)); isStored != (f.retention > day) {
				t.Errorf("after 4 compaction intervals with a retention of %s, the pack is stored: %t", f.retention, isStored)
			}
		}
		for _, object := range f.listObjects("acme") {
			if age := time.Since(time.Unix(0, object.Section.TimeRange.Max)); age > day {
				t.Errorf("object %s remains, although its newest line is %s old", object.Key(), age)
			}
		}
	})
}
