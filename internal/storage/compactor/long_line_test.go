package compactor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

func TestPublicationOfAVeryLongLineIsReserved(t *testing.T) {
	slowtest.SkipIfShort(t)
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	f := newFixture(t)
	line := make([]byte, 30<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	run := model.Run{
		Key:     model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "a"}}),
		Entries: []model.Entry{{Timestamp: time.Now().UnixNano(), Line: line}},
	}
	object := f.flushRecords(1, record{"acme", block.AppendRecord(nil, []model.Run{run})})
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	publisher := New(Config{Store: f.flusher.store, Memory: manager})

	var liveBytes, reservedBytes int64
	initialBytes := memorytest.MeasureLiveBytes(t)
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			liveBytes = memorytest.MeasureLiveBytes(t) - initialBytes
			reservedBytes, _ = manager.GetUsage(memory.Publish)
		}
		return apply()
	})
	requireNoError(t, publisher.Publish(t.Context(), []model.Level0Object{object}))
	knownbug.Expect(t, "Very long lines can exceed the memory limit", "the merge holds", func() error {
		if liveBytes > reservedBytes {
			return fmt.Errorf("the merge holds %d bytes at its upload, with a reservation of %d", liveBytes, reservedBytes)
		}
		return nil
	})
}
