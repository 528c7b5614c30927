package node

import (
	"context"
	"errors"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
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

func TestOneReplicaIsAQuorumOnlyIfItIsInSyncAndLatest(t *testing.T) {
	const latestGeneration = 7
	members := ringtest.NewNodes(3)
	failures := map[model.NodeID]error{members[1].ID: errors.New("stopped"), members[2].ID: errors.New("stopped")}
	checkLatestStart := func(_ context.Context, member ring.Node) error {
		if member.Generation != latestGeneration {
			return errors.New("superseded")
		}
		return nil
	}
	for name, test := range map[string]struct {
		inSyncGeneration uint64
		isLost, isQuorum bool
	}{
		"in sync":       {latestGeneration, false, true},
		"not in sync":   {0, false, false},
		"superseded":    {latestGeneration - 1, false, false},
		"declared lost": {latestGeneration, true, false},
	} {
		current := ringtest.NewRing(t, members)
		if test.isLost {
			current = ringtest.Modify(t, current, func(state *ring.State) { _ = state.DeclareNodeLost(members[0].ID) })
		}
		response := noticesResponse{InSyncResponse: broadcast.InSyncResponse{InSyncGenerations: map[model.PartitionID]uint64{}}}
		for _, partition := range current.Partitions {
			response.InSyncGenerations[partition.ID] = test.inSyncGeneration
		}
		encoded, err := transport.Marshal(response)
		if err != nil {
			t.Fatal(err)
		}
		err = broadcast.CheckQuorums(t.Context(), current, map[model.NodeID][]byte{members[0].ID: encoded}, failures, "flushed", checkLatestStart)
		if (err == nil) != test.isQuorum {
			t.Errorf("%s: error %v, expected a quorum: %t", name, err, test.isQuorum)
		}
	}
}
