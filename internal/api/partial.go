package api

import (
	"fmt"
	"net/http"

	"ringlog/internal/quorum"
)

// partialHeader says what a partial answer may lack. A complete answer does not have it.
const partialHeader = "X-Ringlog-Partial"

// serveWithPartialOption calls serve under the request's parameter allow_partial. streamJSON reports the resulting gaps.
func (s *server) serveWithPartialOption(writer http.ResponseWriter, request *http.Request, tenantID string, serve tenantHandler) error {
	parameters := s.parseParameters(writer, request)
	if getParameter(parameters, "allow_partial", false, parseBoolean) {
		request = request.WithContext(quorum.WithPartialListings(request.Context()))
	}
	if parameters.err != nil {
		return parameters.err
	}
	err := serve(writer, request, tenantID)
	if quorum.IsNoReadQuorum(err) {
		return fmt.Errorf("%w; allow_partial=true (ringlog query --allow-partial) answers from the remaining data", err)
	}
	return err
}

// beginSuccess writes a successful response up to the value of its member data.
func (s *jsonStream) beginSuccess() {
	s.writeRaw(`{"status":"success",`)
	if s.warning != "" {
		s.writeRaw(`"warnings":[`)
		s.writeString(s.warning)
		s.writeRaw(`],`)
	}
	s.writeRaw(`"data":`)
}
