package ring

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// markerPrefix precedes the key of the ring or of a registration in the key of its version marker.
const markerPrefix = "versions/"

// versionMarker names the latest version of the ring, or the latest generation of a registration, that a process may have
// used (I10).
//
// A restored object looks intact, and all of ring/ may be deleted or restored at once. It also has its former ETag, so a
// conditional PUT applies to it and repeats a version with other content. The marker lies outside ring/, only grows, and
// accepts one content for each version. No process uses a version, or writes its successor, before it is marked. A rollback
// is therefore either detected, or undoes only a write on which nothing relies.
type versionMarker struct {
	Format  int    `json:"format"`
	Version uint64 `json:"version"`
	// Hash is that of the ring's bytes, or of the registration's start token.
	Hash uint64 `json:"hash,string"`
	// Node is set for a registration, so that a rebuild knows the node without it.
	Node Node `json:"node,omitzero"`
}

// errMarkerAhead means that a later version was marked first. Unless a rollback is the cause, another read succeeds.
var errMarkerAhead = errors.New("a later version exists")

// markerObject is the version marker of the object key, as it was last read.
type markerObject struct {
	key      string
	document document.Document[versionMarker]
	document.Snapshot[versionMarker]
}

// readMarker returns the marker of the object key. A missing one has version 0.
func readMarker(ctx context.Context, store bucket.Bucket, key string) (m markerObject, err error) {
	m.key = key
	m.document = document.Document[versionMarker]{
		Bucket: store, Key: markerPrefix + key, Codec: newJSONCodec(func(marker versionMarker) uint64 { return marker.Version }),
	}
	m.Snapshot, err = m.document.Read(ctx, document.Snapshot[versionMarker]{})
	return m, err
}

// checkVersion returns document.ErrDamaged unless version, which was read after m, is the marked one or a later one.
func (m markerObject) checkVersion(version, hash uint64) error {
	if version == m.Version && version > 0 && hash != m.Value.Hash {
		return newRepeatedVersionError(m.key, version)
	}
	return m.getLowerBounds().checkBound(m.key, "version", version, m.Version)
}

func (m markerObject) getLowerBounds() VersionLowerBounds {
	return VersionLowerBounds{Source: "object " + m.document.Key, RingVersion: m.Version}
}

func newRepeatedVersionError(key string, version uint64) error {
	return document.NewDamageError(key, "is at version %d, but another version with that number existed; %s", version, RepairAdvice)
}

// maxMarkAttempts bounds the PUTs of markVersion. Its callers retry with their own delays.
const maxMarkAttempts = 3

// markVersion returns nil once the marker names next, by a write of this process or of another. It makes no request if m
// shows that.
func (m markerObject) markVersion(ctx context.Context, next versionMarker) error {
	next.Format = formatVersion
	for attempt := 1; m.Version < next.Version; attempt++ {
		_, writeErr := m.document.Write(ctx, m.Snapshot, next)
		if writeErr == nil {
			return nil
		}
		var err error
		if m.Snapshot, err = m.document.Read(ctx, document.Snapshot[versionMarker]{}); err != nil {
			return err
		}
		if m.Version < next.Version && attempt == maxMarkAttempts {
			return fmt.Errorf("write object %s: %w", m.document.Key, writeErr)
		}
	}
	if m.Version > next.Version {
		return status.Errorf(status.Unavailable, "confirm version %d of object %s: %w", next.Version, m.key, errMarkerAhead)
	}
	return m.checkVersion(next.Version, next.Hash)
}

// listMarkedNodes returns the latest start of each node ID, as the markers of the registrations record it.
func listMarkedNodes(ctx context.Context, store bucket.Bucket) (nodes []Node, err error) {
	err = store.List(ctx, markerPrefix+registrationPrefix, func(info bucket.ObjectInfo) error {
		marker, err := readMarker(ctx, store, strings.TrimPrefix(info.Key, markerPrefix))
		if marker.Version > 0 {
			nodes = append(nodes, marker.Value.Node)
		}
		return err
	})
	return nodes, err
}
