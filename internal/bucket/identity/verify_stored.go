package identity

import (
	"context"

	"ringlog/internal/bucket"
)

// VerifyStored is Identity.Verify for a caller that knows no identity. It ignores the location, so a backup passes.
func VerifyStored(ctx context.Context, store bucket.Bucket) error {
	stored, err := readOrProveAbsence(ctx, store, "")
	if err == nil && stored.Value.isBound() {
		_, err = readAuthority(ctx, store, stored.Value)
	}
	return err
}
