package quorum

import (
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// outageEnvironment is a partition whose first replica answers, and whose other two are in state.
type outageEnvironment struct {
	systemEnvironment
	survivor model.NodeID
	vote     replica.Vote
	state    replicaState
	// connectTime, if positive, is how long the replicas take to answer after Reconnect.
	connectTime time.Duration
}

func (e *outageEnvironment) IsHealthy(peer model.Peer) bool { return peer.ID == e.survivor }

func (e *outageEnvironment) Reconnect(model.Peer) {
	if e.connectTime > 0 {
		e.state = stateRunning
	}
}

func (e *outageEnvironment) Send(peer model.Peer, _ transport.Method, timeout time.Duration, done func([]byte, error), _ ...[]byte) {
	sendReply := func() { done(transport.Marshal(listResponse{Listing: replica.Listing{Vote: e.vote}})) }
	switch {
	case peer.ID == e.survivor:
		sendReply()
	case e.state == stateAbsent:
		done(nil, transport.ErrPeerAbsent)
	case e.state == stateRunning && e.connectTime < timeout:
		time.AfterFunc(e.connectTime, sendReply)
	default:
		time.AfterFunc(timeout, func() { done(nil, context.DeadlineExceeded) })
	}
}

func (e *outageEnvironment) readPartition(ctx context.Context, t *testing.T) (failed []model.NodeID, _ []listResponse, _ error) {
	r := ringtest.NewRing(t, ringtest.NewNodes(3))
	p := r.GetReadSet("acme")[0]
	e.survivor, e.vote = p.Replicas[0], replica.Vote{IsReady: true, Generation: p.Generations[0]}
	responses, err := NewClientWithEnvironment(e, nil, model.Incarnation{}).readPartition(ctx, r, &p, listRequest{}, "")
	return p.Replicas[1:], responses, err
}

func requireNames(t *testing.T, text string, nodes []model.NodeID) {
	t.Helper()
	for _, node := range nodes {
		if !strings.Contains(text, string(node)) {
			t.Errorf("%q does not name %s", text, node)
		}
	}
}

func TestI8ReadWithoutTwoReplicasFailsWithinASecond(t *testing.T) {
	for _, state := range []replicaState{stateAbsent, stateSilent} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			failed, _, err := (&outageEnvironment{state: state}).readPartition(t.Context(), t)
			if !IsNoReadQuorum(err) || status.GetCode(err) != status.Unavailable || time.Since(start) >= time.Second {
				t.Fatalf("state %d: the read ended with the error %v after %s", state, err, time.Since(start))
			}
			requireNames(t, err.Error(), failed)
		})
	}
}

func TestReadWaitsForReplicasThatHaveJustRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithPartialListings(t.Context())
		_, responses, err := (&outageEnvironment{state: stateAbsent, connectTime: 3 * time.Second}).readPartition(ctx, t)
		if gaps := GetGaps(ctx).Describe(); err != nil || len(responses) != model.QuorumSize || gaps != "" {
			t.Errorf("the read has %d responses, the gaps %q and the error %v; expected a quorum", len(responses), gaps, err)
		}
		time.Sleep(quorumTimeout)
	})
}

func TestI8PartialReadReportsItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, environment := WithPartialListings(t.Context()), &outageEnvironment{state: stateAbsent}
		failed, responses, err := environment.readPartition(ctx, t)
		if err != nil || len(responses) != 1 || responses[0].Listing.PublishedThrough != math.MaxInt64 {
			t.Fatalf("the responses are %+v with the error %v; expected that of the survivor, which requires the manifest", responses, err)
		}
		description := GetGaps(ctx).Describe()
		if requireNames(t, description, failed); strings.Contains(description, string(environment.survivor)) {
			t.Errorf("%q names the survivor", description)
		}
	})
}
