package tenant

import (
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

func TestRepairThatRestoresARevokedTokenNeedsConfirmation(t *testing.T) {
	for _, hasNewestCopy := range []bool{false, true} {
		objects := buckettest.NewMemory()
		repairer := NewRegistry(objects)
		createToken(t, repairer)
		id, _ := createToken(t, repairer)
		backup := readObjects(t, objects, "settings/")
		requireNoError(t, repairer.RevokeToken(t.Context(), id))
		restoreObjects(t, objects, "settings/", backup)
		if !hasNewestCopy {
			repairer = NewRegistry(objects)
		}
		requireNoError(t, repairer.RepairSettings(t.Context(), true))

		reader := NewRegistry(objects)
		requireNoError(t, reader.RevokeToken(t.Context(), id))
		if !hasNewestCopy {
			requireError(t, reader.CheckTokensConfirmed(), status.Unavailable, "ringlog admin token confirm")
			requireNoError(t, reader.ConfirmTokens(t.Context()))
		}
		requireNoError(t, reader.CheckTokensConfirmed())
	}
}

func TestOnlyValidTokensNeedConfirmation(t *testing.T) {
	registry := NewRegistry(buckettest.NewMemory())
	checkRequirement := func(expected bool) {
		t.Helper()
		isRequired, err := registry.RequireTokenConfirmation(t.Context())
		requireNoError(t, err)
		checkEqual(t, []bool{expected, expected}, []bool{isRequired, registry.CheckTokensConfirmed() != nil})
	}
	checkRequirement(false)
	id, _ := createToken(t, registry)
	checkRequirement(true)
	requireNoError(t, registry.RevokeToken(t.Context(), id))
	checkRequirement(false)
}
