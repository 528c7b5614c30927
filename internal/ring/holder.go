package ring

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
)

// FindStartToken returns the node whose last or previous start had startToken, or "" if there is none. That shows the
// owner of a data directory that records no ID. Usually it is likelyID, and no other registration is read.
func FindStartToken(ctx context.Context, store bucket.Bucket, startToken string, likelyID model.NodeID) (model.NodeID, error) {
	return findRegistration(ctx, store, likelyID, func(current storedRegistration) bool {
		return current.StartToken == startToken || current.PreviousStartToken == startToken
	})
}

// FindIngesterByDiskKey is FindStartToken for the node whose last start had diskKey and the ingester role. A start without that
// role registers the key without having checked whose WAL the directory holds.
func FindIngesterByDiskKey(ctx context.Context, store bucket.Bucket, diskKey nodekey.Fingerprint, likelyID model.NodeID) (model.NodeID, error) {
	return findRegistration(ctx, store, likelyID, func(current storedRegistration) bool {
		return current.Node.DiskKey == diskKey && current.Node.Roles.Has(RoleIngester)
	})
}

func findRegistration(ctx context.Context, store bucket.Bucket, likelyID model.NodeID, isMatch func(storedRegistration) bool) (model.NodeID, error) {
	modificationTimes, err := ListRegistrations(ctx, store)
	if err != nil {
		return "", err
	}
	for _, id := range append([]model.NodeID{likelyID}, slices.Sorted(maps.Keys(modificationTimes))...) {
		current, err := newRegistrationDocument(store, id, document.Environment{}).Read(ctx, registrationSnapshot{})
		if err != nil || isMatch(current.Value) {
			return id, err
		}
	}
	return "", nil
}

// ListRegistrations returns the modification time of each node's registration.
func ListRegistrations(ctx context.Context, store bucket.Bucket) (map[model.NodeID]time.Time, error) {
	modificationTimes := map[model.NodeID]time.Time{}
	if err := store.List(ctx, registrationPrefix, func(object bucket.ObjectInfo) error {
		modificationTimes[model.NodeID(strings.TrimPrefix(object.Key, registrationPrefix))] = object.Modified
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list the registrations: %w", err)
	}
	return modificationTimes, nil
}

// CheckLatestStart returns nil if no process had succeeded the generation of node at the time of the call (T31). It reads the
// registration's version marker, which a start writes before it serves, and which survives a rollback of the registration.
func CheckLatestStart(ctx context.Context, store bucket.Bucket, node Node) error {
	marker, err := newRegistrationDocument(store, node.ID, document.Environment{}).ReadMarker(ctx)
	if err != nil {
		return fmt.Errorf("confirm the generation of node %q: %w", node.ID, err)
	}
	if latest := marker.Value.Payload.Node; latest.Generation != node.Generation || latest.RPCAddress != node.RPCAddress {
		return fmt.Errorf("generation %d of node %q is not the registered one, %d at %q", node.Generation, node.ID, latest.Generation, latest.RPCAddress)
	}
	return nil
}
