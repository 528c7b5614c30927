package usage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/module"
	"ringlog/internal/query/control"
	"ringlog/internal/status"
)

const (
	defaultDayCount = 31
	// maxTenantDayCount limits the request of a tenant.
	maxTenantDayCount = 366
)

// RegisterRoutes registers the endpoints of the operator and of the tenants.
func (s *Service) RegisterRoutes(router module.Router) {
	router.HandleOperator("POST /admin/usage/sample", s.serveSample, "tenant", "start", "end")
	router.HandleOperator("GET /admin/usage", s.serveReport, "tenant", "start", "end", "format")
	router.HandleOperator("GET /admin/usage/baselines", s.serveBaselines, "tenant", "start", "end")
	router.HandleTenantRead("GET /loki/api/v1/usage", s.serveOwnUsage)
}

// parseDay returns the UTC day of the parameter name, which is a date or an RFC 3339 time.
func parseDay(request *http.Request, name string, defaultDay time.Time) (time.Time, error) {
	text := request.URL.Query().Get(name)
	if text == "" {
		return defaultDay, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if instant, err := time.Parse(layout, text); err == nil {
			return instant.UTC().Truncate(dayDuration), nil
		}
	}
	return defaultDay, status.Errorf(status.InvalidArgument, "%s is %.100q; expected a day of the form YYYY-MM-DD", name, text)
}

func (s *Service) parseSelection(request *http.Request, tenantID string) (selected selection, err error) {
	if err := model.ValidateTenantID(tenantID); tenantID != "" && err != nil {
		return selected, status.Errorf(status.InvalidArgument, "%w", err)
	}
	selected.tenant = tenantID
	if selected.lastDay, err = parseDay(request, "end", s.config.Now().Truncate(dayDuration)); err != nil {
		return selected, err
	}
	selected.firstDay, err = parseDay(request, "start", selected.lastDay.Add(-(defaultDayCount-1)*dayDuration))
	if err == nil && selected.firstDay.After(selected.lastDay) {
		err = status.Errorf(status.InvalidArgument, "start %s is after end %s", formatDay(selected.firstDay), formatDay(selected.lastDay))
	}
	return selected, err
}

// serveSample brings the selected days up to date.
func (s *Service) serveSample(writer http.ResponseWriter, request *http.Request) error {
	selected, err := s.parseSelection(request, request.URL.Query().Get("tenant"))
	if err != nil {
		return err
	}
	if s.config.Now().Sub(selected.lastDay) >= dayDuration {
		_, err = s.finalizePastDays(request.Context())
	} else {
		err = s.takeSample(request.Context(), selected.tenant)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the usage is not up to date; repeat the command, or pass --no-sample to read what is recorded: %w", err)
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// reportFormat encodes a sequence of rows.
type reportFormat struct {
	mediaType, header, separator, footer string
	writeRow                             func(*bytes.Buffer, Row) error
}

var reportFormats = map[string]reportFormat{
	"json": {"application/json", "[", ",", "]\n", func(output *bytes.Buffer, row Row) error { return json.NewEncoder(output).Encode(row) }},
	"csv":  {"text/csv", "day,tenant,ingested_bytes,stored_bytes,scanned_bytes,refused_bytes,final,stale\n", "", "", writeCSVRow},
}

// writeCSVRow needs no quotes, since no tenant ID has a comma or a double quote. An apostrophe keeps a spreadsheet from evaluating
// an ID that starts with a minus sign, and from removing an ID's own apostrophe.
func writeCSVRow(output *bytes.Buffer, row Row) error {
	if strings.IndexAny(row.Tenant, "-'") == 0 {
		row.Tenant = "'" + row.Tenant
	}
	_, err := fmt.Fprintf(output, "%s,%s,%d,%d,%d,%d,%t,%t\n",
		row.Day, row.Tenant, row.IngestedBytes, row.StoredBytes, row.ScannedBytes, row.RefusedBytes, row.IsFinal, row.IsStale)
	return err
}

func setMediaType(writer http.ResponseWriter, mediaType string) {
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

// serveReport sends a long report in parts. A failure after the first part aborts the response, so that it cannot look complete.
func (s *Service) serveReport(writer http.ResponseWriter, request *http.Request) error {
	const maxBufferedBytes = 1 << 20
	parameters := request.URL.Query()
	selected, err := s.parseSelection(request, parameters.Get("tenant"))
	if err != nil {
		return err
	}
	format, isKnown := reportFormats[cmp.Or(parameters.Get("format"), "json")]
	if !isKnown {
		return status.Errorf(status.InvalidArgument, "format is %.100q; expected json or csv", parameters.Get("format"))
	}
	buffer, separator, hasSent := bytes.NewBufferString(format.header), "", false
	sendBuffer := func() error {
		setMediaType(writer, format.mediaType)
		hasSent = true
		_, err := buffer.WriteTo(writer)
		return err
	}
	err = s.visitRows(request.Context(), selected, func(rows []Row) (err error) {
		for index := 0; index < len(rows) && err == nil; index++ {
			buffer.WriteString(separator)
			separator = format.separator
			if err = format.writeRow(buffer, rows[index]); err == nil && buffer.Len() > maxBufferedBytes {
				err = sendBuffer()
			}
		}
		return err
	})
	if err == nil {
		buffer.WriteString(format.footer)
		err = sendBuffer()
	}
	if err != nil && hasSent {
		s.config.Logger.Warn("cannot finish a usage report", "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

func (s *Service) serveOwnUsage(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	selected, err := s.parseSelection(request, tenantID)
	if err != nil {
		return err
	}
	if selected.lastDay.Sub(selected.firstDay) >= maxTenantDayCount*dayDuration {
		return status.Errorf(status.InvalidArgument, "the range from start to end may have at most %d days", maxTenantDayCount)
	}
	control.SetPriority(request.Context(), control.PriorityHeavy)
	selected.measuresOpenDay = true
	days := []Row{}
	if err := s.visitRows(request.Context(), selected, func(rows []Row) error {
		days = append(days, rows...)
		return nil
	}); err != nil {
		return err
	}
	limits := s.config.GetLimits(tenantID)
	// The operator's URLs may have passwords.
	limits.AlertmanagerURLs, limits.RemoteWriteURLs = "", ""
	setMediaType(writer, "application/json")
	return json.NewEncoder(writer).Encode(map[string]any{"tenant": tenantID, "limits": limits, "days": days})
}
