package api

import (
	"net/http"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// maxOverridesFileBytes allows five values for each of 30,000 tenants.
const maxOverridesFileBytes = 8 << 20

func (s *server) serveOverridesFile(writer http.ResponseWriter, request *http.Request) error {
	body, err := readLimitedBody(writer, request, maxOverridesFileBytes)
	if err != nil {
		return err
	}
	file, err := tenant.ParseOverridesFile(body)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	if err := s.Tenants.MergeOverrides(request.Context(), file, isConfirmed(request)); err != nil {
		return err
	}
	return s.announceChange(writer, request, "")
}
