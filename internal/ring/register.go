package ring

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// registrationPrefix is followed by the node ID.
const registrationPrefix = "ring/nodes/"

// maxWriteAttempts bounds the conditional PUTs of one read-modify-write operation.
const maxWriteAttempts = 8

// Registration identifies one start of a node.
type Registration struct {
	Generation uint64
	// PreviousStartToken is the start token of generation Generation-1, or empty at the first start.
	PreviousStartToken string
}

type storedRegistration struct {
	Format             int    `json:"format"`
	Node               Node   `json:"node"`
	StartToken         string `json:"start_token"`
	PreviousStartToken string `json:"previous_start_token"`
}

// Start describes a process that asks for a node ID.
type Start struct {
	Node Node
	// Token is unique to the process. It identifies a write whose reply was lost.
	Token string
	// CheckHolder returns nil once holder has exited, or has answered no probe for HolderTimeout. If it is nil, the ID
	// is taken over at once.
	CheckHolder func(ctx context.Context, holder Holder) error
}

// Holder is the process that last registered a node ID.
type Holder struct {
	Node       Node
	StartToken string
}

// HolderTimeout is the time for which the holder of an ID must answer no probe before a start takes the ID over. It
// protects a running node from a duplicate. The safety of a takeover rests on the generations (T1), not on this time.
const HolderTimeout = 10 * time.Second

// Register increments the generation of start.Node.ID in the bucket. The PUT is conditional on the registration that
// start.CheckHolder has accepted, so of two simultaneous starts, the second checks the first. The caller may retry
// after an error.
func Register(ctx context.Context, store bucket.Bucket, start Start) (Registration, error) {
	node := start.Node
	if err := node.Validate(); err != nil {
		return Registration{}, err
	}
	var writeErr error
	for attempt := 0; ; attempt++ {
		stored, etag, err := readRegistration(ctx, store, node.ID)
		if err != nil {
			return Registration{}, err
		}
		if stored.StartToken == start.Token {
			return Registration{stored.Node.Generation, stored.PreviousStartToken}, nil
		}
		if attempt == maxWriteAttempts {
			return Registration{}, fmt.Errorf("register node %q: %w", node.ID, writeErr)
		}
		if etag != "" && start.CheckHolder != nil {
			if err := start.CheckHolder(ctx, Holder{stored.Node, stored.StartToken}); err != nil {
				return Registration{}, err
			}
		}
		node.Generation = stored.Node.Generation + 1
		data, err := json.Marshal(storedRegistration{formatVersion, node, start.Token, stored.StartToken})
		if err != nil {
			return Registration{}, err
		}
		if _, writeErr = store.PutIf(ctx, registrationPrefix+string(node.ID), data, etag); writeErr == nil {
			return Registration{node.Generation, stored.StartToken}, nil
		}
	}
}

// ReadHolder returns the process that last registered id, or the zero value.
func ReadHolder(ctx context.Context, store bucket.Bucket, id model.NodeID) (Holder, error) {
	stored, _, err := readRegistration(ctx, store, id)
	return Holder{stored.Node, stored.StartToken}, err
}

// readRegistration returns zero values if id is not registered.
func readRegistration(ctx context.Context, store bucket.Bucket, id model.NodeID) (storedRegistration, bucket.ETag, error) {
	var stored storedRegistration
	data, etag, err := store.Get(ctx, registrationPrefix+string(id), "")
	if errors.Is(err, bucket.ErrNotFound) {
		return stored, "", nil
	}
	if err == nil {
		err = envelope.UnmarshalJSON(data, formatVersion, &stored)
	}
	if err != nil {
		return storedRegistration{}, "", fmt.Errorf("read the registration of node %q: %w", id, err)
	}
	return stored, etag, nil
}
