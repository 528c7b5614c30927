package node

import (
	"context"
	"testing"

	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func TestStalledReplicaDoesNotBlockACallToAll(t *testing.T) {
	t.Parallel()
	members := ringtest.NewNodes(5)
	for index, member := range members {
		server, _ := transporttest.Start(t, member.ID)
		members[index].RPCAddress = server.GetAddress()
		server.Handle(flushMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
			if index == 0 {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		})
	}
	s := &services{client: transporttest.StartClient(t, transport.ClientConfig{})}
	responses, failures := s.callReplicas(t.Context(), ringtest.NewRing(t, members), flushMethod)
	if len(responses) != len(members)-1 || failures[members[0].ID] == nil {
		t.Errorf("expected only %s to fail, actual %v", members[0].ID, failures)
	}
}
