package catalog

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func TestT2LostReplyThenCompactionDoesNotAddTheKeyAgain(t *testing.T) {
	memory := buckettest.NewMemory()
	publisher, compactor := newTestStore(memory, PageLimits{}), newTestStore(memory, PageLimits{})
	transaction := beginTransaction(t, publisher)
	published := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	var replacement Object
	interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
		require.NoError(t, apply())
		replacement = replaceObjects(t, compactor, published)
		return errInjected
	})
	if _, err := transaction.Commit(t.Context(), Change{Add: []Object{published}}); !errors.Is(err, ErrUploadAgain) {
		t.Errorf("Commit returned %v, expected ErrUploadAgain", err)
	}
	requireObjects(t, publisher, replacement)
}

func TestT2DelayedPutThenCompactionDoesNotAddTheKeyAgain(t *testing.T) {
	memory := buckettest.NewMemory()
	publisher, compactor := newTestStore(memory, PageLimits{}), newTestStore(memory, PageLimits{})
	transaction := beginTransaction(t, publisher)
	published := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	var replacement Object
	interceptOnce(memory, bucket.OperationPutIf, func(applyFirst func() error) error {
		interceptOnce(memory, bucket.OperationPutIf, func(applySecond func() error) error {
			require.NoError(t, applyFirst())
			replacement = replaceObjects(t, compactor, published)
			return applySecond()
		})
		return errInjected
	})
	if _, err := transaction.Commit(t.Context(), Change{Add: []Object{published}}); !errors.Is(err, ErrUploadAgain) {
		t.Errorf("Commit returned %v, expected ErrUploadAgain", err)
	}
	requireObjects(t, publisher, replacement)
}

func TestCommitResolvesLostRequestAndLostReply(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		memory := buckettest.NewMemory()
		store := newTestStore(memory, smallPageLimits)
		var expected []Object
		for range 30 {
			transaction := beginTransaction(t, store)
			object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
			interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
				if isApplied {
					require.NoError(t, apply())
				}
				return errInjected
			})
			_, err := transaction.Commit(t.Context(), Change{Add: []Object{object}})
			require.NoError(t, err)
			expected = append(expected, object)
		}
		requireObjects(t, store, expected...)
	}
}

func TestCommitAbortsIfAnInputIsGone(t *testing.T) {
	store := newTestStore(buckettest.NewMemory(), PageLimits{})
	first, second := replaceObjects(t, store), replaceObjects(t, store)
	transaction := beginTransaction(t, store)
	output := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	replacement := replaceObjects(t, store, second)
	_, err := transaction.Commit(t.Context(), Change{Add: []Object{output}, Remove: []Object{first, second}})
	if !errors.Is(err, ErrSuperseded) {
		t.Errorf("Commit returned %v, expected ErrSuperseded", err)
	}
	requireObjects(t, store, first, replacement)
}

func TestCommitRefusesASourceThatIsAlreadyCovered(t *testing.T) {
	store := newTestStore(buckettest.NewMemory(), PageLimits{})
	sources := []Source{{Partition: 7, IDs: model.NewIDSet(model.ID{Sequence: 1}, model.ID{Sequence: 2})}}
	winner, loser := beginTransaction(t, store), beginTransaction(t, store)
	object := uploadObject(t, winner, model.TimeRange{Min: 1, Max: 2})
	_, err := winner.Commit(t.Context(), Change{Add: []Object{object}, Sources: sources})
	require.NoError(t, err)
	duplicate := uploadObject(t, loser, model.TimeRange{Min: 1, Max: 2})
	if _, err := loser.Commit(t.Context(), Change{Add: []Object{duplicate}, Sources: sources}); !errors.Is(err, ErrSuperseded) {
		t.Errorf("Commit returned %v, expected ErrSuperseded", err)
	}
	requireObjects(t, store, object)
}

func TestConcurrentCommitsAllApply(t *testing.T) {
	memory := buckettest.NewMemory()
	const writerCount, commitCount = 4, 10
	expected := make([]Object, writerCount*commitCount)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			store := newTestStore(memory, smallPageLimits)
			for commit := range commitCount {
				transaction := beginTransaction(t, store)
				object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
				if _, err := transaction.Commit(t.Context(), Change{Add: []Object{object}}); err != nil {
					t.Error(err)
				}
				expected[writer*commitCount+commit] = object
			}
		})
	}
	writers.Wait()
	requireObjects(t, newTestStore(memory, smallPageLimits), expected...)
}

// TestRandomChangesMatchAList grows and shrinks a deep manifest, and compares it with a slice after each commit.
func TestRandomChangesMatchAList(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	store := newTestStore(buckettest.NewMemory(), smallPageLimits)
	newTimeRange := func() model.TimeRange {
		start := random.Int64N(1000)
		return model.TimeRange{Min: start, Max: start + random.Int64N(50)}
	}
	var expected []Object
	for step := range 400 {
		maxAdded, maxRemoved := 8, 4
		if step/100%2 == 1 {
			maxAdded, maxRemoved = 2, 9
		}
		transaction := beginTransaction(t, store)
		random.Shuffle(len(expected), func(a, b int) { expected[a], expected[b] = expected[b], expected[a] })
		change := Change{Remove: expected[:min(len(expected), random.IntN(maxRemoved))]}
		for range random.IntN(maxAdded) {
			object := uploadObject(t, transaction, newTimeRange())
			object.IsSealed = random.IntN(4) > 0
			change.Add = append(change.Add, object)
		}
		obsoleteKeys, err := transaction.Commit(t.Context(), change)
		require.NoError(t, err)
		for _, key := range obsoleteKeys {
			require.NoError(t, store.bucket.Delete(t.Context(), key))
		}
		expected = append(expected[len(change.Remove):], change.Add...)
		requireObjects(t, store, expected...)
		if garbage := collectGarbage(t, store, CollectAllEpochs); len(garbage) > 0 {
			t.Fatalf("step %d: Commit did not report the obsolete keys %v", step, garbage)
		}
		requireSelection(t, store, newTimeRange(), expected)
	}
}

