package worker

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/wire"
)

func TestTaskSurvivesCorruptCacheFilesInSeveralRoundTrips(t *testing.T) {
	const intact, corrupt = "intact", "broken"
	keys := []string{"first", "second", "third"}
	store := buckettest.NewMemory()
	cache, err := diskcache.Open(diskcache.Config{Directory: t.TempDir(), GetFreeBytes: func(string) (int64, error) { return 1 << 40, nil }})
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range keys {
		if err := store.Put(t.Context(), key, []byte(intact)); err != nil {
			t.Fatal(err)
		}
		cache.Write(key, []diskcache.Range{{Data: []byte(corrupt)}}, time.Hour)
	}
	task, err := New(Config{Bucket: bucket.NewSharded(store), DiskCache: cache}).newTask(wire.Header{}, wire.Sources{})
	if err != nil {
		t.Fatal(err)
	}
	err = task.run(t.Context(), func(context.Context) error {
		for _, key := range keys {
			data := make([]byte, len(intact))
			if err := task.Fetch(t.Context(), []block.Read{{Object: key, Data: data}}); err != nil {
				return err
			}
			if string(data) != intact {
				return block.ErrCorrupt
			}
		}
		return nil
	})
	if err != nil {
		t.Errorf("the task returned %v, expected it to read the bucket", err)
	}
}
