package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/audit"
	"ringlog/internal/httpserver"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

func (s *server) registerDeletionRoutes() {
	handle := func(method string, serve tenantHandler) {
		s.handleTenant(method+" "+lokiPrefix+"/delete", tenant.ScopeDelete, withRequestTimes(s.auditTenantChanges(s.admitRead(false, serve))))
	}
	handle(http.MethodGet, reauthorizeResponse(s.serveDeleteRequestList))
	handle(http.MethodPost, s.withTenantBaseVersion(s.serveDeleteRequest))
	handle(http.MethodPut, s.withTenantBaseVersion(s.serveDeleteRequest))
	handle(http.MethodDelete, s.withTenantBaseVersion(s.serveDeleteCancellation))
	s.registerLifecycleRoutes()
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

// requireSingleValues refuses a parameter that is not in knownNames, repeated or empty. Ignoring it could widen a deletion.
func (p *parameters) requireSingleValues(knownNames ...string) {
	p.err = cmp.Or(p.err, checkParameterNames(p.values, knownNames...))
	for _, name := range knownNames {
		if values := p.values[name]; len(values) > 1 || slices.Contains(values, "") {
			p.fail("the parameter %s must have one value", name)
		}
	}
}

// getDeletion reads the parameters query, start and end. Both times are inclusive.
func (p *parameters) getDeletion() model.Deletion {
	p.requireSingleValues("query", "start", "end", "max_interval")
	query := p.getQuery()
	if p.values.Get("start") == "" {
		p.fail("the parameter start is required")
	}
	var deletion model.Deletion
	deletion.TimeRange.Min = getParameter(p, "start", 0, parseDeletionTime)
	deletion.TimeRange.Max = getParameter(p, "end", p.getEndTime("end"), parseDeletionTime)
	if deletion.TimeRange.Max > p.now {
		p.fail("end (%s) must not be in the future; the time is %s", formatTime(deletion.TimeRange.Max), formatTime(p.now))
	}
	if deletion.TimeRange.Min >= deletion.TimeRange.Max {
		p.fail("start (%s) must be before end (%s)", formatTime(deletion.TimeRange.Min), formatTime(deletion.TimeRange.Max))
	}
	p.runInSlot(func() error {
		deletion.Query = query.String()
		_, err := logql.CompileDeletions(model.Deletions{deletion})
		return err
	})
	return deletion
}

// applyArrivalTime lowers the default end of deletion to the arrival of the request, so that a wait does not widen the deletion.
// It returns the duration of that wait, or 0 if the request has the parameter end.
func (p *parameters) applyArrivalTime(deletion *model.Deletion) time.Duration {
	times, isKnown := p.ctx.Value(requestTimesKey{}).(requestTimes)
	if !isKnown || p.err != nil || p.values.Has("end") {
		return 0
	}
	// In this order, a pause between both readings cannot give a time before the arrival.
	delay := time.Since(times.arrival)
	deletion.TimeRange.Max = min(p.now, p.clock.Now().Add(-delay).UnixNano())
	if deletion.TimeRange.Min >= deletion.TimeRange.Max {
		p.fail("start (%s) must be before the arrival of the request (%s)", formatTime(deletion.TimeRange.Min), formatTime(deletion.TimeRange.Max))
	}
	return time.Duration(p.now - deletion.TimeRange.Max)
}

// withTenantBaseVersion is withBaseVersion for a tenantHandler.
func (s *server) withTenantBaseVersion(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		return s.withBaseVersion(func(writer http.ResponseWriter, request *http.Request) error {
			return serve(writer, request, tenantID)
		})(writer, request)
	}
}

// A request is delayed if more than maxHandlerDelay passes between its arrival and the start of its handler, or more than maxCatchUpDelay
// until it has its base version.
const maxHandlerDelay, maxCatchUpDelay = 2 * time.Millisecond, time.Second

type requestTimesKey struct{}

type requestTimes struct{ arrival, start time.Time }

