package compactor

import (
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
)

func TestErrorOfACorruptManifestNamesItsKey(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.ManifestKey(damagedTenant)
		f.publishRecords(f.newRecord(push{damagedTenant, 5, 5, time.Hour}))
		f.corruptObject(key, 5)
		for _, state := range []string{"without deferred sections", "with deferred sections"} {
			if _, err := f.newCompactor().store.GetManifest(t.Context(), damagedTenant, nil); err == nil || !strings.Contains(err.Error(), key) {
				t.Errorf("%s: GetManifest returned %v, expected an error that names %s", state, err, key)
			}
			f.publishBesideDamage()
		}
	})
}
