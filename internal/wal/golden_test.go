package wal

import (
	"bytes"
	"slices"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/vfs/vfstest"
)

// The directory holds a sealed segment of two commits, its index, and a last segment that only a scan can read.
func TestVersion1Directory(t *testing.T) {
	fs := vfstest.NewMemory()
	for _, keys := range [][]string{{"first", "second"}, {"third"}} {
		log, _, _ := openLog(t, fs)
		for _, key := range keys {
			appendKeys(t, log, key)
		}
		closeLog(t, log)
	}
	expectedNames := []string{"0000000000000001.index", "0000000000000001.segment", "0000000000000003.segment", "inventory", "position"}
	if names, _ := fs.ListDirectory("wal"); !slices.Equal(names, expectedNames) {
		t.Fatalf("the directory holds %q, expected %q", names, expectedNames)
	}
	for _, name := range expectedNames {
		content, _ := fs.ReadFile("wal/" + name)
		goldentest.RequireBytes(t, "v1/"+name, content)
	}
	// The first release wrote neither of these.
	removeFiles(t, fs, "inventory", "position")

	log, locations, isIntact := openLog(t, fs)
	defer closeLog(t, log)
	if len(locations) != 3 || !isIntact {
		t.Fatalf("recovered %d entries and isIntact %t, expected 3 and true", len(locations), isIntact)
	}
	for key, location := range locations {
		if value, err := log.Read(location, nil); err != nil || !bytes.Equal(value, getValue(key)) {
			t.Errorf("entry %s has the value %q and the error %v, expected %q", key, value, err, getValue(key))
		}
	}
}
