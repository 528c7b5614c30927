package backup

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/knownbug"
	"ringlog/internal/require"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
)

// The copy has the rules from before a change of the owner, and the settings from after it. An erasure
// under cluster version 1 has recorded no version of the rules.
func TestSalvageRemovesRulesFromBeforeADeletionAtAnyClusterVersion(t *testing.T) {
	salvageRules := func(isFinalized bool) error {
		copied, ctx := buckettest.NewMemory(), t.Context()
		writeRules(t, copied, "acme")
		registry := tenant.NewRegistry(copied)
		requireErrorIs(t, registry.DeleteTenant(ctx, "acme", time.Now(), true), nil)
		erasure := require.Value(registry.StartErasure(ctx, time.Now()))
		if isFinalized {
			const emptiedVersion = 2
			requireErrorIs(t, registry.RecordRulesVersion(ctx, "acme", registry.GetLifecycle("acme").GetTenantDeletionID(), emptiedVersion), nil)
		}
		requireErrorIs(t, errors.Join(registry.FinishErasure(ctx, erasure), registry.ResumeTenant(ctx, "acme", time.Now())), nil)
		requireErrorIs(t, salvageSettings(ctx, copied, newReporter(t)), nil)
		rules, _, err := openRules(copied, "acme").ReadVerified(ctx, document.Snapshot[ruler.Namespaces]{})
		requireErrorIs(t, err, nil)
		if len(rules.Value) > 0 {
			return fmt.Errorf("the next owner has %d namespaces of the previous one", len(rules.Value))
		}
		return nil
	}
	requireErrorIs(t, salvageRules(true), nil)
	knownbug.Expect(t, "A salvaged copy may have the previous owner's rules", "namespaces of the previous one",
		func() error { return salvageRules(false) })
}
