package ruler

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/module"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// RulesPath is the path of all groups of a tenant.
const RulesPath = "/loki/api/v1/rules"

const (
	jsonMediaType = "application/json"
	// yamlMemoryFactor is the memory of the YAML library's syntax tree for each byte of dense input.
	yamlMemoryFactor = 100
)

// RegisterRoutes registers Loki's ruler API.
func (r *Ruler) RegisterRoutes(router module.Router) {
	for _, prefix := range []string{RulesPath, "/api/prom/rules"} {
		router.HandleTenantRead("GET "+prefix, r.serveRules)
		router.HandleTenant("POST "+prefix+"/{namespace}", tenant.ScopeRules, r.serveGroupUpdate)
		for _, path := range []string{prefix + "/{namespace}", prefix + "/{namespace}/{group}"} {
			router.HandleTenantRead("GET "+path, r.serveRules)
			router.HandleTenant("DELETE "+path, tenant.ScopeRules, r.serveGroupDeletion)
		}
	}
	router.HandleTenantRead("GET /prometheus/api/v1/rules", r.serveRuleStatuses)
	router.HandleTenantRead("GET /prometheus/api/v1/alerts", r.serveAlerts)
	router.HandleOperator("POST /admin/rules/confirm", r.serveConfirmation)
	router.HandleOperator("DELETE /admin/tenants/{id}/rules", r.serveTenantDeletion)
}

// serveRules sends the group or the namespace in the path, or all namespaces.
func (r *Ruler) serveRules(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if err := r.reserveResponseMemory(request, tenantID, 8*maxRulesBytes); err != nil {
		return err
	}
	namespaces, err := r.readRules(request.Context(), tenantID)
	if err != nil {
		return err
	}
	encode := namespaces.encodeYAML
	namespace := request.PathValue("namespace")
	switch name := request.PathValue("group"); {
	case name != "":
		var group Group
		group, err = namespaces.findGroup(namespace, name)
		encode = group.encodeYAML
	case namespaces[namespace] != nil:
		encode = Namespaces{namespace: namespaces[namespace]}.encodeYAML
	case namespace != "" || len(namespaces) == 0:
		err = errNoGroups
	}
	if err != nil {
		return err
	}
	return r.writeEncoded(writer, request, tenantID, "application/yaml", encode)
}

// reserveResponseMemory holds size bytes until the end of the response scope of request.
func (r *Ruler) reserveResponseMemory(request *http.Request, tenantID string, size int) error {
	reservation, err := r.config.Memory.Reserve(request.Context(), memory.Request{
		Class: memory.Aggregate, Tenant: tenantID, Bytes: min(int64(size), r.config.Memory.GetMaxBytes(memory.Aggregate)),
	})
	reservation.ReleaseAfterResponse(request.Context())
	return err
}

func (r *Ruler) writeEncoded(writer http.ResponseWriter, request *http.Request, tenantID, mediaType string, encode func() ([]byte, error)) error {
	var body []byte
	err := r.config.Scheduler.Run(request.Context(), getSlotRequest(tenantID), func(func() error) (err error) {
		body, err = encode()
		return err
	})
	if err == nil {
		writeResponse(writer, http.StatusOK, mediaType, body)
	}
	return err
}

func getSlotRequest(tenantID string) sched.Request {
	return sched.Request{Class: sched.Search, Tenant: tenantID}
}

func writeResponse(writer http.ResponseWriter, statusCode int, mediaType string, body []byte) {
	writer.Header().Set("Content-Type", mediaType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // An error means that the client has disconnected.
}

func (r *Ruler) serveGroupUpdate(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	bodyBytes := int64(MaxGroupBytes)
	if request.ContentLength >= 0 {
		bodyBytes = min(request.ContentLength, bodyBytes)
	}
	reservation := r.config.Memory.NewReservation(memory.QueuedQuery, tenantID)
	defer reservation.Release()
	if !reservation.TryGrow(bodyBytes) {
		return status.Errorf(status.RateLimited, "the waiting requests of tenant %s fill its share of this node's memory", tenantID)
	}
	text, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, MaxGroupBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return status.Errorf(status.TooLarge, "a rule group may have at most %d bytes", MaxGroupBytes)
	} else if err != nil {
		return status.Errorf(status.InvalidArgument, "read the body: %w", err)
	}
	return r.applyChange(writer, request, tenantID, yamlMemoryFactor*len(text), func() error {
		var group Group
		if err := r.config.Scheduler.Run(request.Context(), getSlotRequest(tenantID), func(checkpoint func() error) (err error) {
			group, err = ParseGroup(text, checkpoint)
			return err
		}); err != nil {
			return err
		}
		return r.setGroup(request.Context(), tenantID, request.PathValue("namespace"), group)
	})
}

