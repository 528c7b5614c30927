package flush

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

func TestRecordThatCausesAPanicIsQuarantined(t *testing.T) {
	var payloads [][]byte
	var records []*replica.Record
	for index := range uint64(2) {
		key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})
		payloads = append(payloads, block.AppendRecord(nil, []model.Run{{Key: key, Entries: []model.Entry{{Timestamp: int64(index)}}}}))
		records = append(records, &replica.Record{Header: replica.Header{ID: model.ID{Sequence: index + 1}, EntryCount: 1}})
	}
	flusher := New(Config{
		Store: catalog.NewStore(catalog.Config{Bucket: buckettest.NewMemory()}), Budget: merge.NewBudget(64 << 20), Logger: slog.New(slog.DiscardHandler),
		QuarantineCounter: prometheus.NewCounter(prometheus.CounterOpts{Name: "quarantined"}),
	})
	flusher.openRecord = func(payload []byte) block.Source {
		if bytes.Equal(payload, payloads[0]) {
			panic("injected")
		}
		return block.NewRecordSource(payload)
	}
	flushRecords := func(count int) (model.Level0Object, error) {
		return flusher.Flush(t.Context(), 1, model.ID{Sequence: uint64(count)}, []TenantRecords{{
			Tenant: "tenant", Records: records[:count], Read: func() ([][]byte, error) { return payloads[:count], nil },
		}})
	}
	_, err := flushRecords(2)
	if undecodable, ok := errors.AsType[*replica.UndecodableRecordsError](err); !ok || !slices.Equal(undecodable.IDs, model.NewIDSet(records[0].ID)) {
		t.Fatalf("the flush returned %v, expected an error that names the first record", err)
	}
	if object, err := flushRecords(1); err != nil || len(object.Sections) != 1 {
		t.Errorf("the flush of that record returned %+v and %v, expected an object that preserves it", object, err)
	}
}
