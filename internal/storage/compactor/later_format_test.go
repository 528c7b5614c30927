package compactor

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestLaterFormatCausesNoDeferralAndNoRebuild(t *testing.T) {
	rootKey := catalog.ManifestKey(damagedTenant)
	for _, name := range []string{rootKey, "versions/" + rootKey, "page", "ledgers/1", "versions/ledgers/1"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 5, 40, 30 * day}))
				for _, key := range f.listKeys("") {
					if key == name || strings.HasSuffix(key, "."+name) {
						requireNoError(t, f.bucket.Put(t.Context(), key, envelope.Format{Magic: "RLC", Version: 99}.Wrap(nil)))
					}
				}
				rebuiltKey := rootKey
				if strings.Contains(name, "ledgers/") {
					rebuiltKey = "ledgers/1"
				}
				flushed := []model.Level0Object{f.flushRecords(1, f.newRecord(push{damagedTenant, 5, 40, 30 * day}))}
				prefixes := []string{"manifests/", "ledgers/", "versions/", "level0/"}
				expected := f.readObjects(prefixes...)
				for _, err := range []error{f.newCompactor().Publish(t.Context(), flushed), f.newCompactor().Rebuild(t.Context(), rebuiltKey)} {
					if !errors.Is(err, envelope.ErrUnsupportedVersion) || catalog.IsDamage(err) || status.GetCode(err) != status.Unavailable ||
						strings.Contains(err.Error(), "admin rebuild") {
						t.Errorf("actual error %v, expected an unsupported version without the advice to rebuild", err)
					}
				}
				if !reflect.DeepEqual(f.readObjects(prefixes...), expected) {
					t.Errorf("the objects under %v have changed", prefixes)
				}
			})
		})
	}
}
