package backup

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/storage/compactor"
)

// Two entries that an earlier backup has expire during the next one, and their objects are deleted at once.
func TestRepeatedBackupRestoresNoExpiredEntry(t *testing.T) {
	const expiredCount, retention = 2, time.Hour
	f := newFixture(t)
	f.requireBackup()
	f.publishEntries("acme")
	node := compactor.New(compactor.Config{
		Store: f.store, Logger: slog.New(slog.DiscardHandler),
		ReadRetention:     func(context.Context, string) (time.Duration, error) { return retention, nil },
		ReadConfirmedTime: func(context.Context) (time.Time, error) { return time.Unix(0, expiredCount+1).Add(retention), nil },
	})
	runBeforeRequest(f.source, bucket.OperationGet, ".data", func() {
		requireErrorIs(t, node.CompactAll(t.Context(), 0), nil)
	})
	f.entryCount -= expiredCount
	f.requireBackup()
	if count := f.requireRestorableBackups(); count != 2 {
		t.Errorf("expected 2 backups, actual %d", count)
	}
}
