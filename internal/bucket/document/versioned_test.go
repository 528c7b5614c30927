package document_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/goldentest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

const flagsKey, repairAdvice = "flags", "repair the flags"

func newFlags(store bucket.Bucket) document.Versioned[int] {
	flags := document.NewVersioned[int](store, flagsKey, envelope.Format{Magic: "TST", Version: 1})
	flags.RepairAdvice = repairAdvice
	return flags
}

func setFlag(ctx context.Context, store bucket.Bucket, index int) error {
	_, err := newFlags(store).Change(ctx, func(current document.Snapshot[int], _ bool) (*int, error) {
		return new(current.Value | 1<<index), nil
	})
	return err
}

// writeTwoVersions returns a bucket with the second version, and the bytes of the first.
func writeTwoVersions(t *testing.T) (*buckettest.Memory, []byte) {
	memory := buckettest.NewMemory()
	firstErr := setFlag(t.Context(), memory, 0)
	first, _, readErr := memory.Get(t.Context(), flagsKey, "")
	if err := errors.Join(firstErr, readErr, setFlag(t.Context(), memory, 1)); err != nil {
		t.Fatal(err)
	}
	return memory, first
}

func TestConcurrentChangesAllApply(t *testing.T) {
	slowtest.SkipIfShort(t)
	memory := buckettest.NewMemory()
	memory.SetHook(buckettest.RepeatRequests(nil))
	var writers sync.WaitGroup
	for index := range 8 {
		writers.Go(func() {
			if err := setFlag(t.Context(), memory, index); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	current, marker, err := newFlags(memory).ReadVerified(t.Context(), document.Snapshot[int]{})
	if err != nil || current.Value != 0xff || marker.Value.Version != current.Version {
		t.Errorf("read %+v, the marker %+v and %v; expected the marked value 255", current, marker.Value, err)
	}
}

func TestDamageFailsEveryChangeUntilTheValueIsReplaced(t *testing.T) {
	ctx := t.Context()
	for name, damage := range map[string]func(store bucket.Bucket, first []byte) error{
		"deleted":        func(store bucket.Bucket, _ []byte) error { return store.Delete(ctx, flagsKey) },
		"rolled back":    func(store bucket.Bucket, first []byte) error { return store.Put(ctx, flagsKey, first) },
		"corrupt":        func(store bucket.Bucket, first []byte) error { return store.Put(ctx, flagsKey, append(first, 0)) },
		"corrupt marker": func(store bucket.Bucket, _ []byte) error { return store.Put(ctx, document.MarkerPrefix+flagsKey, nil) },
		"repeated version": func(store bucket.Bucket, _ []byte) error {
			other, err := newFlags(store).Codec.Encode(9, 2)
			return errors.Join(err, store.Put(ctx, flagsKey, other))
		},
	} {
		memory, first := writeTwoVersions(t)
		if err := damage(memory, first); err != nil {
			t.Fatal(err)
		}
		if err := setFlag(ctx, memory, 2); !document.IsDamage(err) || strings.Count(err.Error(), repairAdvice) != 1 {
			t.Fatalf("%s: Change returned %v, expected damage with the advice", name, err)
		}
		flags := newFlags(memory)
		state, err := flags.ReadStoredState(ctx)
		err = errors.Join(err, flags.ReplaceValue(ctx, state, flags.GetReplacementVersion(state, time.Now()), 8), setFlag(ctx, memory, 2))
		if current, readErr := flags.ReadAndMark(ctx, document.Snapshot[int]{}); err != nil || readErr != nil || current.Value != 12 {
			t.Errorf("%s: read %d with the errors %v and %v after the replacement, expected 12", name, current.Value, err, readErr)
		}
	}
}

func TestLaterFormatIsNotDamage(t *testing.T) {
	ctx := t.Context()
	memory, _ := writeTwoVersions(t)
	// Damage of the marker must not lead to a repair that replaces the document either.
	later := envelope.Format{Magic: "TST", Version: 2}.Wrap(nil)
	if err := errors.Join(memory.Put(ctx, flagsKey, later), memory.Put(ctx, document.MarkerPrefix+flagsKey, nil)); err != nil {
		t.Fatal(err)
	}
	_, repairErr := newFlags(memory).ReadStoredState(ctx)
	for _, err := range []error{setFlag(ctx, memory, 2), repairErr} {
		if !errors.Is(err, envelope.ErrUnsupportedVersion) || document.IsDamage(err) || status.GetCode(err) != status.Unavailable ||
			strings.Contains(err.Error(), repairAdvice) {
			t.Errorf("actual error %v, expected an unsupported version without advice", err)
		}
	}
}

func TestMarkerFormat(t *testing.T) {
	memory, _ := writeTwoVersions(t)
	marker, _, err := memory.Get(t.Context(), document.MarkerPrefix+flagsKey, "")
	if err != nil {
		t.Fatal(err)
	}
	goldentest.RequireBytes(t, "v1.marker", marker)
}
