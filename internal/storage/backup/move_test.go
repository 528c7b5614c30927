package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/ruler"
	"ringlog/internal/tenant"
)

// testMove is a cluster of three ingesters and a querier that have all stopped, with an unpublished object.
type testMove struct {
	servedCluster
	target      *servedBucket
	ring        *ring.Ring
	nodes       []ring.Node
	unpublished model.Level0Object
}

func newTestMove(t *testing.T) *testMove {
	t.Parallel()
	m := &testMove{servedCluster: startCluster(t), target: startBucket(t), nodes: ringtest.NewNodes(4)}
	m.nodes[3].Roles = ring.RoleQuerier
	m.ring, m.unpublished = ringtest.NewRing(t, m.nodes), m.lines.flushEntry("acme")
	m.writeRing()
	for index := range m.nodes {
		m.stopNode(index, "first")
	}
	return m
}

// writeRing registers the nodes in an empty bucket, since a registration refuses one that has objects but no ring.
func (m *testMove) writeRing() {
	ctx, empty := m.t.Context(), m.openPath("logs/empty")
	for _, node := range m.nodes {
		_, err := ring.Register(ctx, empty, ring.Start{Node: node, Token: "first"})
		requireErrorIs(m.t, err, nil)
	}
	_, err := ring.Write(ctx, empty, ring.Stored{}, m.ring)
	_, leaseErr := ring.WriteLease(ctx, empty, ring.Lease{}, m.nodes[0], m.ring.Version)
	requireErrorIs(m.t, errors.Join(err, leaseErr), nil)
	for key, content := range readObjects(m.t, empty) {
		requireErrorIs(m.t, m.Put(ctx, key, []byte(content)), nil)
	}
}

func (m *testMove) startNode(index int) {
	_, err := ring.Register(m.t.Context(), m, ring.Start{Node: m.nodes[index], Token: "second"})
	requireErrorIs(m.t, err, nil)
}

func (m *testMove) stopNode(index int, startToken string) {
	markers := map[model.PartitionID]*replica.StopMarker{}
	for _, partition := range m.ring.GetNodePartitions(m.nodes[index].ID) {
		if markers[partition.ID] = (&replica.StopMarker{}); partition.ID == m.unpublished.Partition {
			markers[partition.ID].Notices = model.NewIDSet(m.unpublished.ID)
		}
	}
	requireErrorIs(m.t, ring.WriteStop(m.t.Context(), m, ring.Start{Node: m.nodes[index], Token: startToken}, ring.NewStop(m.ring, markers)), nil)
}

func (m *testMove) runMove() error {
	_, err := Move(m.t.Context(), m.Client, m.target.Client, newReporter(m.t))
	return err
}

func TestInterruptedMoveKeepsEveryLineAndRevocation(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, PrepareMove(t.Context(), m.Client, m.target.Client, newReporter(t)), nil)
	m.target.requireNoNodeStarts()
	requireErrorIs(t, m.loadIdentity(), nil)
	m.lines.replaceObjects()
	m.lines.flushEntry("new")
	requireErrorIs(t, tenant.NewRegistry(m).RevokeToken(t.Context(), m.tokenID), nil)

	m.target.interruptAtEachWrite(m.runMove)
	requireErrorIs(t, m.runMove(), nil)
	requireErrorIs(t, m.loadIdentity(), bucket.ErrUnsafe)
	requireErrorIs(t, m.target.loadIdentity(), nil)
	requireEntryCount(t, m.target, m.lines.entryCount)
	m.target.requireUnconfirmedTokens(false)
	if tokens, err := tenant.NewRegistry(m.target).ListTokens(t.Context(), ""); err != nil || len(tokens) != 1 || tokens[0].Revoked.IsZero() {
		t.Errorf("expected one revoked token, actual %v with error %v", tokens, err)
	}
	requireErrorContains(t, m.createBackup(m.openPath("logs/backups")), "has moved to")
	m.target = startBucket(t)
	requireErrorContains(t, m.runMove(), "has already moved")
}

func TestFailedMoveLeavesOnlyTheFormerBucketUsable(t *testing.T) {
	for expectedError, injectFault := range map[string]func(*testMove){
		"is running, or has stopped without flushing": func(m *testMove) { m.startNode(2) },
		"but a replica has flushed it": func(m *testMove) {
			requireErrorIs(m.t, m.Delete(m.t.Context(), catalog.Level0Key(m.unpublished.Partition, m.unpublished.ID)), nil)
		},
		`tenant "other"`: func(m *testMove) { flipBit(m.t, m, catalog.ManifestKey("other"), 10) },
		"could not be marked as moved": func(m *testMove) {
			requireErrorIs(m.t, PublishStopped(m.t.Context(), m), nil)
			m.remainingWrites.Store(0)
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			m := newTestMove(t)
			injectFault(m)
			requireErrorContains(t, m.runMove(), expectedError)
			m.remainingWrites.Store(math.MaxInt64)
			m.target.requireNoNodeStarts()
			requireErrorIs(t, m.loadIdentity(), nil)
		})
	}
}

