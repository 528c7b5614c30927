package api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"ringlog/internal/status"
)

// checkAdminParameters refuses a request under /admin whose query has a parameter that is not in knownNames. An ignored
// parameter would widen the request: a misspelled "key" removes all of a tenant's overrides. The endpoints of libraries,
// /metrics and the profiles, define their own parameters.
func checkAdminParameters(request *http.Request, knownNames []string) error {
	if !strings.HasPrefix(request.URL.Path, "/admin/") {
		return nil
	}
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return status.Errorf(status.InvalidArgument, "invalid parameter encoding: %w", err)
	}
	return checkParameterNames(values, knownNames...)
}

func checkParameterNames(values url.Values, knownNames ...string) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch {
		case len(knownNames) == 0:
			return status.Errorf(status.InvalidArgument, "unknown parameter %.100q; this endpoint takes none", name)
		case !slices.Contains(knownNames, name):
			return status.Errorf(status.InvalidArgument, "unknown parameter %.100q; this endpoint takes only %s", name, strings.Join(knownNames, ", "))
		}
	}
	return nil
}
