package forward

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/admission"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait"
)

type testNode struct {
	*Service
	server    *transport.Server
	isUnready atomic.Bool
}

// startNodes returns the owner, its successor, and a node that owns nothing. Each answers with its ID, in two chunks.
func startNodes(t *testing.T) (owner, successor, receiver *testNode) {
	var owners []model.Peer
	nodes := make([]*testNode, 3)
	for index := range nodes {
		server, client := transporttest.Start(t, model.NodeID(fmt.Sprint("node-", index)))
		node := &testNode{server: server}
		node.Service = New(Config{
			Gate: newGate(64), Self: server.GetPeer(), Client: client, Peers: peer.NewNodes(client.IsHealthy),
			ListOwners: func(string, int) []model.Peer { return owners[:2] },
			CheckReadiness: func() error {
				if node.isUnready.Load() {
					return errors.New("injected")
				}
				return nil
			},
		})
		node.RegisterMethods(server)
		node.SetExecutor(func(ctx context.Context, execution Execution) (Chunk, error) {
			return writeChunks(ctx, execution, "node-", fmt.Sprint(index))
		})
		nodes[index], owners = node, append(owners, server.GetPeer())
	}
	return nodes[0], nodes[1], nodes[2]
}

func TestFirstReadyOwnerAnswers(t *testing.T) {
	owner, successor, receiver := startNodes(t)
	requireAnswers := func(expected ...string) {
		t.Helper()
		for index, node := range []*testNode{owner, successor, receiver} {
			require.Equal(t, expected[index], require.Value(readResponse(t.Context(), node.Service, "", nil)))
		}
	}
	requireAnswers("node-0", "node-0", "node-0")
	owner.isUnready.Store(true)
	requireAnswers("node-0", "node-1", "node-1")
	successor.isUnready.Store(true)
	requireAnswers("node-0", "node-1", "node-2")
}

func TestErrorOfTheOwnerIsNotRetried(t *testing.T) {
	owner, _, receiver := startNodes(t)
	for _, code := range []status.Code{status.RateLimited, status.InvalidArgument, status.Timeout} {
		owner.SetExecutor(func(context.Context, Execution) (Chunk, error) { return Chunk{}, status.Errorf(code, "text \xff") })
		_, err := readResponse(t.Context(), receiver.Service, "", nil)
		require.ErrorCode(t, err, code)
		require.Equal(t, "text \xff", err.Error())
	}
}

func TestUnavailableOwnerIsAvoidedOnlyIfAnotherNodeAnswers(t *testing.T) {
	owner, successor, receiver := startNodes(t)
	var failureCount atomic.Int64
	fail := func(context.Context, Execution) (Chunk, error) {
		failureCount.Add(1)
		return Chunk{}, status.Errorf(status.Unavailable, "no read quorum")
	}
	answer := *successor.owner.execute.Load()
	owner.SetExecutor(fail)
	successor.SetExecutor(fail)
	_, err := readResponse(t.Context(), receiver.Service, "", nil)
	require.ErrorContains(t, err, "no read quorum")
	require.Equal(t, 2, failureCount.Load())

	successor.SetExecutor(answer)
	for range 3 {
		require.Equal(t, "node-1", require.Value(readResponse(t.Context(), receiver.Service, "", nil)))
	}
	require.Equal(t, 3, failureCount.Load())
}

func TestSlowOutageIsNotAwaitedTwice(t *testing.T) {
	owner, successor, receiver := startNodes(t)
	owner.SetExecutor(func(ctx context.Context, _ Execution) (Chunk, error) {
		wait.Sleep(ctx, maxQuickFailure)
		return Chunk{}, status.Errorf(status.Unavailable, "the bucket is silent")
	})
	successor.SetExecutor(func(ctx context.Context, _ Execution) (Chunk, error) {
		<-ctx.Done()
		return Chunk{}, ctx.Err()
	})
	_, err := readResponse(t.Context(), receiver.Service, "", nil)
	require.ErrorCode(t, err, status.Unavailable)
	require.ErrorContains(t, err, "the bucket is silent")
}

