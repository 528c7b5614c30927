package ring_test

import (
	"strings"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestRemovalDoesNotHideANodeForWhichARecoveryWaits(t *testing.T) {
	state := ringtest.NewRing(t, ringtest.NewNodes(5)).Clone()
	state.Recovering = true
	state.SetNodeState(0, ring.StateDown)
	if err := state.RemoveNode("node-0"); err == nil || !strings.Contains(err.Error(), "declare-lost") {
		t.Errorf("the removal of the absent node returned %v, expected advice to declare it lost", err)
	}
	require.NoError(t, state.RemoveNode("node-1"))
	if err := state.CheckReadable(); err == nil || !strings.Contains(err.Error(), "[node-0 node-1]") {
		t.Errorf("CheckReadable returned %v, expected the absent and the leaving node", err)
	}
}
