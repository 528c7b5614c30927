package ring

import (
	"context"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// positionPrefix is followed by the node ID. The object is a WAL position that the node has reached, so any earlier value,
// or none, is true too. It therefore needs no conditional PUT and no repair.
const positionPrefix = "ring/positions/"

var positionFormat = envelope.Format{Version: 1}

// WritePosition stores a position that the WAL of node id has reached (T6).
func WritePosition(ctx context.Context, store bucket.Bucket, id model.NodeID, position replica.GenerationPosition) error {
	data, err := cbor.Marshal(position)
	if err != nil {
		return err
	}
	return store.Put(ctx, positionPrefix+string(id), positionFormat.Wrap(data))
}

// ReadPosition returns the argument of the last WritePosition, or zero if the object is missing or corrupt.
func ReadPosition(ctx context.Context, store bucket.Bucket, id model.NodeID) (position replica.GenerationPosition, err error) {
	data, _, err := store.Get(ctx, positionPrefix+string(id), "")
	if err == nil {
		data, err = positionFormat.Unwrap(data)
	}
	if err == nil {
		err = envelope.UnmarshalCBOR(data, &position)
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, envelope.ErrCorrupt) {
		return position, fmt.Errorf("read the WAL position of node %q: %w", id, err)
	}
	return position, nil
}