func TestMoveSeesANodeThatRegistersBeforeTheMark(t *testing.T) {
	m := newTestMove(t)
	m.beforeWrite.Store(new(func(path string) {
		if strings.Contains(path, "cluster/moved-") {
			m.startNode(0)
		}
	}))
	requireErrorIs(t, m.runMove(), ErrUnflushedNode)
	m.target.requireNoNodeStarts()
	m.lines.flushEntry("acme")
	m.stopNode(0, "second")
	requireErrorIs(t, m.runMove(), nil)
	requireEntryCount(t, m.target, m.lines.entryCount)
}

func TestMoveFailsTheDelayedRingWriteOfAController(t *testing.T) {
	m := newTestMove(t)
	stored, err := ring.Read(t.Context(), m, ring.Stored{})
	requireErrorIs(t, err, nil)
	state := stored.Ring.Clone()
	state.Version++
	next, err := ring.New(state)
	requireErrorIs(t, errors.Join(err, m.runMove()), nil)
	_, err = ring.Write(t.Context(), m, stored, next)
	requireErrorIs(t, err, bucket.ErrConditionFailed)
}

func TestMoveWatchesTheLeaseIfAQuerierMayRun(t *testing.T) {
	m := newTestMove(t)
	m.startNode(3)
	m.requireLeaseWatch()
}

// Such a node has already read that the bucket has no mark, and takes over the partitions of the stopped nodes.
func TestMoveWatchesTheLeaseIfANewNodeIsNotInTheRingYet(t *testing.T) {
	m := newTestMove(t)
	m.nodes = ringtest.NewNodes(5)
	m.startNode(4)
	m.requireLeaseWatch()
}

func (m *testMove) requireLeaseWatch() {
	t := m.t
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Move(ctx, m.Client, m.target.Client, &Reporter{Printf: func(format string, _ ...any) {
		if strings.Contains(format, "that no node uses the bucket") {
			cancel()
		}
	}})
	requireErrorIs(t, err, context.Canceled)
	requireErrorIs(t, m.loadIdentity(), nil)
}

func TestAbandonedMoveIsNotContinuedWithOutdatedRoots(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	m.target.beforeWrite.Store(new(func(path string) {
		if strings.Contains(path, "/manifests/") {
			m.target.remainingWrites.Store(0)
		}
	}))
	requireErrorIs(t, m.runMove(), bucket.ErrRejected)
	m.target.beforeWrite.Store(nil)
	m.target.remainingWrites.Store(math.MaxInt64)
	clusterID, err := identity.ReadID(ctx, m)
	requireErrorIs(t, errors.Join(err, identity.Rebind(ctx, m.Client, clusterID), m.loadIdentity()), nil)
	requireErrorContains(t, m.runMove(), "use an empty bucket")
	requireErrorIs(t, m.loadIdentity(), nil)
}

func TestMoveToAnUnusableTargetDoesNotMarkTheSource(t *testing.T) {
	t.Run("objects of another cluster", func(t *testing.T) {
		m := newTestMove(t)
		for _, key := range []string{"ledgers/99", "manifests/drill", "ring/nodes/drill", "versions/ledgers/99"} {
			requireErrorIs(t, m.target.Put(t.Context(), key, []byte("content")), nil)
			requireErrorContains(t, m.runMove(), key)
			requireErrorIs(t, errors.Join(m.loadIdentity(), m.target.Delete(t.Context(), key)), nil)
		}
	})
	t.Run("shared endpoint", func(t *testing.T) {
		m := newTestMove(t)
		defer requireObjects(t, m, readObjects(t, m))
		m.target = m.servedBucket
		requireErrorContains(t, m.runMove(), "overlaps")
	})
	for name, isPrepared := range map[string]bool{"read-only": false, "read-only after the preparation": true} {
		t.Run(name, func(t *testing.T) {
			m := newTestMove(t)
			if isPrepared {
				requireErrorIs(t, PublishStopped(t.Context(), m), nil)
				requireErrorIs(t, PrepareMove(t.Context(), m.Client, m.target.Client, newReporter(t)), nil)
			}
			m.target.remainingWrites.Store(0)
			requireErrorIs(t, m.runMove(), bucket.ErrRejected)
			requireErrorIs(t, m.loadIdentity(), nil)
		})
	}
}

func TestMoveOfTheFirstReleaseChangesNeitherBucket(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, m.Put(t.Context(), "cluster/id.json", fmt.Appendf(nil, `{"format":1,"id":%q}`, m.ring.ClusterID)), nil)
	defer requireObjects(t, m, readObjects(t, m))
	defer requireObjects(t, m.target, readObjects(t, m.target))
	requireErrorContains(t, m.runMove(), "no cluster of this release has run")
}

