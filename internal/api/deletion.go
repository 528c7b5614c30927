package api

import (
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

func (s *server) registerDeletionRoutes() {
	handle := func(method string, serve tenantHandler) {
		s.handleTenant(method+" "+lokiPrefix+"/delete", tenant.ScopeDelete, writeTextError, s.admitRead(serve))
	}
	handle(http.MethodGet, s.serveDeleteRequestList)
	handle(http.MethodPost, s.serveDeleteRequest)
	handle(http.MethodPut, s.serveDeleteRequest)
	handle(http.MethodDelete, s.serveDeleteCancellation)
	s.handleOperator("GET /admin/tenants/{id}/delete", s.serveTenantDeleteRequests)
	s.handleOperator("POST /admin/tenants/{id}/delete", s.serveTenantDeletion)
}

// minNanosecondsDigits is the length of Unix nanoseconds since 1973.
const minNanosecondsDigits = 18

// parseDeletionTime refuses Unix milliseconds and microseconds. parseTime reads them as nanoseconds, and a start in 1970
// deletes all earlier lines too.
func parseDeletionTime(text string) (int64, error) {
	if fields := decimalPattern.FindStringSubmatch(text); fields != nil {
		if digits, fraction := fields[2], fields[3]; fraction == "" && len(digits) > maxSecondsDigits && len(digits) < minNanosecondsDigits {
			return 0, errors.New("it must be Unix seconds or an RFC 3339 time, not milliseconds or microseconds")
		}
	}
	return parseTime(text)
}

// getDeletion reads the parameters query, start and end. Both times are inclusive.
func (p *parameters) getDeletion() model.Deletion {
	query := p.getQuery()
	if p.values.Get("start") == "" {
		p.fail("the parameter start is required")
	}
	deletion := model.Deletion{TimeRange: model.TimeRange{Min: getParameter(p, "start", 0, parseDeletionTime), Max: getParameter(p, "end", p.now, parseDeletionTime)}}
	if deletion.TimeRange.Max > p.now {
		p.fail("end (%s) must not be in the future; the time is %s", formatTime(deletion.TimeRange.Max), formatTime(p.now))
	}
	if deletion.TimeRange.Min >= deletion.TimeRange.Max {
		p.fail("start (%s) must be before end (%s)", formatTime(deletion.TimeRange.Min), formatTime(deletion.TimeRange.Max))
	}
	p.runInSlot(func() error {
		deletion.Query = query.String()
		_, err := logql.CompileDeletions([]model.Deletion{deletion})
		return err
	})
	return deletion
}

func (s *server) serveDeleteRequest(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	deletion := parameters.getDeletion()
	if parameters.err != nil {
		return parameters.err
	}
	id, err := s.Tenants.AddDeleteRequest(request.Context(), tenantID, deletion, time.Unix(0, parameters.now))
	if err != nil {
		return err
	}
	writer.Header().Set("X-Delete-Request-ID", id)
	return s.acknowledgeDeletionChange(writer, request, tenantID)
}

func (s *server) serveDeleteCancellation(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	id := parameters.values.Get("request_id")
	if id == "" {
		parameters.fail("the parameter request_id is required")
	}
	isForced := getParameter(parameters, "force", false, strconv.ParseBool)
	if parameters.err != nil {
		return parameters.err
	}
	if err := s.Tenants.CancelDeleteRequest(request.Context(), tenantID, id, time.Unix(0, parameters.now), isForced); err != nil {
		return err
	}
	return s.acknowledgeDeletionChange(writer, request, tenantID)
}

func (s *server) acknowledgeDeletionChange(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if err := s.Node.AnnounceDeletions(request.Context(), tenantID); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// formatSeconds returns Unix seconds with the digits of the fraction that are needed.
func formatSeconds(nanoseconds int64) json.Number {
	text := big.NewRat(nanoseconds, int64(time.Second)).FloatString(9)
	return json.Number(strings.TrimSuffix(strings.TrimRight(text, "0"), "."))
}

func (s *server) serveDeleteRequestList(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	requests, err := s.Tenants.ListDeleteRequests(request.Context(), tenantID)
	if err != nil {
		return err
	}
	list := []map[string]any{}
	for _, stored := range requests {
		state := "received"
		if stored.IsProcessed {
			state = "processed"
		}
		list = append(list, map[string]any{
			"request_id": stored.ID, "query": stored.Query, "status": state, "created_at": formatSeconds(stored.Created.UnixNano()),
			"start_time": formatSeconds(stored.TimeRange.Min), "end_time": formatSeconds(stored.TimeRange.Max),
		})
	}
	return writeJSON(writer, request, list)
}
