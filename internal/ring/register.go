package ring

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// registrationPrefix is followed by the node ID.
const registrationPrefix = "ring/nodes/"

// Registration identifies one start of a node.
type Registration struct {
	Generation uint64
	// RPCAddress distinguishes two starts that have one generation; see Ring.HasGenerationConflict.
	RPCAddress string
	// PreviousStartToken is the token of the node's previous start, or empty if that is unknown or there was none.
	PreviousStartToken string
	// PreviousStop is the record that this start has withdrawn, or nil. Its markers have this start's generation.
	PreviousStop *Stop
	// StoppedNotices holds the notices of each partition's latest withdrawn stop marker.
	StoppedNotices map[model.PartitionID]model.IDSet
	// WALPosition is the result of ReadPosition.
	WALPosition replica.GenerationPosition
	// RingVersion is the version that the ring had before the registration. The node must use no older one.
	RingVersion uint64
}

type storedRegistration struct {
	Format             int    `json:"format"`
	Node               Node   `json:"node"`
	StartToken         string `json:"start_token"`
	PreviousStartToken string `json:"previous_start_token"`
	Stop               *Stop  `json:"stop,omitempty"`
	// WithdrawnStop is Registration.PreviousStop. It stays true until a replica of this start has caught up or stored a record.
	WithdrawnStop *Stop `json:"withdrawn_stop,omitempty"`
	// StoppedNotices outlasts further starts, because a replica with an empty disk has no other evidence of these objects.
	StoppedNotices map[model.PartitionID]model.IDSet `json:"stopped_notices,omitempty"`
}

type registrationSnapshot = document.Snapshot[storedRegistration]

// getVersion orders the writes of a registration: each generation has a start, and then at most one stop.
func (s storedRegistration) getVersion() uint64 {
	if s.Stop == nil {
		return 2 * s.Node.Generation
	}
	return 2*s.Node.Generation + 1
}

func (s storedRegistration) getHolder() Holder {
	holder := Holder{Node: s.Node, StartToken: s.StartToken, Stop: s.Stop, earlierNotices: s.StoppedNotices}
	if !s.Node.Roles.Has(RoleIngester) {
		holder.inheritedStop = s.WithdrawnStop
	}
	return holder
}

// getMarkedSnapshot identifies the start of s, which its stop does not change.
func (s storedRegistration) getMarkedSnapshot() registrationSnapshot {
	return registrationSnapshot{Value: s, Version: s.Node.Generation, Hash: xxh3.HashString(s.StartToken)}
}

func getRegistrationKey(id model.NodeID) string { return registrationPrefix + string(id) }

func newRegistrationDocument(store bucket.Bucket, id model.NodeID, environment document.Environment,
) document.VersionedWithPayload[storedRegistration, markerPayload] {
	versioned := addMarker(document.Document[storedRegistration]{
		Bucket: store, Key: getRegistrationKey(id), Codec: newJSONCodec(storedRegistration.getVersion), Environment: environment,
	})
	versioned.UpdatePayload = func(_ versionMarker, marked storedRegistration) markerPayload {
		return markerPayload{Node: marked.Node}
	}
	return versioned
}

// Start describes a process that asks for a node ID.
type Start struct {
	Node Node
	// Token is unique to the process. It identifies a write whose reply was lost.
	Token string
	// CheckHolder returns nil once holder has exited, or has answered no probe for HolderTimeout. It is not called for a
	// holder that has recorded its stop. If it is nil, the ID is taken over at once.
	CheckHolder func(ctx context.Context, holder Holder) error
	// PrepareDisk, unless it is nil, is called before each PUT, with the start token of the registration that it replaces.
	PrepareDisk func(previousToken string) error
	// Disk is what the data directory shows about the ring and the registration.
	Disk        VersionLowerBounds
	Environment document.Environment
}

func (s *Start) updateRegistration(ctx context.Context, store bucket.Bucket, modify func(storedRegistration) (*storedRegistration, error),
) (storedRegistration, error) {
	updated, err := newRegistrationDocument(store, s.Node.ID, s.Environment).ReadAndUpdate(ctx, registrationSnapshot{},
		func(current registrationSnapshot, _ bool) (*storedRegistration, error) { return modify(current.Value) })
	return updated.Value, err
}

// Holder is the process that last registered a node ID.
type Holder struct {
	Node       Node
	StartToken string
	// Stop is nil unless the process has recorded its stop.
	Stop *Stop
	// inheritedStop is the stop that a process without the ingester role has withdrawn. Such a process never votes.
	inheritedStop *Stop
	// earlierNotices is the registration's StoppedNotices.
	earlierNotices map[model.PartitionID]model.IDSet
}

// HolderTimeout is the time for which the holder of an ID must answer no probe before a start takes the ID over. It
// protects a running node from a duplicate. The safety of a takeover rests on the generations (T1), not on this time.
const HolderTimeout = 10 * time.Second

