package tenant

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

// The PUT of a change is in flight while a retention is lengthened and the root is restored.
func TestRollbackBesideAChangeInFlightIsDetected(t *testing.T) {
	objects := buckettest.NewMemory()
	running := NewRegistry(objects)
	overrides := Overrides{Retention: Duration(365 * 24 * time.Hour)}
	requireNoError(t, setOverrides(t, running, "first", overrides))
	backup := readObjects(t, objects, "")
	isRestored := false
	objects.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPutIf && key == rootKey && !isRestored {
			isRestored = true
			requireNoError(t, setOverrides(t, running, "acme", overrides))
			restoreObjects(t, objects, rootKey, backup)
		}
		return apply()
	})
	requireError(t, NewRegistry(objects).SetAuthMode(t.Context(), AuthToken, true), status.Unavailable, rootKey)
	requireError(t, NewRegistry(objects).Refresh(t.Context()), status.Unavailable, rootKey)
	requireError(t, running.Refresh(t.Context()), status.Unavailable, rootKey)
	requireError(t, NewRegistry(objects).Verify(t.Context()), status.Unavailable, rootKey)
	requireNoError(t, running.RepairSettings(t.Context(), false))
	requireNoError(t, NewRegistry(objects).Refresh(t.Context()))
}
