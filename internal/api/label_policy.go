package api

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// Authorization writes the label policies of a request into its form, before any other step reads that. Whatever
// forwards, shares or caches a request by its parameters therefore keeps them. A client that sends the parameter
// itself only restricts its own request further.

// policyParameter has one value for each policy that applies, as a JSON array of selectors.
const policyParameter = "label_policy"

// maxPolicyCount allows the policies of a token, of a gateway and of the client.
const maxPolicyCount = 3

// restrictablePaths lists the endpoints under lokiPrefix that read streams only through parameters.getRestriction, or
// read none. Every other endpoint refuses a restricted request, and so does a new one until it is added here and to
// TestRestrictedReaderSeesATenantWithOnlyItsStreams.
var restrictablePaths = []string{
	"/query_range", "/query", "/tail", "/labels", "/label", "/label/{name}/values", "/series", "/index/stats",
	"/index/volume", "/index/volume_range", "/detected_labels", "/detected_fields", "/detected_field/{name}/values",
	"/patterns", "/format_query", "/drilldown-limits",
}

// restrictRequest returns request with the policies of token and of the gateway's header, or refuses it if its endpoint
// cannot apply them. request is authorized for scope.
func restrictRequest(request *http.Request, token tenant.Token, scope tenant.Scope) (*http.Request, error) {
	headerValues := request.Header.Values(labelpolicy.Header)
	// A gateway also sends its header with pushes, which Loki does not restrict. Agents would drop the refused lines.
	if scope == tenant.ScopeWrite {
		headerValues = nil
	}
	// The endpoints of ScopeTokens apply the selectors of the token themselves.
	if len(headerValues) == 0 && (len(token.Selectors) == 0 || scope == tenant.ScopeTokens) {
		return request, nil
	}
	headerPolicy, err := labelpolicy.ParseHeader(headerValues, token.Tenant)
	if err != nil {
		return nil, err
	}
	if _, path, _ := strings.Cut(request.Pattern, " "+lokiPrefix); !slices.Contains(restrictablePaths, path) {
		cause := "a token that has a selector"
		if len(headerPolicy) > 0 {
			cause = "the header " + labelpolicy.Header
		}
		return nil, status.Errorf(status.PermissionDenied,
			"this endpoint concerns all streams of the tenant, so it refuses a request with %s", cause)
	}
	parameters := url.Values{}
	for _, policy := range []labelpolicy.Policy{token.Selectors, headerPolicy} {
		if len(policy) > 0 {
			encoded, _ := json.Marshal(policy) // Strings always encode.
			parameters.Add(policyParameter, string(encoded))
		}
	}
	restricted := request.Clone(request.Context())
	restricted.URL.RawQuery, restricted.Form = parameters.Encode()+"&"+request.URL.RawQuery, nil
	return restricted, nil
}

// getRestriction compiles policyParameter. After an error, the result is not a restriction, and p.err is set.
func (p *parameters) getRestriction() (restriction labelpolicy.Restriction) {
	texts := p.values[policyParameter]
	if len(texts) == 0 {
		return restriction
	}
	if len(texts) > maxPolicyCount {
		p.fail("the parameter %s has %d values; the limit is %d", policyParameter, len(texts), maxPolicyCount)
	}
	p.runInSlot(func() (err error) {
		policies := make([]labelpolicy.Policy, len(texts))
		for index, text := range texts {
			if err := json.Unmarshal([]byte(text), &policies[index]); err != nil {
				return status.Errorf(status.InvalidArgument, "%s must be a JSON array of selectors: %w",
					policyParameter, err)
			}
		}
		restriction, err = labelpolicy.Compile(policies...)
		return err
	})
	return restriction
}