func TestMoveIgnoresDirectoryMarkers(t *testing.T) {
	m, ctx := newTestMove(t), t.Context()
	for _, key := range []string{"ring/", "ring/nodes/", "tenants/acme/"} {
		requireErrorIs(t, errors.Join(m.Put(ctx, key, nil), m.target.Put(ctx, key, nil)), nil)
	}
	requireErrorIs(t, errors.Join(m.runMove(), m.target.loadIdentity()), nil)
	requireEntryCount(t, m.target, m.lines.entryCount)
}

func (m *testMove) runRebind() error {
	return identity.Rebind(m.t.Context(), m.Client, m.ring.ClusterID)
}

func TestMoveFailsAfterARebindOfItsSource(t *testing.T) {
	// The first of these writes precedes the mark.
	for _, keyPart := range []string{"/tenants/", "/manifests/", "/ring/"} {
		t.Run(keyPart, func(t *testing.T) {
			m := newTestMove(t)
			rebind := sync.OnceValue(m.runRebind)
			m.target.beforeWrite.Store(new(func(path string) {
				if strings.Contains(path, keyPart) {
					_ = rebind() // The result is checked below.
				}
			}))
			requireErrorContains(t, m.runMove(), "the move was abandoned")
			requireErrorIs(t, errors.Join(rebind(), m.loadIdentity()), nil)
			m.target.requireNoNodeStarts()
		})
	}
}

func TestRebindFailsOnceAMoveBindsItsTarget(t *testing.T) {
	m := newTestMove(t)
	rebind := sync.OnceValue(m.runRebind)
	m.target.beforeWrite.Store(new(func(path string) {
		// The write that records FirstID precedes the commit of the move.
		stored, _ := identity.ReadStatus(t.Context(), m.target)
		if stored.IsRestoring && stored.FirstID != "" && strings.HasSuffix(path, "/cluster/id.json") {
			_ = rebind() // The result is checked below.
		}
	}))
	requireErrorIs(t, errors.Join(m.runMove(), m.target.loadIdentity()), nil)
	requireErrorContains(t, rebind(), "can no longer be abandoned")
	requireErrorIs(t, m.loadIdentity(), bucket.ErrUnsafe)
	_, err := Salvage(t.Context(), m.Client, true, newReporter(t))
	requireErrorIs(t, errors.Join(err, m.loadIdentity()), nil)
}

func TestMoveRefusesABucketWithoutARing(t *testing.T) {
	t.Parallel()
	cluster, target := startCluster(t), startBucket(t)
	defer requireObjects(t, target, readObjects(t, target))
	_, err := Move(t.Context(), cluster.Client, target.Client, newReporter(t))
	requireErrorContains(t, err, "has no ring")
	requireErrorIs(t, cluster.loadIdentity(), nil)
}

func TestRepeatedMoveFailsAfterNodesHaveRunOnItsTarget(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, m.runMove(), nil)
	_, err := ring.WriteLease(t.Context(), m.target, ring.Lease{}, m.nodes[0], 1)
	requireErrorIs(t, err, nil)
	requireErrorContains(t, m.runMove(), "has run on it")
}

func TestMoveAfterAnInterruptedRebindChangesNeitherBucket(t *testing.T) {
	m := newTestMove(t)
	m.beforeWrite.Store(new(func(path string) {
		if strings.Contains(path, "cluster/outcome-") {
			m.remainingWrites.Store(0)
		}
	}))
	requireErrorIs(t, m.runRebind(), bucket.ErrRejected)
	m.beforeWrite.Store(nil)
	m.remainingWrites.Store(math.MaxInt64)
	requireErrorIs(t, m.runMove(), identity.ErrMoveAbandoned)
	requireErrorIs(t, m.loadIdentity(), nil)
	requireObjects(t, m.target, nil)
	requireErrorIs(t, errors.Join(m.runRebind(), m.runMove(), m.target.loadIdentity()), nil)
}

func TestMoveKeepsTheDeliveryHold(t *testing.T) {
	for _, expected := range []bool{false, true} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			m := newTestMove(t)
			writeRules(t, m, "acme")
			if expected {
				_, err := ruler.HoldDeliveries(t.Context(), m)
				requireErrorIs(t, err, nil)
			}
			requireErrorIs(t, m.runMove(), nil)
			if _, isHeld := readObjects(t, m.target)["rules/delivery-hold"]; isHeld != expected {
				t.Errorf("the target has a delivery hold: %t, expected %t", isHeld, expected)
			}
		})
	}
}

func TestReplicasOfANewClusterAreStoppedUntilANodeRegisters(t *testing.T) {
	m := newTestMove(t)
	requireErrorIs(t, errors.Join(m.runMove(), CheckReplicasStopped(t.Context(), m.target)), nil)
	_, err := ring.Register(t.Context(), m.target, ring.Start{Node: m.nodes[0], Token: "first"})
	requireErrorIs(t, err, nil)
	requireErrorContains(t, CheckReplicasStopped(t.Context(), m.target), "a node is running")
}
