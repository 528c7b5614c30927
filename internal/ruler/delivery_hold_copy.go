package ruler

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
)

// CopyDeliveryHold calls HoldDeliveries for target, to which a stopped cluster moves, if source has an unconfirmed hold.
func CopyDeliveryHold(ctx context.Context, source, target bucket.Bucket) error {
	_, _, err := source.Get(ctx, deliveryHoldKey, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	if err == nil {
		_, err = HoldDeliveries(ctx, target)
	}
	return err
}
