package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"ringlog/internal/bucket"
	"ringlog/internal/wait"
)

func TestBucketDecidesTheRefreshOfDeletionsWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, expected := range []error{nil, bucket.ErrRejected} {
			readBucket := func(ctx context.Context) error {
				if !wait.Sleep(ctx, 5*deletionRefreshTimeout) {
					return ctx.Err()
				}
				return expected
			}
			readQuorum := func(context.Context) error { return errors.New("no quorum") }
			if err := refreshDeletions(t.Context(), readBucket, readQuorum); !errors.Is(err, expected) {
				t.Errorf("refreshDeletions returned %v, expected %v", err, expected)
			}
		}
	})
}
