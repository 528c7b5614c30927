package distributor

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
	"ringlog/internal/write/admission"
)

func TestRuleDebtIsExcessiveOnlyDuringSustainedExcess(t *testing.T) {
	var debt ruleDebt
	now := time.Now()
	for range 100 {
		now = now.Add(time.Second)
		debt.addTime(now, 90*time.Millisecond)
		require.Equal(t, false, debt.isExcessive(now))
	}
	for range 100 {
		debt.addTime(now, 4*time.Second)
	}
	require.Equal(t, true, debt.isExcessive(now.Add(10*time.Second)))
	require.Equal(t, false, debt.isExcessive(now.Add(15*time.Second)))
}

func TestPushesWithACostlyRuleMoveToTheirOwnWindow(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.IngestionRules = `[{"action":"redact","query":"{}","pattern":"a.*b|a"}]`
	node, body := c.getMembers()[0], encodeBody([]string{strings.Repeat("a", 1<<19)}, "web")
	state := node.getTenant(testTenant)
	waittest.WaitUntil(t, time.Minute, "the debt is excessive", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := node.Push(ctx, newRequest(body))
		state.mutex.Lock()
		defer state.mutex.Unlock()
		return state.ruleDebt.isExcessive(time.Now().Add(time.Second)) && strings.Contains(err.Error(), "timed out in the tenant's ingestion_rules")
	})
	state.mutex.Lock()
	state.ruleDebt.addTime(time.Now(), maxRuleDebt)
	state.mutex.Unlock()
	node.costlyRuleWindow.Acquire(t.Context(), admission.WindowRequest{Tenant: testTenant, Bytes: 1 << 30}, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := node.Push(ctx, newRequest(encodeBody([]string{"c"}, "web")))
	require.ErrorIs(t, err, errCostlyRules)
	require.Equal(t, false, node.burstWindow.IsOverloaded())
	require.Equal(t, 0, len(c.getStored()))
}
