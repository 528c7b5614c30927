package linetemplate

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/require"
)

// Package time reads ZONEINFO once, at the first call of LoadLocation, which nothing else in this package makes.
func TestZonesOfTheHostAreIgnored(t *testing.T) {
	archive, err := openZoneArchive()
	require.NoError(t, err)
	otherRules, err := fs.ReadFile(archive, "Asia/Tokyo")
	require.NoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"CET", "HostOnly"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), otherRules, 0o600))
	}
	t.Setenv("ZONEINFO", directory)

	if actual, err := execute(`{{toDateInZone "2006" "CET" "1971" | unixEpoch}}`); actual != "31532400" || err != nil {
		t.Errorf("expected 31532400, actual %q and error %v", actual, err)
	}
	for _, zone := range []string{"HostOnly", "Europe", "../UTC"} {
		if _, err := execute(`{{toDateInZone "2006" "` + zone + `" "1971"}}`); err == nil || !strings.Contains(err.Error(), "unknown time zone") {
			t.Errorf("zone %s: expected an unknown time zone, actual error %v", zone, err)
		}
	}
}
