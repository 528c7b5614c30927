package ruler

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
)

const maxParallelRequests = 64

// ListDocuments returns the key of the rules of each tenant that has or had any.
func ListDocuments(ctx context.Context, store bucket.Bucket) ([]string, error) {
	keys, err := document.ListVersionedKeys(ctx, store, DocumentPrefix)
	return slices.DeleteFunc(keys, func(key string) bool {
		_, isValid := catalog.ParseTenantKey(DocumentPrefix, key)
		return !isValid
	}), err
}

// VerifyDocument reads a result of ListDocuments.
func VerifyDocument(ctx context.Context, store bucket.Bucket, key string) error {
	_, _, err := newRulesDocument(store, key).ReadVerified(ctx, document.Snapshot[Namespaces]{})
	return err
}

// FinishRestore creates the version markers of a restored bucket.
func FinishRestore(ctx context.Context, store bucket.Bucket) error {
	keys, err := ListDocuments(ctx, store)
	if err != nil {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelRequests, func(ctx context.Context, index int) error {
		return newRulesDocument(store, keys[index]).AcceptRestoredVersion(ctx, time.Now())
	})
}
