package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
)

func TestCopyDuringAnUpgradeKeepsItsRetentionOverrides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		requireNoError(t, objects.Put(t.Context(), ringKey, nil))
		original := newTestStore(t, objects, "")
		requireNoError(t, original.Start(t.Context(), AuthToken))
		requireNoError(t, setAcmeRetention(original, 365*24*time.Hour))
		expected := map[string]string{"acme": "1y", "other": "200y"}
		checkRetentions(t, expected, original)

		isSuspended, err := NewRegistry(objects).SuspendUnrecordedRetentions(t.Context())
		requireNoError(t, err)
		checkEqual(t, true, isSuspended)
		restored := startStore(t, objects, "")
		time.Sleep(time.Minute)
		checkRetentions(t, map[string]string{"acme": "1y", "other": "199y"}, restored)
		requireNoError(t, restored.ApplyRetentions(t.Context(), true))
		checkRetentions(t, map[string]string{"acme": "1y", "other": "30d"}, restored)
	})
}
