package catalog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
)

func requireVersion(t *testing.T, catalog *Catalog, marks Marks, expected uint64) {
	t.Helper()
	manifest, err := catalog.GetManifest(t.Context(), testTenant, marks)
	if err != nil {
		t.Error(err)
	} else if manifest.Version() != expected {
		t.Errorf("GetManifest(%v) returned version %d, expected %d", marks, manifest.Version(), expected)
	}
}

func TestT3CachedManifestIsUsedOnlyForMarksSeenBeforeItWasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := buckettest.NewMemory()
		writer, reader := newTestStore(memory, PageLimits{}), New(Config{Bucket: memory})
		requireVersion(t, reader, Marks{"ring": 1, "replica": 5}, 0)
		replaceObjects(t, writer)
		requireVersion(t, reader, Marks{"ring": 1, "replica": 4}, 0)
		// The replica's partition has left the read set, so only the ring version demands a newer manifest.
		requireVersion(t, reader, Marks{"ring": 2}, 2)

		replaceObjects(t, writer)
		_, err := reader.GetManifest(t.Context(), "other", Marks{"replica": 6})
		require.NoError(t, err)
		requireVersion(t, reader, Marks{"replica": 6}, 3)

		replaceObjects(t, writer)
		requireVersion(t, reader, Marks{"new replica": 0}, 4)

		replaceObjects(t, writer)
		reader.Invalidate(testTenant)
		requireVersion(t, reader, nil, 5)

		replaceObjects(t, writer)
		time.Sleep(ManifestTTL)
		requireVersion(t, reader, nil, 6)

		replaceObjects(t, writer)
		reader.Invalidate(testTenant)
		for index := range maxTrackedMarks {
			reader.Invalidate(fmt.Sprint(index))
		}
		requireVersion(t, reader, nil, 7)
	})
}

func TestSharedReadIsJoinedOnlyByCallersWithOlderMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := buckettest.NewMemory()
		writer, reader := newTestStore(memory, PageLimits{}), New(Config{Bucket: memory})
		var requestCount atomic.Int64
		delayReply := func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			requestCount.Add(1)
			defer time.Sleep(time.Second)
			return apply()
		}
		replaceObjects(t, writer)
		var readers sync.WaitGroup
		memory.SetHook(delayReply)
		for range 10 {
			readers.Go(func() { requireVersion(t, reader, Marks{"replica": 1}, 2) })
		}
		synctest.Wait()
		memory.SetHook(nil)
		replaceObjects(t, writer)
		memory.SetHook(delayReply)
		requireVersion(t, reader, Marks{"replica": 2}, 3)
		readers.Wait()
		requireVersion(t, reader, Marks{"replica": 2}, 3)
		if actual := requestCount.Load(); actual != 4 {
			t.Errorf("sent %d requests, expected 2 for the root and 2 for its marker", actual)
		}
	})
}

// A longer retention must not expose lines that an expiry has removed since the manifest was cached.
func TestChangedSettingsInvalidateCachedManifests(t *testing.T) {
	memory := buckettest.NewMemory()
	var settingsVersion uint64
	reader := New(Config{Bucket: memory, GetSettingsVersion: func() uint64 { return settingsVersion }})
	writer := newTestStore(memory, PageLimits{})
	for settingsVersion = range 3 {
		replaceObjects(t, writer)
		manifest, err := reader.GetManifest(t.Context(), testTenant, nil)
		require.NoError(t, err)
		if actual, expected := manifest.Version(), settingsVersion+2; actual != expected {
			t.Errorf("the manifest has version %d, expected %d", actual, expected)
		}
	}
}

func TestExpiredManifestOutlastsAnOutageButNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := buckettest.NewMemory()
		reader := New(Config{Bucket: memory})
		replaceObjects(t, newTestStore(memory, PageLimits{}))
		requireVersion(t, reader, Marks{"replica": 1}, 2)
		requireFailure := func(marks Marks) {
			t.Helper()
			if _, err := reader.GetManifest(t.Context(), testTenant, marks); err == nil {
				t.Errorf("GetManifest(%v) succeeded, expected an error", marks)
			}
		}
		failRequest := func(context.Context, bucket.Operation, string, func() error) error { return context.DeadlineExceeded }
		memory.SetHook(failRequest)
		time.Sleep(ManifestTTL)
		requireVersion(t, reader, Marks{"replica": 1}, 2)
		requireFailure(Marks{"other replica": 1})

		memory.SetHook(nil)
		require.NoError(t, memory.Put(t.Context(), ManifestKey(testTenant), []byte("corrupt")))
		requireFailure(Marks{"replica": 1})
		memory.SetHook(failRequest)
		requireFailure(Marks{"replica": 1})
	})
}
