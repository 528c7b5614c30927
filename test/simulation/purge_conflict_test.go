package simulation

import (
	"context"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
)

// The test closes the epoch after each of the first 2 * catalog.MaxAttempts uploads, as the passes of other erasures do.
func TestPurgeSucceedsAfterRepeatedConflicts(t *testing.T) {
	s := newScriptedTrap(t)
	e, deletions := s.addDeletedEntry()
	s.startSlice(s.b, e, s.addEntry("a"))()
	fenceCount := 0
	s.interceptBucket = func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		err := apply()
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") && fenceCount < 2*catalog.MaxAttempts {
			fenceCount++
			s.checkError(s.nodes[s.a].catalog.FenceCommits(ctx, []string{"a"}))
		}
		return err
	}
	s.startPurge(s.a, e, deletions)()
	s.requireEntryCounts(1, 0)
	s.requireUnpurgedCount(deletions, 0)
}
