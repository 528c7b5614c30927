package tenant

import (
	"context"
	"time"

	"ringlog/internal/model"
)

// deletionPublicationTimeout bounds how long PublishBeforeTenantDeletion delays the deletion.
const deletionPublicationTimeout = 10 * time.Second

// PublishBeforeTenantDeletion publishes the acknowledged entries if DeleteTenant would replace deletions of tenant. Without those, a
// publication cannot tell a backdated entry from a copy of a removed one, and omits it from the usage. A failure prevents no deletion.
func (r *Registry) PublishBeforeTenantDeletion(ctx context.Context, tenant string, getTime func() time.Time) {
	if r.StoredEntries.Publish == nil || r.GetLifecycle(tenant).State == StateDeleted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, deletionPublicationTimeout)
	defer cancel()
	// A rebuilt manifest has an unknown expiry, which counts as a removal although the settings have no deletion.
	mayHaveRemovals := r.StoredEntries.MayHaveRemovals
	if len(r.GetDeletions(tenant, getTime)) == 0 && (mayHaveRemovals == nil || !mayHaveRemovals(ctx, tenant)) {
		return
	}
	if err := r.retryPublication(ctx); err != nil {
		r.logger.Warn("the usage omits the unpublished lines of a deleted tenant that precede an earlier removal", "tenant", tenant, "error", err)
	}
}

// ListIrrevocableDeletionsWithTimes is ListIrrevocableDeletions with model.Deletion.Created. The deletion of a tenant has none, since it
// also stands for the earlier requests.
func (l Lifecycle) ListIrrevocableDeletionsWithTimes() (deletions model.Deletions) {
	for _, request := range l.DeleteRequests {
		if !request.IsIrrevocable {
			continue
		}
		deletion := model.Deletion{Query: request.Query, TimeRange: model.TimeRange{Min: request.Start, Max: request.End}}
		if request.Query != model.AllStreamsQuery {
			deletion.Created = request.Created.UnixMicro()
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}
