package tenant

import (
	"errors"
	"testing"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

// encodeNewerObject returns an object of the next format, whose version has another type.
func encodeNewerObject(t *testing.T) []byte {
	data, err := encodeObject(map[string]any{"format": teamTokenFormat + 1, "version": "7.1"})
	requireNoError(t, err)
	return data
}

func requireUnsupportedVersion(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, envelope.ErrUnsupportedVersion) || errors.Is(err, document.ErrDamaged) {
		t.Fatalf("expected an unsupported version and no damage, actual %v", err)
	}
}

func TestNewerFormatIsNotRepaired(t *testing.T) {
	for _, test := range []struct{ newer, missing string }{
		{"root", ""}, {"marker", ""}, {"page", ""}, {"root", "page"}, {"marker", "root"}, {"page", "root"}, {"later page", "root"},
	} {
		t.Run(test.newer+" without "+test.missing, func(t *testing.T) {
			running, objects := createSettings(t, AuthToken)
			keys := map[string]string{
				"root": rootKey, "marker": versionMarkerKey, "page": getPageKey(running.Registry, retentionPageIndex),
				"later page": newPageKey(0, running.GetVersion()+1),
			}
			requireNoError(t, objects.Put(t.Context(), keys[test.newer], encodeNewerObject(t)))
			if test.missing == "" {
				requireUnsupportedVersion(t, NewRegistry(objects).Refresh(t.Context()))
			} else {
				requireNoError(t, objects.Delete(t.Context(), keys[test.missing]))
			}
			before := readObjects(t, objects, "")
			requireUnsupportedVersion(t, running.RepairSettings(t.Context(), true))
			requireUnsupportedVersion(t, NewRegistry(objects).RepairSettings(t.Context(), true))
			checkEqual(t, before, readObjects(t, objects, ""))
		})
	}
}

func TestVersionFileOfANewerFormatIsRefused(t *testing.T) {
	store, _ := createSettings(t, AuthToken)
	requireUnsupportedVersion(t, store.UseVersionFile(writeConfigFile(t, string(encodeNewerObject(t))), "cluster"))
}
