package ring

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// The cluster version must not rise while a node of an earlier release serves or is about to. Two sequences ensure that:
//
//	FinalizeUpgrade   1. add PendingUpgrade to the ring   2. read all registrations   3. commit, if it is still pending
//	a start           1. register its version range       2. read the ring            3. cancel an upgrade that it does not support
//
// Each side writes before it reads, so at least one sees the other. Both third steps are conditional PUTs of the ring. So the
// start either prevents the commit, or finds it and exits. A command that dies after its first step blocks nothing.

// PendingUpgrade is an attempt to raise the cluster version.
type PendingUpgrade struct {
	ClusterVersion version.Cluster `json:"cluster_version"`
	// RingVersion added the attempt. It distinguishes a canceled attempt from a later one.
	RingVersion uint64 `json:"ring_version"`
}

// GetClusterVersion returns the version whose formats the nodes may write.
func (s *State) GetClusterVersion() version.Cluster {
	return max(s.ClusterVersion, version.FirstCluster)
}

// FinalizeUpgrade raises the cluster version to target, or returns status.Conflict with the nodes that do not support it. It may
// be repeated. isRunning is called for the starts that the ring has not admitted; one that does not answer is fenced later.
func (u Updater) FinalizeUpgrade(ctx context.Context, target version.Cluster, isRunning func(Node) bool) (Stored, error) {
	stored, err := u.updateRing(ctx, func(state *State) error {
		if state.GetClusterVersion() < target && state.PendingUpgrade.ClusterVersion != target {
			state.PendingUpgrade = PendingUpgrade{target, state.Version}
		}
		return nil
	})
	if err != nil || stored.Ring.GetClusterVersion() >= target {
		return stored, err
	}
	attempt := stored.Ring.PendingUpgrade
	// A start succeeds only once its registration's marker has it, and the marker survives a rollback of the registration.
	registered, err := listMarkedNodes(ctx, u.Bucket)
	if err != nil {
		return Stored{}, status.Errorf(status.Unavailable, "read the registrations: %w", err)
	}
	outdatedIDs := stored.Ring.findOutdatedNodes(registered, target, isRunning)
	stored, err = u.updateRing(ctx, func(state *State) error {
		if state.PendingUpgrade == attempt {
			state.PendingUpgrade = PendingUpgrade{}
			if len(outdatedIDs) == 0 {
				state.ClusterVersion = max(state.ClusterVersion, target)
			}
		}
		return nil
	})
	switch {
	case err != nil || stored.Ring.GetClusterVersion() >= target:
		return stored, err
	case len(outdatedIDs) == 0:
		return stored, status.Errorf(status.Conflict, "the start of an earlier release has canceled the upgrade to cluster version %d", target)
	}
	return stored, status.Errorf(status.Conflict, "%d nodes do not support cluster version %d: %v; upgrade each, or run 'ringlog admin remove-node'",
		len(outdatedIDs), target, outdatedIDs[:min(len(outdatedIDs), maxNamedNodes)])
}

// findOutdatedNodes returns the sorted IDs of the members whose latest start does not support target.
func (s *State) findOutdatedNodes(registered []Node, target version.Cluster, isRunning func(Node) bool) []model.NodeID {
	latest := map[model.NodeID]Node{}
	for _, node := range slices.Concat(s.Nodes, registered) {
		if node.Generation >= latest[node.ID].Generation {
			latest[node.ID] = node
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(latest)), func(id model.NodeID) bool {
		if latest[id].Versions.CheckVersion(target) == nil {
			return true
		}
		listed, isListed := s.GetNode(id)
		if isListed && listed.State != StateRemoved && listed.State != StateLost {
			return false
		}
		return latest[id].Generation == listed.Generation || !isRunning(latest[id])
	})
}

// MigrateCluster raises a cluster version below supported.Min, which no node of this release can serve beside an earlier
// one. It returns version.ErrUnsupportedCluster while findRunning finds one of the earlier release's members. A process that
// is paused or starts meanwhile is fenced, as after FinalizeUpgrade. migrateData precedes the change, and must be idempotent.
func (u Updater) MigrateCluster(ctx context.Context, supported version.Range, findRunning func([]Node) []model.NodeID,
	migrateData func() error,
) error {
	stored, err := Read(ctx, u.Bucket, Stored{})
	if err != nil || stored.Ring == nil || stored.Ring.GetClusterVersion() >= supported.Min {
		return err
	}
	runningIDs := findRunning(stored.Ring.GetServingNodes())
	if len(runningIDs) == 0 {
		if err := migrateData(); err != nil {
			return err
		}
	}
	_, err = u.updateRing(ctx, func(state *State) error {
		switch {
		case state.GetClusterVersion() >= supported.Min:
			// Another start has migrated the cluster, so runningIDs may name nodes of this release.
		case len(runningIDs) > 0:
			return fmt.Errorf("%w: the cluster version is %d, this release supports %s, and %d nodes of an earlier release are running: %v; "+
				"stop all nodes, or first upgrade to a release that supports both versions, and run 'ringlog admin finalize-upgrade'",
				version.ErrUnsupportedCluster, state.GetClusterVersion(), supported, len(runningIDs), runningIDs[:min(len(runningIDs), maxNamedNodes)])
		default:
			state.ClusterVersion, state.PendingUpgrade = supported.Min, PendingUpgrade{}
		}
		return nil
	})
	return err
}

// ConfirmStart follows Register, and precedes serving. It returns version.ErrUnsupportedCluster if the cluster version
// is later than supported. Otherwise it stays supported while this start is the latest of a member.
func (u Updater) ConfirmStart(ctx context.Context, supported version.Range) error {
	_, err := u.updateRing(ctx, func(state *State) error {
		if supported.CheckVersion(state.PendingUpgrade.ClusterVersion) != nil {
			state.PendingUpgrade = PendingUpgrade{}
		}
		return supported.CheckVersion(state.GetClusterVersion())
	})
	if errors.Is(err, ErrNoRing) {
		return nil
	}
	return err
}

// ReadClusterVersion returns the latest cluster version that the ring or its marker records, or 0. It ignores a missing or
// corrupt object, so that a repair can call it. It returns envelope.ErrUnsupportedVersion if this release must not use the bucket.
func ReadClusterVersion(ctx context.Context, store bucket.Bucket) (latest version.Cluster, _ error) {
	for _, key := range []string{document.MarkerPrefix + Key, Key} {
		data, _, err := store.Get(ctx, key, "")
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		}
		if err != nil {
			return 0, fmt.Errorf("read the cluster version: %w", err)
		}
		recorded, err := decodeClusterVersion(key, data)
		if errors.Is(err, envelope.ErrUnsupportedVersion) {
			return 0, fmt.Errorf("object %s: %w", key, err)
		}
		latest = max(latest, recorded)
	}
	return latest, version.Supported.CheckVersion(latest)
}

func decodeClusterVersion(key string, data []byte) (version.Cluster, error) {
	if key != Key {
		marker, _, err := markerCodec.Decode(data)
		return marker.Payload.ClusterVersion, err
	}
	r, err := Decode(data)
	if err != nil {
		return 0, err
	}
	return r.GetClusterVersion(), nil
}
