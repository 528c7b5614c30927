package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/memory"
	"ringlog/internal/ruler"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

func (s *server) registerRuleRoutes() {
	handle := func(pattern string, scope tenant.Scope, serve tenantHandler) {
		s.handleTenant(pattern, scope, writeTextError, s.admitRead(s.scheduleResponse(serve)))
	}
	for _, prefix := range []string{lokiPrefix + "/rules", "/api/prom/rules"} {
		handle("GET "+prefix, tenant.ScopeRead, s.serveRules)
		// admitRead would consume a body that curl has labeled as a form.
		s.handleTenant("POST "+prefix+"/{namespace}", tenant.ScopeRules, writeTextError, s.serveGroupUpdate)
		for _, path := range []string{prefix + "/{namespace}", prefix + "/{namespace}/{group}"} {
			handle("GET "+path, tenant.ScopeRead, s.serveRules)
			handle("DELETE "+path, tenant.ScopeRules, s.serveGroupDeletion)
		}
	}
	handle("GET /prometheus/api/v1/rules", tenant.ScopeRead, s.serveRuleStatuses)
	handle("GET /prometheus/api/v1/alerts", tenant.ScopeRead, s.serveAlerts)
}

// serveRules sends the group or the namespace in the path, or all namespaces.
func (s *server) serveRules(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	namespaces, err := s.Ruler.ReadRules(request.Context(), tenantID)
	if err != nil {
		return err
	}
	var result any = namespaces
	namespace := request.PathValue("namespace")
	switch name := request.PathValue("group"); {
	case name != "":
		result, err = namespaces.FindGroup(namespace, name)
	case namespaces[namespace] != nil:
		result = ruler.Namespaces{namespace: namespaces[namespace]}
	case namespace != "" || len(namespaces) == 0:
		err = ruler.ErrNoGroups
	}
	if err != nil {
		return err
	}
	encoded, err := s.encodeResponse(request.Context(), yaml.Marshal, result)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/yaml")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = writer.Write(encoded) // An error means that the client has disconnected.
	return nil
}

func (s *server) serveGroupUpdate(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	ctx := request.Context()
	body := &chargedBody{ReadCloser: request.Body, tenantID: tenantID, reservation: s.Memory.NewReservation(memory.QueuedQuery, tenantID)}
	defer body.reservation.Release()
	text, err := io.ReadAll(http.MaxBytesReader(writer, body, ruler.MaxGroupBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return status.Errorf(status.TooLarge, "a rule group may have at most %d bytes", ruler.MaxGroupBytes)
	} else if err != nil {
		return cmp.Or(body.err, status.Errorf(status.InvalidArgument, "read the body: %w", err))
	}
	var group ruler.Group
	if err := s.Scheduler.Run(ctx, sched.Request{Class: sched.Search, Tenant: tenantID}, func(checkpoint func() error) (err error) {
		group, err = ruler.ParseGroup(text, checkpoint)
		return err
	}); err != nil {
		return err
	}
	return writeAccepted(writer, s.Ruler.SetGroup(ctx, tenantID, request.PathValue("namespace"), group))
}

func (s *server) serveGroupDeletion(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	return writeAccepted(writer, s.Ruler.DeleteGroups(request.Context(), tenantID, request.PathValue("namespace"), request.PathValue("group")))
}

// writeAccepted returns err, or sends the response to a stored change.
func writeAccepted(writer http.ResponseWriter, err error) error {
	if err != nil {
		return err
	}
	setMediaType(writer.Header(), jsonMediaType)
	writer.WriteHeader(http.StatusAccepted)
	_, _ = io.WriteString(writer, `{"status":"success","data":null,"errorType":"","error":""}`) // An error means that the client has disconnected.
	return nil
}

// matchesFilter reports whether the repeatable parameter name, with or without brackets, is absent or has value.
func matchesFilter(parameters url.Values, name, value string) bool {
	values := slices.Concat(parameters[name], parameters[name+"[]"])
	return len(values) == 0 || slices.Contains(values, value)
}

func (s *server) serveRuleStatuses(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := request.URL.Query()
	excludedType, isValid := map[string]string{"": "", "alert": ruler.TypeRecording, "record": ruler.TypeAlerting}[parameters.Get("type")]
	if !isValid {
		return status.Errorf(status.InvalidArgument, "type is %.100q; it must be alert or record", parameters.Get("type"))
	}
	groups, err := s.Ruler.GetStatuses(request.Context(), tenantID)
	if err != nil {
		return err
	}
	selected := []ruler.GroupStatus{}
	for _, group := range groups {
		group.Rules = slices.DeleteFunc(group.Rules, func(rule ruler.RuleStatus) bool {
			return rule.Type == excludedType || !matchesFilter(parameters, "rule_name", rule.Name)
		})
		if len(group.Rules) > 0 && matchesFilter(parameters, "file", group.Namespace) && matchesFilter(parameters, "rule_group", group.Name) {
			selected = append(selected, group)
		}
	}
	return s.writeChargedData(writer, request, map[string]any{"groups": selected})
}

func (s *server) serveAlerts(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	groups, err := s.Ruler.GetStatuses(request.Context(), tenantID)
	if err != nil {
		return err
	}
	alerts := []ruler.Alert{}
	for _, group := range groups {
		for _, rule := range group.Rules {
			alerts = append(alerts, rule.Alerts...)
		}
	}
	return s.writeChargedData(writer, request, map[string]any{"alerts": alerts})
}
