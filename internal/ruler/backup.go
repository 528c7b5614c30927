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

// RemovePreviousOwnersRules empties the rules of tenantID in a copy of a bucket if they precede rulesVersion, that of its
// tenant.DeleteRequest. It must precede the FinishRestore of a salvage, which can raise a version. Alerts show no owner, so it deletes them.
func RemovePreviousOwnersRules(ctx context.Context, store bucket.Bucket, tenantID string, rulesVersion uint64) (hadGroups bool, _ error) {
	if err := deleteAllAlerts(ctx, store, tenantID, ctx.Err); err != nil {
		return false, err
	}
	rules := newRulesDocument(store, catalog.FormatTenantKey(DocumentPrefix, tenantID))
	state, err := rules.ReadStoredState(ctx)
	// A damaged document stays so. An omitted one is created, so that the next owner's rules do not begin below rulesVersion.
	isDamaged := state.Document.Version == 0 && (state.Document.Exists() || state.Marker.Exists())
	if err != nil || isDamaged || state.Document.Version >= rulesVersion {
		return false, err
	}
	return len(state.Document.Value) > 0, rules.ReplaceValue(ctx, state, max(rulesVersion, rules.GetReplacementVersion(state, time.Now())), Namespaces{})
}
