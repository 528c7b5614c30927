package compactor

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/repair"
)

// corruptingBucket flips a bit in each response for which isCorrupt reports true.
type corruptingBucket struct {
	bucket.Bucket
	isCorrupt func(key string) bool
}

func (c corruptingBucket) Get(ctx context.Context, key string, etag bucket.ETag) ([]byte, bucket.ETag, error) {
	data, etag, err := c.Bucket.Get(ctx, key, etag)
	if data = bytes.Clone(data); len(data) > 0 && c.isCorrupt(key) {
		data[len(data)/2] ^= 1
	}
	return data, etag, err
}

func (c corruptingBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	err := c.Bucket.ReadRange(ctx, key, offset, dst)
	// The byte belongs to the first section of an object of flushTenants.
	if index := corruptedOffset - offset; index >= 0 && index < int64(len(dst)) && c.isCorrupt(key) {
		dst[index] ^= 1
	}
	return err
}

const corruptedOffset = 400

func (f *fixture) newFaultyCompactor(isCorrupt func(key string) bool, confirmDamage repair.DamageConfirmer) *Compactor {
	store := catalog.NewStore(catalog.Config{Bucket: corruptingBucket{f.bucket, isCorrupt}})
	return f.newCompactorWithConfig(Config{Store: store, ConfirmDamage: confirmDamage})
}

func refuseConfirmation(context.Context, string) error {
	return errors.New("another node reads no damage")
}

func TestRecoveryOverwritesNoDocumentWhoseDamageIsUnconfirmed(t *testing.T) {
	for corruptSuffix, protectedKey := range map[string]string{
		"manifests/" + damagedTenant: "versions/manifests/" + damagedTenant,
		"ledgers/1":                  "ledgers/1",
	} {
		t.Run(corruptSuffix, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
				f.flushTenants(1, 2)
				expected := f.readObject(protectedKey)
				faulty := f.newFaultyCompactor(func(key string) bool {
					return strings.HasSuffix(key, corruptSuffix) && key != "versions/ledgers/1"
				}, refuseConfirmation)
				requireErrorNaming(t, faulty.RecoverPartition(t.Context(), 1, nil), corruptSuffix)
				if !bytes.Equal(f.readObject(protectedKey), expected) {
					t.Fatalf("the recovery has overwritten the intact object %s", protectedKey)
				}
				requireNoError(t, f.newCompactor().RecoverPartition(t.Context(), 1, nil))
				f.requireQueryable(damagedTenant, true)
				f.requireEntries(1)
			})
		})
	}
}

func TestLedgerRepairUsesTheMarkerThatItHasVerified(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(1, 2)
		requireNoError(t, f.flusher.Publish(t.Context(), object))
		f.corruptObject("ledgers/1", 5)
		// ReadLedger and the check of the marker read it intact.
		var markerReadCount atomic.Int64
		faulty := f.newFaultyCompactor(func(key string) bool { return key == "versions/ledgers/1" && markerReadCount.Add(1) == 3 }, nil)
		_, err := faulty.store.RepairLedger(t.Context(), 1, func(string) bool { return true })
		f.requirePublished(object[0], true)
		requireNoError(t, err)
	})
}

// A recovery defers without a confirmation, since all queries may wait for it, and a node with intact reads undoes the deferral.
func TestDeferralOfAnIntactObjectEndsWithoutAnOperator(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(1, 2)[0]
		faulty := f.newFaultyCompactor(func(key string) bool { return key == catalog.Level0Key(1, object.ID) }, refuseConfirmation)
		requireNoError(t, faulty.RecoverPartition(t.Context(), 1, nil))
		f.requireQueryable(damagedTenant, false)
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}
