package catalog

import (
	"errors"
	"slices"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestI7PausedWriterCannotCommitACollectedObject(t *testing.T) {
	for mode, collectionCount := range map[CollectionMode]int{CollectAllEpochs: 1, CollectPreviousEpochs: 2} {
		memory := buckettest.NewMemory()
		writer, collector := newTestStore(memory, PageLimits{}), newTestStore(memory, PageLimits{})
		live := replaceObjects(t, writer)
		transaction := beginTransaction(t, writer)
		object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
		var deletedKeys []string
		// The writer pauses at the last possible moment: its conditional PUT is already sent.
		interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
			for range collectionCount {
				deletedKeys = collectGarbage(t, collector, mode)
			}
			return apply()
		})
		_, err := transaction.Commit(t.Context(), Change{Add: []Object{object}, Remove: []Object{live}})
		if !errors.Is(err, ErrUploadAgain) || !slices.Equal(deletedKeys, []string{object.Key()}) {
			t.Errorf("mode %d: Commit returned %v after the deletion of %v; expected ErrUploadAgain after that of %s",
				mode, err, deletedKeys, object.Key())
		}
		requireObjects(t, writer, live)
	}
}

func TestI7PausedCollectorSparesObjectsCommittedMeanwhile(t *testing.T) {
	memory := buckettest.NewMemory()
	writer, collector := newTestStore(memory, smallPageLimits), newTestStore(memory, smallPageLimits)
	transaction := beginTransaction(t, writer)
	expected := []Object{uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})}
	interceptOnce(memory, bucket.OperationPutIf, func(closeEpoch func() error) error {
		_, err := transaction.Commit(t.Context(), Change{Add: expected})
		require.NoError(t, err)
		interceptOnce(memory, bucket.OperationList, func(list func() error) error {
			for range 20 {
				expected = append(expected, replaceObjects(t, writer))
			}
			return list()
		})
		return closeEpoch()
	})
	if deletedKeys := collectGarbage(t, collector, CollectAllEpochs); len(deletedKeys) > 0 || len(expected) != 21 {
		t.Errorf("deleted %v of %d objects; expected none of 21", deletedKeys, len(expected))
	}
	requireObjects(t, collector, expected...)
}

func TestBackgroundCollectionSparesATransactionInProgress(t *testing.T) {
	store := newTestStore(buckettest.NewMemory(), PageLimits{})
	transaction := beginTransaction(t, store)
	object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	collectGarbage(t, store, CollectPreviousEpochs)
	_, err := transaction.Commit(t.Context(), Change{Add: []Object{object}})
	require.NoError(t, err)
	collectGarbage(t, store, CollectPreviousEpochs)
	requireObjects(t, store, object)
}

func TestExtendedTransactionOutlastsOnlyBackgroundCollections(t *testing.T) {
	for mode, expectedError := range map[CollectionMode]error{CollectPreviousEpochs: nil, CollectAllEpochs: ErrUploadAgain} {
		store := newTestStore(buckettest.NewMemory(), PageLimits{})
		uploadAndPause := func(transaction *Transaction, mode CollectionMode) (deletedKeys []string, err error) {
			object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
			for range 2 {
				deletedKeys = append(deletedKeys, collectGarbage(t, store, mode)...)
			}
			_, err = transaction.Commit(t.Context(), Change{Add: []Object{object}})
			return deletedKeys, err
		}
		refused := beginTransaction(t, store)
		if _, err := uploadAndPause(refused, CollectPreviousEpochs); !errors.Is(err, ErrUploadAgain) {
			t.Fatalf("the first commit returned %v, expected ErrUploadAgain", err)
		}
		transaction := beginTransaction(t, store)
		transaction.ExtendEpoch(refused)
		if deletedKeys, err := uploadAndPause(transaction, mode); !errors.Is(err, expectedError) || (len(deletedKeys) > 0) != (err != nil) {
			t.Errorf("mode %d: the commit returned %v after the deletion of %v, expected %v", mode, err, deletedKeys, expectedError)
		}
	}
}

// The change only removes an object, so no closed epoch refuses it.
func TestI7RepeatedAttemptOfACommitReusesNoCollectedPage(t *testing.T) {
	memory := buckettest.NewMemory()
	writer, collector := newTestStore(memory, smallPageLimits), newTestStore(memory, smallPageLimits)
	transaction := beginTransaction(t, writer)
	var objects []Object
	for index := range int64(20) {
		objects = append(objects, uploadObject(t, transaction, model.TimeRange{Min: index, Max: index}))
	}
	require.Value(transaction.Commit(t.Context(), Change{Add: objects}))
	transaction = beginTransaction(t, writer)
	interceptOnce(memory, bucket.OperationPutIf, func(apply func() error) error {
		require.Equal(t, true, len(collectGarbage(t, collector, CollectAllEpochs)) > 0)
		return apply()
	})
	require.Value(transaction.Commit(t.Context(), Change{Remove: objects[:1]}))
	requireObjects(t, collector, objects[1:]...)
}
