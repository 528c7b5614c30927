package ring

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/version"
)

// RepairAdvice ends the errors about a missing or old object of the ring.
const RepairAdvice = "restore the object's latest version, or run 'ringlog admin repair-ring'"

// VersionLowerBounds is what a disk, a peer or another object shows about the ring and a node's registration (I10).
//
// A missing ring would be taken for a new cluster, and an old one omits partitions that hold data. A missing or old
// registration would repeat a generation, which may be exempt from catch-up (I6). Versions, partition IDs and
// generations only grow, so an object is damaged if it is behind evidence that was collected before it was read.
type VersionLowerBounds struct {
	// Source completes the sentence "... shows".
	Source string
	// The other fields are lower bounds. They are 0 if the source shows nothing.
	RingVersion uint64
	PartitionID model.PartitionID
	Generation  uint64
}

// CheckVersion returns document.ErrDamaged if the ring's version, which is 0 without a ring, is behind e.
func (e VersionLowerBounds) CheckVersion(version uint64) error {
	return e.checkBound(Key, "version", version, e.RingVersion)
}

func (e VersionLowerBounds) checkRing(stored Stored) error {
	var lastID model.PartitionID
	if stored.Ring != nil {
		lastID = stored.Ring.NextPartitionID - 1
	}
	return cmp.Or(e.CheckVersion(stored.GetVersion()), e.checkBound(Key, "partition", uint64(lastID), uint64(e.PartitionID)))
}

func (e VersionLowerBounds) checkGeneration(id model.NodeID, generation uint64) error {
	return e.checkBound(getRegistrationKey(id), "generation", generation, e.Generation)
}

func (e VersionLowerBounds) checkBound(key, counterName string, actual, bound uint64) error {
	switch {
	case actual >= bound:
		return nil
	case actual == 0:
		return document.NewDamageError(key, "is missing, but %s shows that it reached %s %d; %s", e.Source, counterName, bound, RepairAdvice)
	}
	return document.NewDamageError(key, "is at %s %d, but %s shows that it reached %d; %s", counterName, actual, e.Source, bound, RepairAdvice)
}

func (h Holder) getLowerBounds() VersionLowerBounds {
	if h.Stop == nil {
		return VersionLowerBounds{}
	}
	return VersionLowerBounds{Source: "object " + getRegistrationKey(h.Node.ID), RingVersion: h.Stop.RingVersion, PartitionID: max(h.Stop.NextPartitionID, 1) - 1}
}

// inspection is the ring, with what else the bucket shows about it.
type inspection struct {
	Stored
	lease       Lease
	lowerBounds []VersionLowerBounds
	// clusterVersion is the latest one in the ring and its marker.
	clusterVersion version.Cluster
	// ringDamage is nil if the ring satisfies all evidence.
	ringDamage error
}

// inspectRing compares the ring with evidence, with its version marker, with the lease and with the keys of the stored data.
func inspectRing(ctx context.Context, store bucket.Bucket, lowerBounds ...VersionLowerBounds) (*inspection, error) {
	lease, err := ReadLease(ctx, store)
	if err != nil {
		return nil, err
	}
	partition, key, err := catalog.FindLastPartition(ctx, store)
	if err != nil {
		return nil, err
	}
	found := &inspection{lease: lease, lowerBounds: append(slices.Clone(lowerBounds),
		VersionLowerBounds{Source: "object " + LeaseKey, RingVersion: lease.RingVersion}, VersionLowerBounds{Source: "object " + key, PartitionID: partition})}
	d := newRingDocument(store)
	var marker versionMarker
	if marker, found.Stored, err = d.readWithMarker(ctx, Stored{}); err != nil {
		return nil, err
	}
	if found.clusterVersion = marker.Payload.ClusterVersion; found.Ring != nil {
		found.clusterVersion = max(found.clusterVersion, found.Ring.GetClusterVersion())
	}
	if err := version.Supported.CheckVersion(found.clusterVersion); err != nil {
		return nil, err
	}
	found.ringDamage = d.CheckSnapshot(marker, found.getSnapshot())
	found.lowerBounds = append(found.lowerBounds, VersionLowerBounds{Source: "object " + d.Marker.Key, RingVersion: marker.Version})
	for _, item := range found.lowerBounds {
		found.ringDamage = cmp.Or(found.ringDamage, item.checkRing(found.Stored))
	}
	return found, nil
}

func (i *inspection) getGenerationFloor() uint64 {
	if i.Ring == nil {
		return 0
	}
	return i.Ring.GenerationFloor
}

// getRegistrationLowerBounds returns the evidence of the latest generation of node id.
func (i *inspection) getRegistrationLowerBounds(id model.NodeID, disk VersionLowerBounds) VersionLowerBounds {
	candidates := []VersionLowerBounds{disk}
	if i.lease.Holder.ID == id {
		candidates = append(candidates, VersionLowerBounds{Source: "object " + LeaseKey, Generation: i.lease.Holder.Generation})
	}
	if i.Ring != nil {
		listed, _ := i.Ring.GetNode(id)
		candidates = append(candidates, VersionLowerBounds{Source: "object " + Key, Generation: listed.Generation})
	}
	return slices.MaxFunc(candidates, func(a, b VersionLowerBounds) int { return cmp.Compare(a.Generation, b.Generation) })
}
