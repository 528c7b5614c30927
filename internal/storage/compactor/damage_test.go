package compactor

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/repair"
)

func (f *fixture) listKeys(prefix string) (keys []string) {
	f.t.Helper()
	requireNoError(f.t, f.bucket.List(f.t.Context(), prefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	}))
	return keys
}

func (f *fixture) readObject(key string) []byte {
	f.t.Helper()
	data, _, err := f.bucket.Get(f.t.Context(), key, "")
	requireNoError(f.t, err)
	return data
}

func TestAppliedPutThatIsAnsweredWith412LosesNothing(t *testing.T) {
	// The other commits hide the applied version from the writer's next read.
	for _, otherCommitCount := range []int{0, 2} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			publish := func() { f.publishRecords(f.newRecord(push{"acme", 5, 5, time.Minute})) }
			compactAll := func() { requireNoError(t, f.flusher.CompactAll(t.Context(), 0)) }
			publish()
			for _, steps := range [][2]func(){{publish, publish}, {publish, compactAll}, {compactAll, publish}} {
				publish()
				f.interceptOnce(bucket.OperationPutIf, "manifests/", func(apply func() error) error {
					requireNoError(t, apply())
					for range otherCommitCount {
						steps[1]()
					}
					return bucket.ErrConditionFailed
				})
				steps[0]()
				f.requireEntries(1)
			}
			compactAll()
			f.requireFinalForm()
		})
	}
}

func TestDamagedManifestDeletesNothingAndCanBeRebuilt(t *testing.T) {
	slowtest.SkipIfShort(t)
	const key = "manifests/acme"
	for name, damage := range map[string]func(f *fixture, oldRoot []byte) error{
		"missing root": func(f *fixture, _ []byte) error { return f.bucket.Delete(f.t.Context(), key) },
		"missing root and marker": func(f *fixture, _ []byte) error {
			return errors.Join(f.bucket.Delete(f.t.Context(), key), f.bucket.Delete(f.t.Context(), "versions/"+key))
		},
		"previous root": func(f *fixture, oldRoot []byte) error { return f.bucket.Put(f.t.Context(), key, oldRoot) },
		"corrupt root":  func(f *fixture, oldRoot []byte) error { return f.bucket.Put(f.t.Context(), key, oldRoot[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for range 2 {
					f.publishRecords(f.newRecord(push{"acme", 5, 20, 20 * day}))
				}
				// The replaced objects stay in the bucket, so each entry has two copies.
				requireNoError(t, f.flusher.CompactAll(t.Context(), time.Hour))
				oldRoot := f.readObject(key)
				f.publishRecords(f.newRecord(push{"acme", 5, 5, time.Minute}))
				requireNoError(t, damage(f, oldRoot))
				expectedKeys := f.listKeys("tenants/acme/")

				f.flushRecords(1, f.newRecord(push{"acme", 1, 1, time.Minute}), f.newRecord(push{"other", 1, 1, time.Minute}))
				restarted := f.newCompactor()
				_, err := restarted.store.GetManifest(t.Context(), "acme", nil)
				requireErrorNaming(t, err, key)
				requireErrorNaming(t, restarted.CompactAll(t.Context(), 0), key)
				f.runInBackground(4*time.Hour, restarted)
				if actual := f.listKeys("tenants/acme/"); !slices.Equal(actual, expectedKeys) || len(f.readEntries("other")) != 1 {
					t.Fatalf("acme has %d objects and other has %d entries, expected %d and 1", len(actual), len(f.readEntries("other")), len(expectedKeys))
				}
				requireErrorNaming(t, errors.New(strings.Join(f.verifyBucket().Problems, "\n")), key)

				requireNoError(t, restarted.Rebuild(t.Context(), key))
				time.Sleep(time.Hour)
				requireNoError(t, f.flusher.DeleteDueObjects(t.Context()))
				requireNoError(t, restarted.PublishAll(t.Context()))
				f.requireEntries(1)
			})
		})
	}
}

func TestMissingPageDeletesNothingAndCanBeRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 5, 40, 30 * day}))
		keys := f.listKeys("tenants/")
		pageKey := keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, ".page") })]
		requireNoError(t, f.bucket.Delete(t.Context(), pageKey))
		requireErrorNaming(t, f.newCompactor().CompactAll(t.Context(), 0), pageKey)
		requireNoError(t, f.flusher.Rebuild(t.Context(), "manifests/acme"))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestMissingLedgerIsNotCreatedAgainWithoutARebuild(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 2)
		requireNoError(t, f.flusher.Publish(t.Context(), objects[:1]))
		requireNoError(t, f.bucket.Delete(t.Context(), "ledgers/1"))
		err := f.newCompactor().Publish(t.Context(), objects[1:])
		if !errors.Is(err, document.ErrDamaged) || status.GetCode(err) != status.Unavailable || f.verifyBucket().ProblemCount == 0 {
			t.Fatalf("Publish returned %v, expected ErrDamaged and a problem in the report", err)
		}
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), "ledgers/1"))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestEmptyTenantCostsThreeReadsOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		counter := f.countRequests(0)
		for range 10 {
			_, err := f.flusher.store.GetManifest(t.Context(), "empty", nil)
			requireNoError(t, err)
		}
		requireRequests(t, counter, map[bucket.Operation]int{bucket.OperationGet: 2, bucket.OperationList: 1})
	})
}

