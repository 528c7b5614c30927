package node

import (
	"context"
	"errors"
	"strings"
	"testing"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

// The first node fails each flush.
func TestClusterFlushSucceedsOnlyIfNoAbsentNodeMayHoldTheLastCopy(t *testing.T) {
	members := ringtest.NewNodes(3)
	for index, member := range members {
		server, _ := transporttest.Start(t, member.ID)
		members[index].RPCAddress = server.GetAddress()
		server.Handle(transport.MethodFlush, func(context.Context, []byte) ([]byte, error) {
			if index == 0 {
				return nil, errors.New("injected flush failure")
			}
			return nil, nil
		})
	}
	s := &services{client: transporttest.StartClient(t, transport.ClientConfig{})}
	for name, test := range map[string]struct {
		edit          func(*ring.State)
		expectedError string
	}{
		"one replica fails":       {func(*ring.State) {}, ""},
		"that replica is lost":    {func(state *ring.State) { _ = state.DeclareNodeLost(members[0].ID) }, ""},
		"another replica is lost": {func(state *ring.State) { _ = state.DeclareNodeLost(members[1].ID) }, "declared lost"},
		"the ring was rebuilt":    {func(state *ring.State) { state.Recovering = true }, "was rebuilt"},
	} {
		_, err := s.flushReplicas(t.Context(), ringtest.Modify(t, ringtest.NewRing(t, members), test.edit))
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: expected error %q, actual %v", name, test.expectedError, err)
		}
	}
}
