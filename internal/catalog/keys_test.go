package catalog

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestTenantIDsBecomeSafeDistinctKeys(t *testing.T) {
	store := newTestStore(buckettest.NewMemory(), PageLimits{})
	expected := []string{"acme", "Acme", "a.b", "...", "a*(')!b", "b32.mfrq", strings.Repeat("Z", model.MaxTenantIDBytes)}
	safeKey := regexp.MustCompile(`^manifests/[a-z0-9_-][a-z0-9._-]{0,254}$`)
	for _, tenant := range expected {
		_, err := store.Begin(t.Context(), tenant)
		require.NoError(t, err)
		if !safeKey.MatchString(ManifestKey(tenant)) {
			t.Errorf("tenant %q has the unsafe key %q", tenant, ManifestKey(tenant))
		}
	}
	for _, tenant := range []string{"", "..", "a/b"} {
		if _, err := store.Begin(t.Context(), tenant); err == nil {
			t.Errorf("Begin accepted tenant %q", tenant)
		}
	}
	actual, err := store.ListTenants(t.Context())
	require.NoError(t, err)
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Errorf("ListTenants returned %q, expected %q", actual, expected)
	}
}

func TestKeyBoundsEncloseTheKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.SampledFrom([]byte{'a', 0xFE, 0xFF}), 90, 110).Draw(t, "key")
		var object Object
		object.SetKeyBounds(key, key)
		if bytes.Compare(object.MinKey, key) > 0 || bytes.Compare(object.MaxKey, key) < 0 {
			t.Fatalf("bounds %q to %q exclude the key", object.MinKey, object.MaxKey)
		}
	})
}