func TestDeathOfTheOwnerFailsOnlyAResponseThatHasBegun(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		t.Run(fmt.Sprint(hasBegun), func(t *testing.T) {
			owner, _, receiver := startNodes(t)
			owner.SetExecutor(func(ctx context.Context, execution Execution) (Chunk, error) {
				if hasBegun {
					_ = execution.Write(ctx, Chunk{Body: []byte("begun")})
				}
				owner.server.SetSuspended(true)
				<-ctx.Done()
				return Chunk{}, ctx.Err()
			})
			body, err := readResponse(t.Context(), receiver.Service, "", nil)
			require.Equal(t, hasBegun, err != nil)
			require.Equal(t, map[bool]string{false: "node-1", true: "begun"}[hasBegun], body)
		})
	}
}

func TestLateNarrowQueryIsHedgedAndTheLoserIsCanceled(t *testing.T) {
	owner, _, receiver := startNodes(t)
	canceled := make(chan struct{})
	owner.SetExecutor(func(ctx context.Context, _ Execution) (Chunk, error) {
		<-ctx.Done()
		close(canceled)
		return Chunk{}, ctx.Err()
	})
	last, err := receiver.Run(t.Context(), Query{Tenant: "acme", Class: admission.ClassNarrow}, "", func(context.Context, Chunk) error { return nil })
	require.NoError(t, err)
	require.Equal(t, true, string(last.Body) != "0")
	<-canceled
}

func TestRefusedHedgeDoesNotEndAStartedQuery(t *testing.T) {
	owner, successor, receiver := startNodes(t)
	hedgesRefused := make(chan struct{})
	refusal := status.Errorf(status.RateLimited, "injected")
	successor.SetExecutor(func(context.Context, Execution) (Chunk, error) { return Chunk{}, refusal })
	receiver.SetExecutor(func(context.Context, Execution) (Chunk, error) {
		defer close(hedgesRefused)
		return Chunk{}, refusal
	})
	owner.SetExecutor(func(context.Context, Execution) (Chunk, error) {
		<-hedgesRefused
		return Chunk{Body: []byte("late")}, nil
	})
	last, err := receiver.Run(t.Context(), Query{Tenant: "acme", Class: admission.ClassNarrow}, "", nil)
	require.NoError(t, err)
	require.Equal(t, "late", string(last.Body))
}

func TestOwnerThatBecomesSlowKeepsItsLongQuery(t *testing.T) {
	owner, successor, receiver := startNodes(t)
	var hedgeCount atomic.Int64
	successor.SetExecutor(func(context.Context, Execution) (Chunk, error) {
		hedgeCount.Add(1)
		return Chunk{}, nil
	})
	owner.SetExecutor(func(ctx context.Context, _ Execution) (Chunk, error) {
		wait.Sleep(ctx, maxHedgeAge)
		receiver.config.Peers.Eject(owner.config.Self, 3)
		wait.Sleep(ctx, 6*failurePollInterval)
		return Chunk{Body: []byte("owner")}, nil
	})
	require.Equal(t, "owner", require.Value(readResponse(t.Context(), receiver.Service, "", nil)))
	require.Equal(t, 0, hedgeCount.Load())
}

func TestClientThatLeavesEndsTheQueryOnTheOwner(t *testing.T) {
	owner, _, receiver := startNodes(t)
	writeErrors := make(chan error, 1)
	owner.SetExecutor(func(ctx context.Context, execution Execution) (_ Chunk, err error) {
		for err == nil {
			err = execution.Write(ctx, Chunk{Body: []byte("a")})
		}
		writeErrors <- err
		return Chunk{}, err
	})
	ctx, cancel := context.WithCancel(t.Context())
	_, err := readResponse(ctx, receiver.Service, "", func(context.Context) { cancel() })
	require.Equal(t, true, err != nil && <-writeErrors != nil)
}

func TestMessagesMatchTheirGoldenFiles(t *testing.T) {
	goldentest.RequireMessage[runRequest](t, "run-request.cbor")
	goldentest.RequireMessage[runReply](t, "run-reply.cbor")
	goldentest.RequireMessage[chunkRequest](t, "chunk-request.cbor")
}
