package identity

import (
	"context"

	"ringlog/internal/bucket"
)

// VerifyStored is Identity.Verify for a caller that knows no identity. It ignores the location, so a backup passes.
func VerifyStored(ctx context.Context, store bucket.Bucket) error {
	_, err := readOrProveAbsence(ctx, store, "")
	return err
}