func (r *Ruler) serveGroupDeletion(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	return r.applyChange(writer, request, tenantID, 0, func() error {
		return r.deleteGroups(request.Context(), tenantID, request.PathValue("namespace"), request.PathValue("group"))
	})
}

func (r *Ruler) serveTenantDeletion(writer http.ResponseWriter, request *http.Request) error {
	tenantID := request.PathValue("id")
	if err := model.ValidateTenantID(tenantID); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	return r.applyChange(writer, request, tenantID, 0, func() error {
		_, err := r.deleteAllGroups(request.Context(), tenantID, false, request.Context().Err)
		return err
	})
}

// applyChange calls change with the memory of the tenant's document and extraBytes, and sends Loki's response.
func (r *Ruler) applyChange(writer http.ResponseWriter, request *http.Request, tenantID string, extraBytes int, change func() error) error {
	ctx, releaseMemory := memory.WithResponseScope(request.Context())
	defer releaseMemory()
	if err := r.reserveResponseMemory(request.WithContext(ctx), tenantID, 2*maxRulesBytes+extraBytes); err != nil {
		return err
	}
	if err := tenant.Reauthorize(ctx); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	writeResponse(writer, http.StatusAccepted, jsonMediaType, []byte(`{"status":"success","data":null,"errorType":"","error":""}`))
	return nil
}

// matchesFilter reports whether the repeatable parameter name, with or without brackets, is absent or has value.
func matchesFilter(parameters url.Values, name, value string) bool {
	values := slices.Concat(parameters[name], parameters[name+"[]"])
	return len(values) == 0 || slices.Contains(values, value)
}

func (r *Ruler) serveRuleStatuses(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := request.URL.Query()
	excludedType, isValid := map[string]string{"": "", "alert": typeRecording, "record": typeAlerting}[parameters.Get("type")]
	if !isValid {
		writeResponse(writer, http.StatusBadRequest, jsonMediaType,
			[]byte(`{"status":"error","errorType":"bad_data","error":"the parameter type must be alert or record"}`))
		return nil
	}
	return r.writeStatuses(writer, request, tenantID, func(groups []GroupStatus) any {
		selected := []GroupStatus{}
		for _, group := range groups {
			group.Rules = slices.DeleteFunc(group.Rules, func(rule RuleStatus) bool {
				return rule.Type == excludedType || !matchesFilter(parameters, "rule_name", rule.Name)
			})
			isSelected := matchesFilter(parameters, "file", group.Namespace) && matchesFilter(parameters, "rule_group", group.Name)
			if isSelected && len(group.Rules) > 0 {
				selected = append(selected, group)
			}
		}
		return map[string]any{"groups": selected}
	})
}

func (r *Ruler) serveAlerts(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	return r.writeStatuses(writer, request, tenantID, func(groups []GroupStatus) any {
		alerts := []Alert{}
		for _, group := range groups {
			for _, rule := range group.Rules {
				alerts = append(alerts, rule.Alerts...)
			}
		}
		return map[string]any{"alerts": alerts}
	})
}

// writeStatuses sends a response of the Prometheus API, whose data is the result of selectData.
func (r *Ruler) writeStatuses(writer http.ResponseWriter, request *http.Request, tenantID string, selectData func([]GroupStatus) any) error {
	if err := r.reserveResponseMemory(request, tenantID, maxTenantAlertBytes+2*maxRulesBytes); err != nil {
		return err
	}
	groups, err := r.getStatuses(request.Context(), tenantID)
	if err != nil {
		return err
	}
	return r.writeEncoded(writer, request, tenantID, jsonMediaType, func() ([]byte, error) {
		return json.Marshal(map[string]any{"status": "success", "data": selectData(groups)})
	})
}
