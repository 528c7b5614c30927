package api

import (
	"io"
	"net/http"
	"slices"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/audit"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const maxAdminBodyBytes = 64 << 10

// readLimitedBody also repeats the authorization of request.
func readLimitedBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "read the body, of at most %d bytes: %w", maxBytes, err)
	}
	return body, tenant.Reauthorize(request.Context())
}

func getPathTenant(request *http.Request) (string, error) {
	id := request.PathValue("id")
	if err := model.ValidateTenantID(id); err != nil {
		return "", status.Errorf(status.InvalidArgument, "%w", err)
	}
	return id, nil
}

// loadTenant returns the current settings of the tenant in the request's path.
func (s *server) loadTenant(request *http.Request) (admin.Tenant, error) {
	id, err := getPathTenant(request)
	if err == nil {
		err = s.Tenants.Refresh(request.Context())
	}
	return s.describeTenant(id), err
}

// describeTenant describes the defaults if id is empty, since no tenant has that ID.
func (s *server) describeTenant(id string) admin.Tenant {
	described := admin.Tenant{
		ID: id, State: s.Tenants.GetLifecycle(id).State.String(),
		Limits: s.Tenants.GetEffectiveValues(id).RedactURLs(), Overrides: s.Tenants.GetOverrides(id).RedactURLs(),
	}
	for _, floor := range s.Tenants.ListFloors(id) {
		described.Cutoffs = append(described.Cutoffs, admin.Cutoff{
			Selector: floor.Query, ExemptSelectors: floor.ExemptSelectors, Time: time.Unix(0, floor.TimeRange.Max).UTC(),
		})
	}
	if current := s.Rings.Current(); current != nil {
		described.ShardSize = current.GetWritePlacement().GetShardSize(id)
	}
	return described
}

func (s *server) serveTenantList(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Tenants.Refresh(request.Context()); err != nil {
		return err
	}
	ids, unreachableNodes, err := s.Node.ListTenantsWithData(request.Context())
	if err != nil {
		return err
	}
	ids = append(ids, s.Tenants.ListNamedTenants()...)
	slices.Sort(ids)
	list := admin.TenantList{Default: s.describeTenant(""), Tenants: []admin.Tenant{}, UnreachableNodes: unreachableNodes}
	for _, id := range slices.Compact(ids) {
		list.Tenants = append(list.Tenants, s.describeTenant(id))
	}
	return writeJSON(writer, request, list)
}

func (s *server) serveTenant(writer http.ResponseWriter, request *http.Request) error {
	described, err := s.loadTenant(request)
	if err != nil {
		return err
	}
	return writeJSON(writer, request, described)
}

func (s *server) serveOverridesUpdate(writer http.ResponseWriter, request *http.Request) error {
	id, err := getPathTenant(request)
	if err != nil {
		return err
	}
	body, err := readLimitedBody(writer, request, maxAdminBodyBytes)
	if err != nil {
		return err
	}
	changes, err := tenant.ParseOverrides(body)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	audit.Describe(request.Context(), id, "%s", changes.FormatAssignments())
	if err := s.Committer.MergeOverrides(request.Context(), tenant.Sections{tenant.ID(id): changes}, isConfirmed(request)); err != nil {
		return err
	}
	if err := s.Access.EnsureCurrentSettings(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, s.describeTenant(id))
}

func (s *server) serveOverridesDeletion(writer http.ResponseWriter, request *http.Request) error {
	id, keys := request.PathValue("id"), request.URL.Query()["key"]
	if err := s.Tenants.UpdateOverrides(request.Context(), id, isConfirmed(request), func(current tenant.Overrides) (tenant.Overrides, error) {
		if len(keys) > 0 {
			return current.Unset(keys)
		}
		return tenant.Overrides{}, nil
	}, keys...); err != nil {
		return err
	}
	if err := s.ConfirmSettings(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, s.describeTenant(id))
}
