package version

import (
	"fmt"
	"sync/atomic"

	"ringlog/internal/envelope"
	"ringlog/internal/status"
)

// Cluster is a cluster version: it names the stored formats and the messages that the nodes of a cluster may write.
//
// Two releases run side by side during an upgrade, and the earlier one may return. A release therefore reads every format of
// its Supported range at once, but writes a new one only if Gate.IsActive accepts its Feature. That covers each new format
// version, field, RPC method and enumeration value, since an earlier release would refuse or silently drop it. The version is
// stored in the ring, never decreases, and is raised by `admin finalize-upgrade` once every node supports the next one.
//
// Entry identity, fingerprints and placement hashes cannot be gated, and never change.
type Cluster uint16

// FirstCluster is also the version of the data that records none.
const FirstCluster Cluster = 1

// Range holds the cluster versions that one release can serve. The zero value supports only FirstCluster.
type Range struct {
	Min Cluster `json:"min" cbor:"1,keyasint"`
	Max Cluster `json:"max" cbor:"2,keyasint"`
}

// Supported is the range of this binary. A release with a new Feature raises Max. Min is at most the previous release's Max.
var Supported = Range{Min: 2, Max: 3}

// ErrUnsupportedCluster reports a cluster version outside a Range. It wraps envelope.ErrUnsupportedVersion.
var ErrUnsupportedCluster = fmt.Errorf("%w", envelope.ErrUnsupportedVersion)

// GetMax returns the newest supported version.
func (r Range) GetMax() Cluster { return max(r.Max, FirstCluster) }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.GetMax())
	}
	return fmt.Sprintf("%d-%d", r.Min, r.Max)
}

// CheckVersion returns ErrUnsupportedCluster if active is later than r. The data of every earlier version is readable, and a
// starting node raises a version below r.Min; see ring.Updater.MigrateCluster.
func (r Range) CheckVersion(active Cluster) error {
	if active > r.GetMax() {
		return fmt.Errorf("%w: the upgrade to cluster version %d is finalized, and the release supports %s; use a later release",
			ErrUnsupportedCluster, active, r)
	}
	return nil
}

// Feature is a change of a stored format or of a message that the releases before Version do not understand.
type Feature struct {
	Name    string
	Version Cluster
}

// Gate holds the latest cluster version that one node knows. It is safe for concurrent use.
type Gate struct {
	supported Range
	active    atomic.Uint32
}

// NewGate returns the gate of a node that knows no version yet.
func NewGate(supported Range) *Gate { return &Gate{supported: supported} }

// GetSupported returns the range of the node's release.
func (g *Gate) GetSupported() Range { return g.supported }

// GetActive returns the known version, or 0.
func (g *Gate) GetActive() Cluster { return Cluster(g.active.Load()) }

// RaiseVersion records that the cluster has reached active.
func (g *Gate) RaiseVersion(active Cluster) {
	for known := g.active.Load(); known < uint32(active); known = g.active.Load() {
		g.active.CompareAndSwap(known, uint32(active))
	}
}

// IsActive reports whether the node may write feature. Call it once for each object or query, and pass the result to the nodes
// that do a part of the work: they learn the version at different times. Readers never call it.
func (g *Gate) IsActive(feature Feature) bool { return g.GetActive() >= feature.Version }

// RequireFeature returns an error with status 501 unless feature is active, for an endpoint that needs it.
func (g *Gate) RequireFeature(feature Feature) error {
	if g.IsActive(feature) {
		return nil
	}
	return status.Errorf(status.Unimplemented, "%s needs cluster version %d, and the cluster has %d; run 'ringlog admin finalize-upgrade'",
		feature.Name, feature.Version, g.GetActive())
}

// CheckPeer returns ErrUnsupportedCluster unless this node and a peer, which supports peerRange and knows the version
// peerActive, can both serve the cluster.
func (g *Gate) CheckPeer(peerRange Range, peerActive Cluster) error {
	required := max(g.GetActive(), peerActive, g.supported.Min, peerRange.Min)
	if required <= min(g.supported.GetMax(), peerRange.GetMax()) {
		return nil
	}
	return fmt.Errorf("%w: cluster version %d is required; the peer supports %s, and this node %s",
		ErrUnsupportedCluster, required, peerRange, g.supported)
}
