// Package profiling serves the profiles of the Go runtime to operators.
package profiling

import (
	"net/http"
	"net/http/pprof"

	"ringlog/internal/module"
)

// RegisterRoutes registers the endpoints under /debug/pprof/.
func RegisterRoutes(router module.Router) {
	for _, endpoint := range []struct {
		name  string
		serve http.HandlerFunc
	}{{"", pprof.Index}, {"profile", pprof.Profile}, {"trace", pprof.Trace}} {
		router.HandleOperator("GET /debug/pprof/"+endpoint.name, func(writer http.ResponseWriter, request *http.Request) error {
			endpoint.serve(writer, request)
			return nil
		})
	}
}
