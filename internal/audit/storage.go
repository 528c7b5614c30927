package audit

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

// KeyPrefix is followed by a UTC day, a slash and a random name. Each object is immutable, and has entries of that day.
const KeyPrefix = "audit/"

var entriesCodec = document.NewJSONCodec[[]Entry](envelope.Format{Magic: "RAU", Version: 1})

// batch is the content of one object.
type batch struct {
	key     string
	entries []Entry
}

func getDayPrefix(day time.Time) string { return KeyPrefix + day.UTC().Format(time.DateOnly) + "/" }

func newBatches(entries []Entry) (batches []batch) {
	byPrefix := map[string][]Entry{}
	for _, entry := range entries {
		prefix := getDayPrefix(entry.Time)
		byPrefix[prefix] = append(byPrefix[prefix], entry)
	}
	for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
		batches = append(batches, batch{prefix + rand.Text(), byPrefix[prefix]})
	}
	return batches
}

func writeBatch(ctx context.Context, store bucket.Bucket, written batch) error {
	data, err := entriesCodec.Encode(written.entries, 1)
	if err != nil {
		return err
	}
	return store.Put(ctx, written.key, data)
}

func readEntries(ctx context.Context, store bucket.Bucket, key string) ([]Entry, error) {
	stored, err := document.Document[[]Entry]{Bucket: store, Key: key, Codec: entriesCodec}.Read(ctx, document.Snapshot[[]Entry]{})
	return stored.Value, err
}

// ListKeys returns the key of each object with entries.
func ListKeys(ctx context.Context, store bucket.Bucket) ([]string, error) {
	return listKeysUnder(ctx, store, KeyPrefix)
}

func listKeysUnder(ctx context.Context, store bucket.Bucket, prefix string) (keys []string, err error) {
	err = store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	})
	return keys, err
}

// VerifyObject reads a result of ListKeys.
func VerifyObject(ctx context.Context, store bucket.Bucket, key string) error {
	_, err := readEntries(ctx, store, key)
	return err
}
