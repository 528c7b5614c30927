package audit

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
)

// KeyPrefix is followed by a UTC day, a slash and a random name. Each object has entries of that day, and only grows.
const KeyPrefix = "audit/"

var entriesCodec = document.NewJSONCodec[[]Entry](envelope.Format{Magic: "RAU", Version: 1})

// maxExtendedBytes is the size from which an object takes no further entries. It also takes none from saveInterval after its first.
// Objects never expire, so that bounds how many of them tenants can cause.
const maxExtendedBytes = 64 << 10

// batch is the content of one object, of which stored is the last known version.
type batch struct {
	key     string
	entries []Entry
	stored  document.Snapshot[[]Entry]
}

func getDayPrefix(day time.Time) string { return KeyPrefix + day.UTC().Format(time.DateOnly) + "/" }

// newBatches divides entries by day, and extends latest if it can.
func newBatches(entries []Entry, latest batch) (batches []batch) {
	byPrefix := map[string][]Entry{}
	for _, entry := range entries {
		prefix := getDayPrefix(entry.Time)
		byPrefix[prefix] = append(byPrefix[prefix], entry)
	}
	for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
		if added := byPrefix[prefix]; strings.HasPrefix(latest.key, prefix) && latest.canAddEntry(added[0]) {
			batches = append(batches, batch{latest.key, slices.Concat(latest.entries, added), latest.stored})
		} else {
			batches = append(batches, batch{key: prefix + rand.Text(), entries: added})
		}
	}
	return batches
}

func (b *batch) canAddEntry(added Entry) bool {
	size := 0
	for _, entry := range b.entries {
		size += entry.measureBytes()
	}
	return size < maxExtendedBytes && added.Time.Sub(b.entries[0].Time) < saveInterval
}

// firstHedgeDelay is the time after which writeEntries starts a second attempt. It doubles for each further one, until one fails.
const firstHedgeDelay = 500 * time.Millisecond

// maxFailedAttempts is the number of failures after which writeEntries starts no attempt. Slow failures could otherwise overlap forever.
const maxFailedAttempts = 16

// writeEntries returns once an attempt has succeeded or found damage, or all have failed. It cancels none before, since the bucket may
// only be slow.
func (b *batch) writeEntries(ctx context.Context, store bucket.Bucket) error {
	type result struct {
		written batch
		err     error
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	startAttempt := time.After(0)
	for delay, runningCount, failureCount := firstHedgeDelay, 0, 0; ; {
		select {
		case <-startAttempt:
			startAttempt, delay, runningCount = time.After(delay), 2*delay, runningCount+1
			go func(written batch) {
				err := written.runWriteAttempt(attemptContext, store)
				select {
				case results <- result{written, err}:
				case <-attemptContext.Done():
				}
			}(*b)
		case ended := <-results:
			if runningCount--; ended.err == nil || document.IsDamage(ended.err) || runningCount == 0 {
				*b = ended.written
				return ended.err
			}
			startAttempt, delay = time.After(firstHedgeDelay), 2*firstHedgeDelay
			if failureCount++; failureCount >= maxFailedAttempts {
				startAttempt = nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runWriteAttempt uses a conditional PUT, so that a delayed one cannot replace a later version.
func (b *batch) runWriteAttempt(ctx context.Context, store bucket.Bucket) error {
	object := document.Document[[]Entry]{Bucket: store, Key: b.key, Codec: entriesCodec}
	stored, err := object.Update(ctx, b.stored, func(current document.Snapshot[[]Entry], _ bool) (*[]Entry, error) {
		if len(current.Value) >= len(b.entries) {
			return nil, nil
		}
		return &b.entries, nil
	})
	if err == nil {
		b.stored = stored
	} else if document.IsDamage(err) {
		*b = batch{key: getDayPrefix(b.entries[0].Time) + rand.Text(), entries: b.entries}
	}
	return err
}

func readEntries(ctx context.Context, store bucket.Bucket, key string) ([]Entry, error) {
	stored, err := document.Document[[]Entry]{Bucket: store, Key: key, Codec: entriesCodec}.Read(ctx, document.Snapshot[[]Entry]{})
	return stored.Value, err
}

// ListKeys returns the key of each object with entries.
func ListKeys(ctx context.Context, store bucket.Bucket) ([]string, error) {
	return listKeysUnder(bucket.WithRepeatedReads(ctx), store, KeyPrefix)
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