// withRequestTimes must precede the reading of the body, since the kernel has the time of only the last data that it has received.
func withRequestTimes(serve tenantHandler) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		arrival, start := httpserver.GetRequestTimes(request.Context())
		return serve(writer, request.WithContext(context.WithValue(request.Context(), requestTimesKey{}, requestTimes{arrival, start})), tenantID)
	}
}

// applyArrivalVersion keeps a delayed request from undoing a change that this node has loaded since its arrival. A request that
// is not delayed keeps its base version, since an idle node may load an earlier change only for that request.
func (s *server) applyArrivalVersion(request *http.Request) context.Context {
	if request.Header.Get(admin.BaseVersionHeader) != "" {
		return request.Context()
	}
	ctx := tenant.WithoutClientVersion(request.Context())
	times, _ := ctx.Value(requestTimesKey{}).(requestTimes)
	if times.start.Sub(times.arrival) <= maxHandlerDelay && time.Since(times.arrival) <= maxCatchUpDelay {
		return ctx
	}
	return tenant.WithBaseVersion(ctx, s.Tenants.GetVersionAt(times.arrival))
}

func (s *server) serveDeleteRequest(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	ctx := s.applyArrivalVersion(request)
	parameters := s.parseParameters(writer, request)
	deletion := parameters.getDeletion()
	ctx = tenant.WithRequestDelay(ctx, parameters.applyArrivalTime(&deletion))
	if parameters.err != nil {
		return parameters.err
	}
	id, err := s.Tenants.AddDeleteRequest(ctx, tenantID, deletion, time.Unix(0, parameters.now))
	if errors.Is(err, tenant.ErrRecentlyCanceled) {
		version := strconv.FormatUint(s.Tenants.GetVersion(), 10)
		writer.Header().Set(admin.BaseVersionHeader, version)
		return fmt.Errorf("%w. Nothing is deleted; if the request is intended, repeat it with the header '%s: %s'", err, admin.BaseVersionHeader, version)
	}
	if err != nil {
		return err
	}
	writer.Header().Set("X-Delete-Request-ID", id)
	// The query is not logged, since it may name what the tenant erases.
	audit.Describe(request.Context(), tenantID, "request_id=%s", id)
	return s.announceChange(writer, request)
}

func (s *server) serveDeleteCancellation(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	ctx := s.applyArrivalVersion(request)
	parameters := s.parseParameters(writer, request)
	id := parameters.values.Get("request_id")
	if id == "" {
		parameters.fail("the parameter request_id is required")
	}
	isForced := getParameter(parameters, "force", false, strconv.ParseBool)
	if parameters.err != nil {
		return parameters.err
	}
	if err := s.Tenants.CancelDeleteRequest(ctx, tenantID, id, time.Unix(0, parameters.now), isForced); err != nil {
		return err
	}
	audit.Describe(request.Context(), tenantID, "request_id=%s", id)
	return s.announceChange(writer, request)
}

// formatSeconds returns Unix seconds with the digits of the fraction that are needed.
func formatSeconds(nanoseconds int64) json.Number {
	text := big.NewRat(nanoseconds, int64(time.Second)).FloatString(9)
	return json.Number(strings.TrimSuffix(strings.TrimRight(text, "0"), "."))
}

func (s *server) serveDeleteRequestList(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	// The progress of a request is not announced.
	if err := s.Tenants.Refresh(request.Context()); err != nil {
		return err
	}
	return writeJSON(writer, request, describeDeleteRequests(s.Tenants.GetLifecycle(tenantID)))
}

func describeDeleteRequests(lifecycle tenant.Lifecycle) []admin.DeleteRequest {
	list := []admin.DeleteRequest{}
	for _, stored := range lifecycle.DeleteRequests {
		described := admin.DeleteRequest{
			ID: stored.ID, Query: stored.Query, Status: admin.StatusReceived, CreatedAt: formatSeconds(stored.Created.UnixNano()),
			StartTime: formatSeconds(stored.Start), EndTime: formatSeconds(stored.End),
		}
		if stored.IsProcessed {
			described.Status = admin.StatusProcessed
		} else if !stored.IsIrrevocable {
			described.CancelableUntil = formatSeconds(convertToNanoseconds(stored.CancelableUntil))
		}
		list = append(list, described)
	}
	return list
}
