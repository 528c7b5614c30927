package api

import (
	"net/http"

	"ringlog/internal/tenant"
)

// serveTenantDeletion may be repeated after an error. The tokens go first, so that no line arrives after the last step.
func (s *server) serveTenantDeletion(writer http.ResponseWriter, request *http.Request) error {
	described, err := s.loadTenant(request)
	if err != nil {
		return err
	}
	ctx, id := request.Context(), described.ID
	if !isConfirmed(request) {
		return tenant.NewUnconfirmedError("this deletes all lines, overrides, rules and alerts of tenant %q and revokes its tokens, and cannot be canceled", id)
	}
	if err := s.Clock.WaitUntilTrusted(ctx); err != nil {
		return err
	}
	if err := s.Tenants.RevokeTenantTokens(ctx, id, s.Clock.Now()); err != nil {
		return err
	}
	if err := s.Node.AnnounceSettings(ctx, ""); err != nil {
		return err
	}
	if err := s.Ruler.DeleteTenant(ctx, id); err != nil {
		return err
	}
	// The request stays, so its time range must not cover more of the future than the stored entries do.
	now := s.Clock.Now()
	maxTimestamp, err := s.Querier.Coordinator.FindMaxTimestamp(ctx, id, now.UnixNano())
	if err != nil {
		return err
	}
	if err := s.Tenants.DeleteTenant(ctx, id, maxTimestamp, now); err != nil {
		return err
	}
	return s.acknowledgeDeletionChange(writer, request, id)
}

// serveTenantDeleteRequests lets an operator follow a deletion, for which the tenant may have no token.
func (s *server) serveTenantDeleteRequests(writer http.ResponseWriter, request *http.Request) error {
	return s.serveDeleteRequestList(writer, request, request.PathValue("id"))
}
