package tenant

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/knownbug"
)

func TestCopyDuringAnUpgradeKeepsItsRetentionOverrides(t *testing.T) {
	const expected = Duration(365 * 24 * time.Hour)
	store := newTestStore(t, buckettest.NewMemory(), "")
	requireNoError(t, store.Start(t.Context(), AuthToken))
	requireNoError(t, setOverrides(t, store.Registry, "acme", Overrides{Retention: expected}))
	requireNoError(t, store.update(t.Context(), func(t *transaction) error {
		t.root.Value.Suspension = suspendedByUpgrade
		return nil
	}))
	checkEqual(t, expected, store.content.Load().getRetention("acme"))
	_, err := store.SuspendUnrecordedRetentions(t.Context())
	requireNoError(t, err)
	knownbug.Expect(t, "A backup during the first upgrade restores expired lines", func() error {
		if actual := store.content.Load().getRetention("acme"); actual != expected {
			return fmt.Errorf("the retention of the copy is %s, expected %s", actual, expected)
		}
		return nil
	})
}
