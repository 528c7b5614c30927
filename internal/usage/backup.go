package usage

import (
	"context"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/parallel"
)

// This file has the functions of the two areas in package layout.

// ListDayKeys returns the key of each day's document.
func ListDayKeys(ctx context.Context, store bucket.Bucket) (keys []string, _ error) {
	days, err := listDays(ctx, store)
	for _, day := range days {
		keys = append(keys, DayPrefix+formatDay(day))
	}
	return keys, err
}

// VerifyDay reads a result of ListDayKeys.
func VerifyDay(ctx context.Context, store bucket.Bucket, key string) error {
	_, _, err := newDayDocument(store, key).ReadVerified(ctx, document.Snapshot[dayRecord]{})
	return err
}

// FinishRestore creates the version markers of a restored bucket.
func FinishRestore(ctx context.Context, store bucket.Bucket) error {
	const maxParallelDays = 4
	keys, err := ListDayKeys(ctx, store)
	if err != nil {
		return err
	}
	err = parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelDays, func(ctx context.Context, index int) error {
		return newDayDocument(store, keys[index]).AcceptRestoredVersion(ctx, time.Now())
	})
	if err == nil {
		err = repairLatestDay(ctx, store, time.Now())
	}
	if document.IsDamage(err) {
		// A salvaged copy may lack earlier days. Verification reports them.
		return nil
	}
	return err
}

// ListCounterKeys returns the key of each object with counters.
func ListCounterKeys(ctx context.Context, store bucket.Bucket) (keys []string, err error) {
	err = store.List(bucket.WithRepeatedReads(ctx), CounterPrefix, func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	})
	return keys, err
}

// VerifyCounters reads a result of ListCounterKeys.
func VerifyCounters(ctx context.Context, store bucket.Bucket, key string) error {
	_, err := readCounters(ctx, store, key)
	return err
}
