package broadcast

import (
	"context"
	"testing"

	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

func TestStalledReplicaDoesNotBlockACallToAll(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	members := ringtest.NewNodes(5)
	for index, member := range members {
		server, _ := transporttest.Start(t, member.ID)
		members[index].RPCAddress = server.GetAddress()
		server.Handle(transport.MethodFlush, func(ctx context.Context, _ []byte) ([]byte, error) {
			if index == 0 {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		})
	}
	client := transporttest.StartClient(t, transport.ClientConfig{})
	responses, failures := CallReplicas(t.Context(), client, ringtest.NewRing(t, members), transport.MethodFlush)
	if len(responses) != len(members)-1 || failures[members[0].ID] == nil {
		t.Errorf("expected only %s to fail, actual %v", members[0].ID, failures)
	}
}
