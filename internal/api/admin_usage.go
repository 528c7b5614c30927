package api

import (
	"net/http"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/usage"
)

// getTenantFilter returns the parameter tenant, which is empty for all tenants.
func getTenantFilter(request *http.Request) (string, error) {
	id := request.URL.Query().Get("tenant")
	if err := model.ValidateTenantID(id); id != "" && err != nil {
		return "", status.Errorf(status.InvalidArgument, "%w", err)
	}
	return id, nil
}

func (s *server) serveUsageDays(writer http.ResponseWriter, request *http.Request) error {
	days, err := s.Usage.ListDays(request.Context())
	if err != nil {
		return status.Errorf(status.Unavailable, "list the days with usage: %w", err)
	}
	return writeJSON(writer, request, days)
}

func (s *server) serveUsageRows(writer http.ResponseWriter, request *http.Request) error {
	tenantID, err := getTenantFilter(request)
	if err != nil {
		return err
	}
	day, err := usage.ParseDay(request.PathValue("day"))
	if err != nil {
		return err
	}
	rows, err := s.Usage.ReadRows(request.Context(), day, tenantID)
	if err != nil {
		return err
	}
	return writeJSON(writer, request, rows)
}

func (s *server) serveUsageSample(writer http.ResponseWriter, request *http.Request) error {
	tenantID, err := getTenantFilter(request)
	if err != nil {
		return err
	}
	if err := s.Usage.TakeSample(request.Context(), tenantID); err != nil {
		return status.Errorf(status.Unavailable, "today's usage is not up to date; repeat the command, or pass --no-sample to read what is recorded: %w", err)
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
