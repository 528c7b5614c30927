package api

import (
	"crypto/sha256"
	"net/http"

	"ringlog/internal/admin"
	"ringlog/internal/audit"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// bulkMemoryFactor is the multiple of its body's size that a bulk request takes in memory, mostly for a YAML tree.
const bulkMemoryFactor = 25

// withBulkBody adapts a handler of a large body. A node serves one at a time, and its cache makes room.
func (s *server) withBulkBody(serve func(writer http.ResponseWriter, request *http.Request, body []byte) error) handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		body, err := readLimitedBody(writer, request, s.Memory.GetBudgetBytes()/2/bulkMemoryFactor)
		if err != nil {
			return err
		}
		if err := s.bulkRequestLock.Acquire(request.Context(), 1); err != nil {
			return err
		}
		defer s.bulkRequestLock.Release(1)
		if err := tenant.Reauthorize(request.Context()); err != nil {
			return err
		}
		size := bulkMemoryFactor * int64(len(body))
		s.Memory.AddUnreservedBytes(size)
		defer s.Memory.AddUnreservedBytes(-size)
		return serve(writer, request, body)
	}
}

func (s *server) serveTenantFile(writer http.ResponseWriter, request *http.Request, body []byte) error {
	result := admin.ApplyResult{}
	if parameters := request.URL.Query(); parameters.Has(admin.DryRunParameter) {
		var err error
		if result.IsDryRun, err = parseBoolean(parameters.Get(admin.DryRunParameter)); err != nil {
			return status.Errorf(status.InvalidArgument, "invalid parameter %s: %w", admin.DryRunParameter, err)
		}
	}
	file, err := tenant.ParseTenantFile(body)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	if err := s.Tenants.Refresh(request.Context()); err != nil {
		return err
	}
	result.TenantCount, result.IgnoredKeys = len(file.Tenants), file.IgnoredKeys
	newIDs, changedIDs := s.Tenants.FindChanges(file.Tenants)
	result.NewCount, result.ChangedCount = len(newIDs), len(changedIDs)
	audit.Describe(request.Context(), "", "sha256=%x new_count=%d changed_count=%d", sha256.Sum256(body), len(newIDs), len(changedIDs))
	apply := s.Committer.CheckOverrides
	if !result.IsDryRun {
		apply = s.Committer.MergeOverrides
		details := map[string]string{}
		for _, id := range append(newIDs, changedIDs...) {
			details[string(id)] = file.Tenants[id].FormatAssignments()
		}
		audit.DescribeTenants(request.Context(), details)
	}
	if err := apply(request.Context(), file.Tenants, isConfirmed(request)); err != nil {
		return err
	}
	return writeJSON(writer, request, result)
}
