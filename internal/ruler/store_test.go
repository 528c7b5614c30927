package ruler

import (
	"strings"
	"testing"

	"ringlog/internal/bucket/document"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

var smallGroup = Group{Name: "g", Rules: []Rule{{Alert: "A", Expression: "vector(1)"}}}

func TestRolledBackRulesAreReportedUntilARestoreOrADeletion(t *testing.T) {
	const key = DocumentPrefix + "acme"
	for expectedCount, repair := range []func(*Ruler) error{
		func(r *Ruler) error {
			_, err := r.deleteAllGroups(t.Context(), "acme", false, t.Context().Err)
			return err
		},
		func(r *Ruler) error { return FinishRestore(t.Context(), r.config.Bucket) },
	} {
		r := newTestEvaluator(t).ruler
		require.Equal(t, nil, r.setGroup(t.Context(), "acme", "first", smallGroup))
		old, _, err := r.config.Bucket.Get(t.Context(), key, "")
		require.Equal(t, nil, err)
		require.Equal(t, nil, r.setGroup(t.Context(), "acme", "second", smallGroup))
		require.Equal(t, nil, r.config.Bucket.Put(t.Context(), key, old))
		require.Equal(t, true, document.IsDamage(VerifyDocument(t.Context(), r.config.Bucket, key)))
		require.Equal(t, true, document.IsDamage(r.setGroup(t.Context(), "acme", "third", smallGroup)))
		require.Equal(t, nil, repair(r))
		namespaces, err := r.readRules(t.Context(), "acme")
		require.Equal(t, nil, err)
		require.Equal(t, expectedCount, len(namespaces))
	}
}

func TestTenantDeletionRemovesTheStoredAlerts(t *testing.T) {
	e := newTestEvaluator(t)
	e.evaluateUntilFiring(e.newRunner())
	e.deleteTenant()
	e.setState(tenant.StateActive)
	require.Equal(t, "ok pending", e.evaluate(e.newRunner(), 3, "a"))
}

func TestRulesBeyondTheTenantsLimitAreRefused(t *testing.T) {
	r := newTestEvaluator(t).ruler
	require.Equal(t, nil, r.setGroup(t.Context(), "acme", "first", Group{Name: "g", Rules: make([]Rule, maxRuleCount)}))
	if err := r.setGroup(t.Context(), "acme", "second", smallGroup); err == nil || !strings.Contains(err.Error(), "1001 rules") {
		t.Errorf("expected an error with the rule count, actual %v", err)
	}
}

func TestInactiveTenantSendsAndStoresNoAlert(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	e.setState(tenant.StateSuspended)
	e.evaluate(runner, 1, "a")
	require.Equal(t, "ok firing", e.evaluate(runner, 2, "a"))
	require.Equal(t, getMinuteTime(0), require.Value(runner.readDocumentChange(t.Context(), "")).state.Time)
}