// Register increments the generation of start.Node.ID in the bucket, and thereby withdraws its stop markers. The PUT is
// conditional on the registration that start.CheckHolder has accepted, so of two simultaneous starts, the second checks
// the first. The caller may retry after an error.
//
// A start succeeds only once the registration's version marker has its generation and token, so no two processes get one
// generation, even if the registration is rolled back.
//
// It writes nothing, and returns document.ErrDamaged, if the ring or the registration is missing or older than the data
// directory or another object shows.
func Register(ctx context.Context, store bucket.Bucket, start Start) (Registration, error) {
	node := start.Node
	if err := node.Validate(); err != nil {
		return Registration{}, err
	}
	previous, err := ReadHolder(ctx, store, node.ID)
	if err != nil {
		return Registration{}, err
	}
	found, err := inspectRing(ctx, store, start.Disk, previous.getLowerBounds())
	if err != nil {
		return Registration{}, err
	}
	if found.ringDamage != nil {
		return Registration{}, found.ringDamage
	}
	registration := Registration{RPCAddress: node.RPCAddress, RingVersion: found.GetVersion()}
	if registration.WALPosition, err = ReadPosition(ctx, store, node.ID); err != nil {
		return Registration{}, err
	}
	versioned := newRegistrationDocument(store, node.ID, start.Environment)
	marker, err := versioned.ReadMarker(ctx)
	if err != nil {
		return Registration{}, err
	}
	written, err := start.updateRegistration(ctx, store, func(current storedRegistration) (*storedRegistration, error) {
		isOwn := current.StartToken == start.Token
		isLatest := versioned.CheckSnapshot(marker.Value, current.getMarkedSnapshot()) == nil
		if isOwn && isLatest {
			return nil, nil
		}
		lowerBounds := found.getRegistrationLowerBounds(node.ID, start.Disk)
		damage := lowerBounds.checkGeneration(node.ID, current.Node.Generation)
		if damage != nil && lowerBounds.Generation >= found.getGenerationFloor() {
			return nil, damage
		}
		if damage != nil {
			// An old registration proves nothing about the disk or about the previous start.
			current = storedRegistration{}
		}
		if current.StartToken != "" && !isOwn && current.Stop == nil && start.CheckHolder != nil {
			if err := start.CheckHolder(ctx, current.getHolder()); err != nil {
				return nil, err
			}
		}
		if found.Ring.HasGenerationConflict(current.Node) {
			current = storedRegistration{Node: current.Node}
		}
		if !isLatest {
			// A later start has withdrawn its stop, and may have used another disk.
			current = storedRegistration{StoppedNotices: current.collectStoppedNotices(found.Ring)}
		}
		if start.PrepareDisk != nil {
			if err := start.PrepareDisk(current.StartToken); err != nil {
				return nil, err
			}
		}
		node.Generation = max(current.Node.Generation, marker.Value.Version, found.getGenerationFloor()) + 1
		return &storedRegistration{
			Format: formatVersion, Node: node, StartToken: start.Token, PreviousStartToken: current.StartToken,
			StoppedNotices: current.collectStoppedNotices(found.Ring), WithdrawnStop: current.getHolder().withdrawStop(node.Generation),
		}, nil
	})
	if err == nil {
		err = versioned.MarkSnapshot(ctx, written.getMarkedSnapshot())
	}
	if err != nil {
		return Registration{}, err
	}
	registration.Generation = written.Node.Generation
	registration.PreviousStartToken = written.PreviousStartToken
	registration.PreviousStop = written.WithdrawnStop
	registration.StoppedNotices = written.StoppedNotices
	return registration, nil
}

// ReadHolder returns the process that last registered id, or the zero value.
func ReadHolder(ctx context.Context, store bucket.Bucket, id model.NodeID) (Holder, error) {
	versioned := newRegistrationDocument(store, id, document.Environment{})
	current, err := versioned.Read(ctx, registrationSnapshot{})
	if err == nil && current.Value.getHolder().HasStopMarkers() {
		// A rollback must not bring back a stop that a later start has withdrawn.
		var marker document.MarkerSnapshot[markerPayload]
		marker, err = versioned.ReadMarker(ctx)
		if versioned.CheckSnapshot(marker.Value, current.Value.getMarkedSnapshot()) != nil {
			current.Value.Stop = nil
			current.Value.WithdrawnStop = nil
		}
	}
	if err != nil {
		return Holder{}, fmt.Errorf("read the registration of node %q: %w", id, err)
	}
	return current.Value.getHolder(), nil
}

// AllowsRestoring reports whether a repair has taken place while node was the latest start of its ID.
func (s *State) AllowsRestoring(node Node) bool {
	listed, _ := s.GetNode(node.ID)
	return listed.Generation == node.Generation && node.Generation < s.GenerationFloor
}

// RestoreRegistration writes the registration of a running node again, if it is missing or older. The node's ring must
// allow that; see State.AllowsRestoring.
func RestoreRegistration(ctx context.Context, store bucket.Bucket, start Start, registration Registration) error {
	start.Node.Generation = registration.Generation
	_, err := start.updateRegistration(ctx, store, func(current storedRegistration) (*storedRegistration, error) {
		if current.Node.Generation >= registration.Generation {
			return nil, nil
		}
		return &storedRegistration{Format: formatVersion, Node: start.Node, StartToken: start.Token, PreviousStartToken: registration.PreviousStartToken}, nil
	})
	return err
}
