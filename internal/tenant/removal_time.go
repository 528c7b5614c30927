package tenant

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

const (
	// deletionPublicationTimeout bounds how long PublishBeforeTenantDeletion and recordRemovals delay a deletion.
	deletionPublicationTimeout = 10 * time.Second
	// maxConcurrentRemovalRecords bounds the calls of StoredEntries.RecordRemovals.
	maxConcurrentRemovalRecords = 32
)

// A failed call of StoredEntries.Publish is repeated after a delay within these bounds.
const minPublicationDelay, maxPublicationDelay = 100 * time.Millisecond, 2 * time.Second

// ErrNotStarted is the result of the functions of StoredEntries before the node serves.
var ErrNotStarted = errors.New("the node has not started")

// StoredEntries keeps the usage exact across a deletion. Each function may be nil.
type StoredEntries struct {
	// Publish returns once the manifests have every entry that was acknowledged before the call.
	Publish func(ctx context.Context) error
	// MayHaveRemovals reports whether tenant has a readable manifest with a catalog.RemovalRecord.PurgedRange.
	MayHaveRemovals func(ctx context.Context, tenant string) bool
	// RecordRemovals calls catalog.Store.RecordRemovals.
	RecordRemovals func(ctx context.Context, tenant string, readPurgeTime func(context.Context) (int64, error)) error
}

// retryPublication calls Publish until it succeeds or ctx ends. It fails while the replicas catch up after a restart.
func (r *Registry) retryPublication(ctx context.Context) error {
	backoff := wait.Backoff{Min: minPublicationDelay, Max: maxPublicationDelay}
	for {
		err := r.StoredEntries.Publish(ctx)
		if err == nil || errors.Is(err, ErrNotStarted) || !wait.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}

// recordRemovals lets the manifests of tenants tell that they have no purge of a request that is still cancelable, or created from now on.
// It precedes the commit that makes such a request irrevocable. A failure prevents no deletion.
func (r *Registry) recordRemovals(ctx context.Context, tenants []string, now time.Time) {
	if r.StoredEntries.RecordRemovals == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, deletionPublicationTimeout)
	defer cancel()
	if err := (parallel.Runner{}).RunTasks(len(tenants), maxConcurrentRemovalRecords, func(index int) error {
		return r.StoredEntries.RecordRemovals(ctx, tenants[index], func(ctx context.Context) (int64, error) {
			err := r.Refresh(ctx)
			return r.GetLifecycle(tenants[index]).computePurgeTime(now), err
		})
	}); err != nil {
		r.logger.Warn("the usage may omit the unpublished lines that a deletion selects", "tenant_count", len(tenants), "error", err)
	}
}

// computePurgeTime returns a time, in Unix microseconds, that precedes the creation of no irrevocable request. If that allows, it
// precedes now and the creation of all other requests.
func (l Lifecycle) computePurgeTime(now time.Time) int64 {
	purgeTime := now.UnixMicro() - 1
	for _, request := range l.DeleteRequests {
		if !request.IsIrrevocable {
			purgeTime = min(purgeTime, request.Created.UnixMicro()-1)
		}
	}
	for _, deletion := range l.ListIrrevocableDeletionsWithTimes() {
		purgeTime = max(purgeTime, deletion.Created)
	}
	return purgeTime
}

// PublishBeforeTenantDeletion publishes the acknowledged entries if tenant may have had removals. Unless those are recorded, a later
// publication cannot tell a backdated entry from a copy of a removed one, and omits it from the usage. A failure prevents no deletion.
func (r *Registry) PublishBeforeTenantDeletion(ctx context.Context, tenant string, getTime func() time.Time) {
	if r.StoredEntries.Publish == nil || r.GetLifecycle(tenant).State == StateDeleted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, deletionPublicationTimeout)
	defer cancel()
	r.recordRemovals(ctx, []string{tenant}, getTime())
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
func listReplacedRequests(current Lifecycle) *[]DeleteRequest {
	replaced := append([]DeleteRequest{}, current.DeleteRequests...)
	return new(slices.DeleteFunc(replaced, func(request DeleteRequest) bool { return !request.IsIrrevocable }))
}

// ListIrrevocableDeletionsWithTimes is ListIrrevocableDeletions with model.Deletion.Created. The deletion of a tenant has none without
// DeleteRequest.Replaced, since it then stands for the earlier requests.
func (l Lifecycle) ListIrrevocableDeletionsWithTimes() (deletions model.Deletions) {
	for _, request := range l.DeleteRequests {
		if !request.IsIrrevocable || request.isErased() {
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
