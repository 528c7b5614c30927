package node

import (
	"testing"

	"ringlog/internal/ring/membership"
	"ringlog/internal/status"
	"ringlog/internal/transport/transporttest"
)

func TestMaintenanceWithoutARingFindsNoNode(t *testing.T) {
	server, client := transporttest.Start(t, "a")
	s := &services{server: server, client: client, rings: membership.New(membership.Config{Client: client})}
	if _, err := s.ListTenantsOfOwner(t.Context(), "a", "a"); status.GetCode(err) != status.Unavailable {
		t.Errorf("ListTenantsOfOwner: expected the code Unavailable, actual %v", err)
	}
	if s.IsReachable("a") || s.isJobOwner("job") {
		t.Error("expected no reachable node and no owner")
	}
	s.DropNotices(t.Context())
}
