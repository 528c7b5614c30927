package keyring

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
)

// testKeyring has a ring of the replicas node-0 to node-2, and of the querier node-3.
type testKeyring struct {
	*Keyring
	t       *testing.T
	memory  *buckettest.Memory
	members []nodekey.Identity
}

const querierIndex = 3

func generateFingerprint() nodekey.Fingerprint { return nodekey.Fingerprint(rand.Text()) }

// generateIdentity returns the identity of a start on an empty disk.
func generateIdentity(id model.NodeID) nodekey.Identity {
	return nodekey.Identity{NodeID: id, ProcessKey: generateFingerprint(), DiskKey: generateFingerprint()}
}

// replaceProcessKey returns the identity of another process that has the disk of identity.
func replaceProcessKey(identity nodekey.Identity) nodekey.Identity {
	identity.ProcessKey = generateFingerprint()
	return identity
}

func newTestKeyring(t *testing.T) *testKeyring {
	store, nodes := buckettest.NewMemory(), ringtest.NewNodes(4)
	k := &testKeyring{Keyring: New(store), t: t, memory: store}
	nodes[querierIndex].Roles = ring.RoleQuerier
	for index, node := range nodes {
		member := k.registerIdentity(generateIdentity(node.ID))
		nodes[index].ProcessKey, nodes[index].DiskKey = member.ProcessKey, member.DiskKey
		k.members = append(k.members, member)
	}
	k.SetRing(ringtest.NewRing(t, nodes))
	return k
}

func (k *testKeyring) registerIdentity(identity nodekey.Identity) nodekey.Identity {
	node := ring.Node{ID: identity.NodeID, Roles: ring.AllRoles, ProcessKey: identity.ProcessKey, DiskKey: identity.DiskKey}
	if _, err := ring.Register(k.t.Context(), k.memory, ring.Start{Node: node, Token: rand.Text()}); err != nil {
		k.t.Fatal(err)
	}
	return identity
}

func (k *testKeyring) modifyEntry(index int, modify func(*ring.Node)) {
	k.SetRing(ringtest.Modify(k.t, k.current, func(state *ring.State) { modify(&state.Nodes[index]) }))
}

func (k *testKeyring) failBucketRequests() {
	k.memory.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("injected outage")
	})
}

// requireDecision returns the context of a connection from peer.
func (k *testKeyring) requireDecision(peer nodekey.Identity, isAccepted bool) context.Context {
	k.t.Helper()
	ctx, disconnect := context.WithCancelCause(k.t.Context())
	if err := k.AuthorizePeer(ctx, peer, disconnect); (err == nil) != isAccepted {
		k.t.Errorf("node %s: expected isAccepted %t, actual error %v", peer.NodeID, isAccepted, err)
	}
	return ctx
}

func TestOnlyAKeyThatWasWrittenToThisBucketIsAccepted(t *testing.T) {
	slowtest.SkipIfShort(t)
	original, copied := newTestKeyring(t), newTestKeyring(t)
	for _, id := range []model.NodeID{"node-0", "new"} {
		peer := copied.registerIdentity(generateIdentity(id))
		original.requireDecision(peer, false)
		original.requireDecision(original.registerIdentity(peer), true)
	}
	renamed := original.members[1]
	renamed.NodeID = "node-2"
	original.requireDecision(renamed, false)
}

func TestPeerWithoutTheBucketAcceptsARestartButNoEmptiedDisk(t *testing.T) {
	k := newTestKeyring(t)
	emptied := k.registerIdentity(generateIdentity("node-2"))
	k.modifyEntry(1, func(entry *ring.Node) { entry.State = ring.StateDown })
	k.failBucketRequests()
	k.requireDecision(replaceProcessKey(k.members[0]), true)
	k.requireDecision(replaceProcessKey(k.members[1]), true)
	k.requireDecision(emptied, false)
	k.memory.SetHook(nil)
	k.requireDecision(emptied, true)
	k.failBucketRequests()
	k.requireDecision(emptied, true)
}

func TestRingRevokesTheDiskKeyButNotTheRunningProcess(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, modify := range map[string]func(*ring.Node){
		"removed":           func(entry *ring.Node) { entry.State = ring.StateRemoved },
		"declared lost":     func(entry *ring.Node) { entry.State = ring.StateLost },
		"down and replaced": func(entry *ring.Node) { entry.State = ring.StateDown },
		"not listed":        func(entry *ring.Node) { entry.ID = "node-9" },
		"new disk key":      func(entry *ring.Node) { entry.DiskKey = generateFingerprint() },
	} {
		t.Run(name, func(t *testing.T) {
			k := newTestKeyring(t)
			running := k.members[querierIndex]
			diskCopy := replaceProcessKey(running)
			runningConnection, copyConnection := k.requireDecision(running, true), k.requireDecision(diskCopy, true)
			k.modifyEntry(querierIndex, modify)
			if runningConnection.Err() != nil || copyConnection.Err() == nil {
				t.Errorf("expected only the copy's connection to close, actual errors %v and %v", runningConnection.Err(), copyConnection.Err())
			}
			k.requireDecision(running, true)
			k.requireDecision(diskCopy, false)
			k.requireDecision(k.registerIdentity(diskCopy), true)
		})
	}
}

func TestFloodOfUnknownKeysCausesFewRequestsAndDelaysNoNewNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, floodDuration = 2000, 4 * time.Second
		k := newTestKeyring(t)
		var requestCount atomic.Int64
		countRequest := func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			requestCount.Add(1)
			return apply()
		}
		k.memory.SetHook(countRequest)
		var handshakes sync.WaitGroup
		for index := range keyCount {
			// Every second key claims the ID of a member.
			handshakes.Go(func() { k.requireDecision(generateIdentity(model.NodeID(fmt.Sprint("node-", index%2*index))), false) })
			if time.Sleep(floodDuration / keyCount); index != keyCount/2 {
				continue
			}
			k.memory.SetHook(nil)
			joining, startTime := k.registerIdentity(generateIdentity("node-0")), time.Now()
			k.memory.SetHook(countRequest)
			handshakes.Go(func() {
				if k.requireDecision(joining, true); time.Since(startTime) > listingInterval {
					t.Errorf("expected the new key to be accepted within %s, actual %s", listingInterval, time.Since(startTime))
				}
			})
		}
		handshakes.Wait()
		if limit := int64(floodDuration/listingInterval) + 2*int64(len(k.members)); requestCount.Load() > limit {
			t.Errorf("expected at most %d requests for %d keys, actual %d", limit, keyCount, requestCount.Load())
		}
	})
}

func TestNewKeyIsAcceptedAfterASlowListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newTestKeyring(t)
		peer := k.registerIdentity(generateIdentity("new"))
		k.memory.SetHook(func(ctx context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationList {
				time.Sleep(10 * time.Second)
			}
			return errors.Join(ctx.Err(), apply())
		})
		k.requireDecision(peer, true)
	})
}