func requireSelection(t *testing.T, store *Store, timeRange model.TimeRange, all []Object) {
	t.Helper()
	manifest, err := store.ReadManifest(t.Context(), testTenant)
	require.NoError(t, err)
	expected := slices.DeleteFunc(slices.Clone(all), func(o Object) bool { return !o.Section.TimeRange.Overlaps(timeRange) })
	actual, err := manifest.ListObjects(t.Context(), timeRange)
	require.NoError(t, err)
	if !slices.Equal(getSortedKeys(actual), getSortedKeys(expected)) {
		t.Fatalf("ListObjects(%v) returned %d objects, expected %d", timeRange, len(actual), len(expected))
	}
	expected, actual = slices.DeleteFunc(expected, func(o Object) bool { return o.IsSealed }), nil
	for object, err := range manifest.ScanObjects(t.Context(), Filter{TimeRange: timeRange, SkipSealed: true}) {
		require.NoError(t, err)
		actual = append(actual, object)
	}
	if !slices.Equal(getSortedKeys(actual), getSortedKeys(expected)) {
		t.Fatalf("ScanObjects(%v) returned %d objects, expected %d", timeRange, len(actual), len(expected))
	}
}

func TestCorruptManifestErrorNamesTheObject(t *testing.T) {
	memory := buckettest.NewMemory()
	store := newTestStore(memory, PageLimits{})
	replaceObjects(t, store)
	key := ManifestKey(testTenant)
	original, _, err := memory.Get(t.Context(), key, "")
	require.NoError(t, err)
	for index := range original {
		flipped := slices.Clone(original)
		flipped[index] ^= 1
		for _, corrupt := range [][]byte{flipped, original[:index]} {
			require.NoError(t, memory.Put(t.Context(), key, corrupt))
			if _, err := store.ReadManifest(t.Context(), testTenant); err == nil || !strings.Contains(err.Error(), key) {
				t.Fatalf("corruption at byte %d: error is %v, expected one that names %s", index, err, key)
			}
		}
	}
}

func TestLedgerSurvivesALostReply(t *testing.T) {
	memory := buckettest.NewMemory()
	store := newTestStore(memory, PageLimits{})
	require.NoError(t, store.MarkPublished(t.Context(), 3, model.NewIDSet(model.ID{Sequence: 1})))
	interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
		require.NoError(t, apply())
		require.NoError(t, store.MarkPublished(t.Context(), 3, model.NewIDSet(model.ID{Sequence: 4})))
		return errInjected
	})
	require.NoError(t, store.MarkPublished(t.Context(), 3, model.NewIDSet(model.ID{Sequence: 2})))
	for sequence, expected := range []bool{false, true, true, false, true} {
		actual, err := store.IsPublished(t.Context(), 3, model.ID{Sequence: uint64(sequence)})
		if err != nil || actual != expected {
			t.Errorf("IsPublished(%d) = %v, %v; expected %v", sequence, actual, err, expected)
		}
	}
}

func TestCommitRefusesARootThatWasSetBackSinceBegin(t *testing.T) {
	memory := buckettest.NewMemory()
	transaction := beginTransaction(t, newTestStore(memory, PageLimits{}))
	oldRoot, _, err := memory.Get(t.Context(), ManifestKey(testTenant), "")
	require.NoError(t, err)
	replaceObjects(t, newTestStore(memory, PageLimits{}))
	require.NoError(t, memory.Put(t.Context(), ManifestKey(testTenant), oldRoot))
	object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	if _, err := transaction.Commit(t.Context(), Change{Add: []Object{object}}); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("Commit returned %v, expected ErrDamaged", err)
	}
}

// Another writer commits whenever the transaction uploads a page.
func TestLargeCommitIsNotStarvedBySmallOnes(t *testing.T) {
	memory := buckettest.NewMemory()
	store, otherStore := newTestStore(memory, smallPageLimits), newTestStore(memory, smallPageLimits)
	transaction := beginTransaction(t, store)
	var added, others []Object
	for range 20 {
		added = append(added, uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2}))
	}
	var otherWriter sync.Mutex
	memory.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.Contains(key, store.environment.Incarnation.String()) {
			otherWriter.Lock()
			defer otherWriter.Unlock()
			others = []Object{replaceObjects(t, otherStore, others...)}
		}
		return apply()
	})
	_, err := transaction.Commit(t.Context(), Change{Add: added})
	require.NoError(t, err)
	memory.SetHook(nil)
	requireObjects(t, store, slices.Concat(added, others, []Object{replaceObjects(t, store)})...)
}

func TestRefusedAttemptsOfACommitLeaveNoPageBehind(t *testing.T) {
	memory := buckettest.NewMemory()
	store, rival := newTestStore(memory, smallPageLimits), newTestStore(memory, smallPageLimits)
	transaction := beginTransaction(t, store)
	var objects []Object
	for index := range int64(40) {
		objects = append(objects, uploadObject(t, transaction, model.TimeRange{Min: index, Max: index}))
	}
	require.Value(transaction.Commit(t.Context(), Change{Add: objects}))
	removed, kept := []Object{objects[0], objects[20]}, slices.Concat(objects[1:20], objects[21:])
	interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
		kept = append(kept, replaceObjects(t, rival))
		return apply()
	})
	added := replaceObjects(t, store, removed...)
	requireObjects(t, store, append(kept, added)...)
	require.Equal(t, []string(nil), collectGarbage(t, store, CollectAllEpochs))
}
