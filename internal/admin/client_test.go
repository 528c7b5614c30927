package admin

import (
	"strings"
	"testing"

	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
)

func TestRemovalOfACrashedNodeInARecoveryNamesTheNextStep(t *testing.T) {
	node := membership.NodeStatus{Node: ring.Node{ID: "node-3", Roles: ring.RoleIngester, State: ring.StateLeaving}}
	for _, isReachable := range []bool{false, true} {
		node.Reachable = isReachable
		if actual := describeRemoval(node, true); strings.Contains(actual, "declare-lost --node node-3") == isReachable {
			t.Errorf("Reachable is %v, and the description is %q", isReachable, actual)
		}
	}
}