func TestDamagedLevel0ObjectStopsNoOtherObjectOfItsTenants(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(5, 2)
		f.corruptObject(catalog.Level0Key(1, objects[0].ID), objects[0].Sections[0].Offset+10)
		requireNoError(t, f.bucket.Put(t.Context(), catalog.Level0Key(1, objects[2].ID), []byte("truncated")))
		requireNoError(t, f.bucket.Delete(t.Context(), catalog.Level0Key(1, objects[4].ID)))
		err := f.flusher.Publish(t.Context(), objects)
		partial, isPartial := errors.AsType[*replica.PartialPublishError](err)
		if expected := model.NewIDSet(objects[1].ID, objects[3].ID); !isPartial || !slices.Equal(partial.PublishedIDs[1], expected) {
			t.Fatalf("Publish returned %#v, expected that %v are published", err, expected)
		}
		for index, object := range objects {
			f.requirePublished(object, index%2 == 1)
		}
	})
}

func TestUndecodableRecordIsQuarantinedByItself(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		intact := f.newRecord(push{"acme", 1, 1, time.Minute})
		damaged := record{"acme", bytes.Clone(intact.data)}
		damaged.data[len(damaged.data)/2] ^= 1
		if f.flusher.CheckRecord(intact.data) != nil || f.flusher.CheckRecord(damaged.data) == nil {
			t.Error("CheckRecord does not tell the damaged record from the intact one")
		}
		flushRecords := func(records ...record) (model.Level0Object, error) {
			tenants := groupRecords(records)
			for index := range records {
				header := replica.Header{ID: model.ID{Sequence: uint64(index)}, TimeRange: model.TimeRange{Min: 5, Max: 7}, EntryCount: 1}
				tenants[0].Records = append(tenants[0].Records, &replica.Record{Header: header})
			}
			return f.flusher.Flush(t.Context(), 2, model.ID{Sequence: uint64(100 + len(records))}, tenants)
		}
		_, err := flushRecords(intact, damaged)
		if undecodable, ok := errors.AsType[*replica.UndecodableRecordsError](err); !ok || !slices.Equal(undecodable.IDs, model.NewIDSet(model.ID{Sequence: 1})) {
			t.Fatalf("Flush returned %#v, expected that record 1 is undecodable", err)
		}
		object, err := flushRecords(damaged)
		requireNoError(t, err)
		key := catalog.Level0Key(2, object.ID)
		if !bytes.Contains(f.readObject(key), damaged.data) || object.Sections[0].TimeRange != (model.TimeRange{Min: 5, Max: 7}) ||
			testutil.ToFloat64(f.flusher.metrics.quarantinedRecords) != 1 {
			t.Fatalf("object %+v does not preserve and count the record", object)
		}
		if _, err := block.ReadIndex(object.Sections[0], merge.NewBucketReader(t.Context(), f.bucket, key)); !errors.Is(err, block.ErrCorrupt) {
			t.Fatalf("a reader of the quarantined section got %v, expected ErrCorrupt", err)
		}
		f.flushRecords(2, intact)
		requireErrorNaming(t, f.flusher.CompactAll(t.Context(), 0), key)
		f.requireEntries(1)
		found, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
		requireNoError(t, err)
		requireNoError(t, found.Abandon(t.Context()))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestSourcesAreNotReleasedBeforeTheVersionMarkerIsWritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const key = "manifests/acme"
		f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Minute}))
		oldRoot := f.readObject(key)
		objects := []model.Level0Object{f.flushRecords(1, f.newRecord(push{"acme", 1, 1, time.Minute}))}
		f.failRequests(bucket.OperationPutIf, "versions/"+key)
		// The second attempt finds the section committed.
		for range 2 {
			requireErrorNaming(t, f.newCompactor().Publish(t.Context(), objects), "versions/"+key)
			f.requirePublished(objects[0], false)
		}
		f.bucket.SetHook(nil)
		requireNoError(t, f.newCompactor().Publish(t.Context(), objects))
		requireNoError(t, f.bucket.Put(t.Context(), key, oldRoot))
		_, err := f.newCompactor().store.ReadManifest(t.Context(), "acme")
		requireErrorNaming(t, err, key)
	})
}

func TestFirstReleasesCatalogGetsVersionMarkers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const key = "manifests/acme"
		f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Minute}))
		oldRoot := f.readObject(key)
		f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Minute}))
		for _, markerKey := range f.listKeys("versions/") {
			requireNoError(t, f.bucket.Delete(t.Context(), markerKey))
		}
		requireNoError(t, f.newCompactor().store.CreateMissingMarkers(t.Context()))
		requireNoError(t, errors.Join(f.bucket.Put(t.Context(), key, oldRoot), f.bucket.Delete(t.Context(), "ledgers/1")))
		_, err := f.newCompactor().store.ReadManifest(t.Context(), "acme")
		requireErrorNaming(t, err, key)
		_, err = f.newCompactor().store.ReadLedger(t.Context(), 1)
		requireErrorNaming(t, err, "ledgers/1")
	})
}
