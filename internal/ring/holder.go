package ring

import (
	"context"
	"fmt"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// FindStartToken returns the node whose last or previous start had startToken, or "" if there is none. That shows the
// owner of a data directory that records no ID. Usually it is likelyID, and no other registration is read.
func FindStartToken(ctx context.Context, store bucket.Bucket, startToken string, likelyID model.NodeID) (model.NodeID, error) {
	ids := []model.NodeID{likelyID}
	if err := store.List(ctx, registrationPrefix, func(object bucket.ObjectInfo) error {
		ids = append(ids, model.NodeID(strings.TrimPrefix(object.Key, registrationPrefix)))
		return nil
	}); err != nil {
		return "", fmt.Errorf("list the registrations: %w", err)
	}
	for _, id := range ids {
		current, err := newRegistrationDocument(store, id, document.Environment{}).Read(ctx, registrationSnapshot{})
		if err != nil || current.Value.StartToken == startToken || current.Value.PreviousStartToken == startToken {
			return id, err
		}
	}
	return "", nil
}
