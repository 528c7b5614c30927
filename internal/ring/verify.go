package ring

import (
	"context"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// RecoveryState is what the bucket shows about all objects of the ring.
type RecoveryState struct {
	inspection
	store   bucket.Bucket
	holders map[model.NodeID]Holder
	// Problems holds an error for each missing or old object. Each wraps document.ErrDamaged and names the key.
	Problems []error
}

// ReadRecoveryState reads the ring, the lease and every registration. known is a ring that a node has read, or nil.
func ReadRecoveryState(ctx context.Context, store bucket.Bucket, known *Ring) (*RecoveryState, error) {
	s := &RecoveryState{store: store, holders: map[model.NodeID]Holder{}}
	lowerBounds := []VersionLowerBounds{{Source: "a running node", RingVersion: Stored{Ring: known}.GetVersion()}}
	if err := store.List(ctx, registrationPrefix, func(info bucket.ObjectInfo) error {
		holder, err := ReadHolder(ctx, store, model.NodeID(strings.TrimPrefix(info.Key, registrationPrefix)))
		if holder.Node.ID != "" {
			s.holders[holder.Node.ID] = holder
			lowerBounds = append(lowerBounds, holder.getLowerBounds())
		}
		return err
	}); err != nil {
		return nil, err
	}
	found, err := inspectRing(ctx, store, lowerBounds...)
	if err != nil {
		return nil, err
	}
	s.inspection = *found
	if s.ringDamage != nil {
		s.Problems = append(s.Problems, s.ringDamage)
	}
	if s.Ring == nil {
		return s, nil
	}
	// After Reset, the ring lists only placeholders, which have generation 0, until a node holds the lease.
	if s.lease.ETag == "" && slices.ContainsFunc(s.Ring.Nodes, func(node Node) bool { return node.Generation > 0 }) {
		// The lease was read before the ring, and the first nodes may have started in between.
		lease, err := ReadLease(ctx, store)
		if err != nil {
			return nil, err
		}
		if lease.ETag == "" {
			s.Problems = append(s.Problems, document.NewDamageError(LeaseKey, "is missing, but object %s shows that it existed", Key))
		}
	}
	return s, s.checkRegistrations(ctx)
}

// checkRegistrations skips the nodes that have departed and that a repair allows to register again.
func (s *RecoveryState) checkRegistrations(ctx context.Context) error {
	for _, node := range s.Ring.Nodes {
		lowerBounds := s.getRegistrationLowerBounds(node.ID, VersionLowerBounds{})
		isRepaired := !node.IsServing() && lowerBounds.Generation < s.Ring.GenerationFloor
		if isRepaired || s.holders[node.ID].Node.Generation >= lowerBounds.Generation {
			continue
		}
		// The registration was read before the ring, and the node may have restarted in between.
		holder, err := ReadHolder(ctx, s.store, node.ID)
		if err != nil {
			return err
		}
		if damage := lowerBounds.checkGeneration(node.ID, holder.Node.Generation); damage != nil {
			s.Problems = append(s.Problems, damage)
		}
	}
	return nil
}

// IsRingDamaged reports whether the ring itself is missing or old.
func (s *RecoveryState) IsRingDamaged() bool { return s.ringDamage != nil }

// MayHaveRunningNode reports whether a registration has no stop record. The ring does not list a new node until it has joined.
func (s *RecoveryState) MayHaveRunningNode() bool {
	for _, holder := range s.holders {
		if holder.Stop == nil {
			return true
		}
	}
	return false
}

// Verify returns the Problems of a new RecoveryState.
func Verify(ctx context.Context, store bucket.Bucket, known *Ring) (problems []error, err error) {
	recoveryState, err := ReadRecoveryState(ctx, store, known)
	if err != nil {
		return nil, err
	}
	return recoveryState.Problems, nil
}
