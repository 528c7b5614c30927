package document_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

type snapshot = document.Snapshot[[]string]

func newListDocument(store bucket.Bucket) document.Document[[]string] {
	return document.Document[[]string]{Bucket: store, Key: "list.json", Codec: document.Codec[[]string]{
		Encode: func(items []string, version uint64) ([]byte, error) {
			return json.Marshal(snapshot{Value: items, Version: version})
		},
		Decode: func(data []byte) ([]string, uint64, error) {
			var stored snapshot
			err := json.Unmarshal(data, &stored)
			return stored.Value, stored.Version, err
		},
	}}
}

// appendItem looks for item only if mayHaveApplied is set, so a wrong value of that flag appends it twice.
func appendItem(t *testing.T, list document.Document[[]string], item string) snapshot {
	t.Helper()
	result, err := list.ReadAndUpdate(t.Context(), snapshot{}, func(current snapshot, mayHaveApplied bool) (*[]string, error) {
		if mayHaveApplied && slices.Contains(current.Value, item) {
			return nil, nil
		}
		return new(append(slices.Clone(current.Value), item)), nil
	})
	if err != nil {
		t.Errorf("append %q: %v", item, err)
	}
	return result
}

func TestFailedPutThatAppliedIsNotRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, reply := range []error{bucket.ErrConditionFailed, bucket.ErrThrottled, errors.New("timeout")} {
		for _, expected := range [][]string{{"first"}, {"first", "second"}} {
			store := buckettest.NewMemory()
			list := newListDocument(store)
			store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
				if err := apply(); operation != bucket.OperationPutIf {
					return err
				}
				store.SetHook(nil)
				for _, item := range expected[1:] {
					appendItem(t, list, item)
				}
				return reply
			})
			if actual := appendItem(t, list, "first").Value; !slices.Equal(actual, expected) {
				t.Errorf("reply %q: got %q, expected %q", reply, actual, expected)
			}
		}
	}
}

func TestConcurrentUpdatesApplyOnce(t *testing.T) {
	for name, hook := range map[string]buckettest.Hook{
		"repeated": buckettest.RepeatRequests(nil), "throttled": buckettest.ThrottleWrites(time.Now),
	} {
		synctest.Test(t, func(t *testing.T) {
			const writerCount = 12
			store := buckettest.NewMemory()
			store.SetHook(hook)
			list := newListDocument(store)
			var writers sync.WaitGroup
			for index := range writerCount {
				writers.Go(func() { appendItem(t, list, fmt.Sprint(index)) })
			}
			writers.Wait()
			final, err := list.Read(t.Context(), snapshot{})
			distinctItems := slices.Compact(slices.Sorted(slices.Values(final.Value)))
			if err != nil || len(distinctItems) != writerCount || final.Version != writerCount {
				t.Errorf("%s: got %+v, %v; expected %d distinct items", name, final, err, writerCount)
			}
		})
	}
}

func TestMissingOrOlderObjectIsDamage(t *testing.T) {
	store := buckettest.NewMemory()
	list := newListDocument(store)
	appendItem(t, list, "first")
	seen := appendItem(t, list, "second")
	expectDamage := func() {
		t.Helper()
		_, readErr := list.Read(t.Context(), seen)
		_, boundErr := list.Read(t.Context(), snapshot{Version: seen.Version})
		_, updateErr := list.Update(t.Context(), seen, func(snapshot, bool) (*[]string, error) { return &[]string{}, nil })
		for _, err := range []error{readErr, boundErr, updateErr} {
			if !errors.Is(err, document.ErrDamaged) || status.GetCode(err) != status.Unavailable || !strings.Contains(err.Error(), list.Key) {
				t.Errorf("got %v, expected ErrDamaged with the key", err)
			}
		}
	}
	if err := store.Delete(t.Context(), list.Key); err != nil {
		t.Fatal(err)
	}
	expectDamage()
	appendItem(t, list, "first")
	expectDamage()
}
