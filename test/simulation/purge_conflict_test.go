package simulation

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/purge"
)

// The test closes the epoch after each of the first catalog.MaxAttempts uploads, as the passes of other erasures do.
func TestPurgeSucceedsAfterRepeatedConflicts(t *testing.T) {
	s := newRoundTrap(t)
	e, deletions := s.addDeletedEntry()
	s.startRound(s.b, e, s.addEntry("a"))()
	fenceCount := 0
	s.interceptBucket = func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		err := apply()
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") && fenceCount < catalog.MaxAttempts {
			fenceCount++
			s.checkError(s.nodes[s.a].catalog.FenceCommits(ctx, []string{"a"}))
		}
		return err
	}
	var purgeError error
	s.startOnNode(s.a, func(storage *compactor.Compactor) error {
		_, purgeError = storage.PurgeTenant(context.Background(), purge.Job{Tenant: "a", Deletions: deletions, DeletionDelay: time.Hour})
		return nil
	})()
	if purgeError != nil && !errors.Is(purgeError, catalog.ErrUploadAgain) {
		t.Fatalf("PurgeTenant returned %v, expected nil or %v", purgeError, catalog.ErrUploadAgain)
	}
	knownbug.Expect(t, "Concurrent removals can fail an attempt of a deletion", func() error { return purgeError })

	s.startPurge(s.a, e, deletions)()
	s.requireEntryCounts(1, 0)
	s.requireUnpurgedCount(deletions, 0)
}
