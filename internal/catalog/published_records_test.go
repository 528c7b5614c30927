package catalog

import (
	"slices"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
)

func TestPublishedRecordsFormat(t *testing.T) {
	expected := publishedRecords{Newer: model.IDSet{{Writer: goldenWriter, From: 4, To: 6}}, Older: model.IDSet{{Writer: goldenWriter, From: 1, To: 3}}}
	goldentest.RequireCodec(t, "v1.published-records", expected,
		func(value publishedRecords) ([]byte, error) { return publishedRecordsCodec.Encode(value, 6) },
		func(data []byte) (publishedRecords, error) {
			value, _, err := publishedRecordsCodec.Decode(data)
			return value, err
		})
}

func TestPublishedRecordsAreBoundedAndReplacedIfCorrupt(t *testing.T) {
	store := NewStore(Config{Bucket: buckettest.NewMemory()})
	if err := store.bucket.Put(t.Context(), store.getPublishedRecordsDocument(1).Key, []byte("corrupt")); err != nil {
		t.Fatal(err)
	}
	additions := make([]model.IDSet, 3)
	for index := range additions {
		for sequence := range uint64(maxPublishedRecordRanges + 1) {
			additions[index].Add(model.ID{Writer: model.Incarnation{byte(index)}, Sequence: 2 * sequence})
		}
		if err := store.MarkRecordsPublished(t.Context(), 1, additions[index]); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := store.SelectPublishedRecords(t.Context(), 1, slices.Concat(additions...))
	if expected := slices.Concat(additions[1:]...); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("%d records are published, with the error %v; expected the last %d", actual.Len(), err, expected.Len())
	}
}
