package tenant

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/version"
)

var replacedRequestsFeature = version.Feature{Name: "the requests that the deletion of a tenant replaces", Version: 2}

// deletionPublicationTimeout bounds how long PublishBeforeTenantDeletion delays the deletion.
const deletionPublicationTimeout = 10 * time.Second

// PublishBeforeTenantDeletion publishes the acknowledged entries if tenant may have had removals. Unless those are recorded, a later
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
		r.logger.Warn("the usage may omit the unpublished lines of a deleted tenant that precede an earlier removal", "tenant", tenant, "error", err)
	}
}

// listReplacedRequests returns DeleteRequest.Replaced for the deletion of a tenant with current.
func (r *Registry) listReplacedRequests(current Lifecycle) *[]DeleteRequest {
	if !r.IsFeatureActive(replacedRequestsFeature) {
		return nil
	}
	replaced := append([]DeleteRequest{}, current.DeleteRequests...)
	return new(slices.DeleteFunc(replaced, func(request DeleteRequest) bool { return !request.IsIrrevocable }))
}

// ListIrrevocableDeletionsWithTimes is ListIrrevocableDeletions with model.Deletion.Created. The deletion of a tenant has none without
// DeleteRequest.Replaced, since it then stands for the earlier requests.
func (l Lifecycle) ListIrrevocableDeletionsWithTimes() (deletions model.Deletions) {
	for _, request := range l.DeleteRequests {
		if !request.IsIrrevocable {
			continue
		}
		deletion := model.Deletion{Query: request.Query, TimeRange: model.TimeRange{Min: request.Start, Max: request.End}}
		if request.Query != model.AllStreamsQuery || request.Replaced != nil {
			deletion.Created = request.Created.UnixMicro()
		}
		if deletions = append(deletions, deletion); request.Replaced != nil {
			// The tenant's retentions were removed with its overrides.
			anyRetention := model.Deletion{Query: model.AllStreamsQuery, TimeRange: model.AllTime, IsRetention: true}
			deletions = append(append(deletions, anyRetention), Lifecycle{DeleteRequests: *request.Replaced}.ListIrrevocableDeletionsWithTimes()...)
		}
	}
	return deletions
}
