package node

import (
	"context"
	"testing"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func TestReplacedNodeDoesNotCountAsUnstarted(t *testing.T) {
	t.Parallel()
	members := ringtest.NewNodes(4)
	for index, member := range members {
		server, _ := transporttest.Start(t, member.ID)
		members[index].RPCAddress = server.GetAddress()
		server.Handle(transport.MethodSettingsVote, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	}
	members[3].RPCAddress = clustertest.FindFreeAddress(t)
	s := &services{client: transporttest.StartClient(t, transport.ClientConfig{})}
	const upgradeRingVersion = 5
	for _, test := range []struct {
		state        ring.NodeState
		stateVersion uint64
		expectsError bool
	}{{ring.StateActive, 1, true}, {ring.StateDown, 5, false}, {ring.StateDown, 6, true}, {ring.StateRemoved, 6, false}} {
		members[3].State, members[3].StateVersion = test.state, test.stateVersion
		if err := s.checkNodesStarted(t.Context(), members, upgradeRingVersion); (err != nil) != test.expectsError {
			t.Errorf("with an absent node in state %v since version %d: error %v", test.state, test.stateVersion, err)
		}
	}
}
