package wal

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"testing"

	"ringlog/internal/vfs"
	"ringlog/internal/vfs/vfstest"
)

func checkSecretErased(t *testing.T, fs vfs.FS) {
	t.Helper()
	names, _ := fs.ListDirectory("wal")
	for _, name := range names {
		if content, _ := fs.ReadFile("wal/" + name); bytes.Contains(content, []byte("secret")) {
			t.Errorf("%s has an erased entry", name)
		}
	}
}

func TestEraseRemovesEntriesFromReusedFiles(t *testing.T) {
	fs := vfstest.NewMemory()
	log, _, _ := openLog(t, fs)
	held := map[string]Location{}
	releaseHeld := func() {
		for _, location := range held {
			log.Release(location)
		}
		clear(held)
	}
	// The last entries are in a reused file, and further files are free.
	for _, count := range []int{100, 20} {
		releaseHeld()
		for index := range count {
			maps.Copy(held, appendKeys(t, log, fmt.Sprint("secret", index)))
		}
	}
	err := log.Erase(t.Context(), func(context.Context) error {
		appendKeys(t, log, "kept")
		releaseHeld()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	checkSecretErased(t, fs)
	closeLog(t, log)
	log, locations, isIntact := openLog(t, fs)
	defer closeLog(t, log)
	if _, isKept := locations["kept"]; !isIntact || !isKept || len(locations) != 1 {
		t.Errorf("isIntact = %t, locations = %v, expected an intact log with the later entry", isIntact, locations)
	}
}
