package ring

import (
	"context"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/version"
)

// versionMarker names the latest version of the ring, or the latest generation of a registration, that a process may have
// used; see document.VersionedWithPayload.
type versionMarker = document.Marker[markerPayload]

// markerPayload is what a rebuild needs of a lost object: Node of a registration, and ClusterVersion of the ring.
type markerPayload struct {
	Node           Node            `json:"node,omitzero"`
	ClusterVersion version.Cluster `json:"cluster_version,omitzero"`
}

type storedMarker struct {
	Format  int    `json:"format"`
	Version uint64 `json:"version"`
	// Hash is that of the ring's bytes, or of the registration's start token.
	Hash uint64 `json:"hash,string"`
	markerPayload
}

var (
	storedMarkerCodec = newJSONCodec(func(marker storedMarker) uint64 { return marker.Version })
	markerCodec       = document.Codec[versionMarker]{
		Encode: func(marker versionMarker, version uint64) ([]byte, error) {
			return storedMarkerCodec.Encode(storedMarker{formatVersion, marker.Version, marker.Hashes[0], marker.Payload}, version)
		},
		Decode: func(data []byte) (versionMarker, uint64, error) {
			stored, version, err := storedMarkerCodec.Decode(data)
			return versionMarker{Version: stored.Version, Hashes: []uint64{stored.Hash}, Payload: stored.markerPayload}, version, err
		},
	}
)

func addMarker[Value any](plain document.Document[Value]) document.VersionedWithPayload[Value, markerPayload] {
	versioned := document.AddMarker(plain, markerCodec)
	versioned.RepairAdvice = RepairAdvice
	// The callers have their own delays, and a simulation runs them without an environment.
	versioned.Marker.Environment.Sleep = func(ctx context.Context, _ time.Duration) error { return ctx.Err() }
	return versioned
}

// listMarkedNodes returns the latest start of each node ID, as the markers of the registrations record it.
func listMarkedNodes(ctx context.Context, store bucket.Bucket) (nodes []Node, err error) {
	const prefix = document.MarkerPrefix + registrationPrefix
	err = store.List(bucket.WithRepeatedReads(ctx), prefix, func(info bucket.ObjectInfo) error {
		id := model.NodeID(strings.TrimPrefix(info.Key, prefix))
		marker, err := newRegistrationDocument(store, id, document.Environment{}).ReadMarker(ctx)
		if marker.Value.Version > 0 {
			nodes = append(nodes, marker.Value.Payload.Node)
		}
		return err
	})
	return nodes, err
}
