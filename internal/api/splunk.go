package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

const splunkPrefix = "/services/collector"

// The codes of the HTTP Event Collector for a whole request.
const (
	splunkTokenDisabled = 1
	splunkTokenRequired = 2
	splunkInvalidToken  = 4
	splunkNoData        = 5
	splunkInternalError = 8
	splunkServerBusy    = 9
)

// splunkCodes holds the code of each error class that is not splunkInternalError.
var splunkCodes = map[status.Code]int{
	status.InvalidArgument:      push.SplunkInvalidFormat,
	status.TooLarge:             push.SplunkInvalidFormat,
	status.UnsupportedMediaType: push.SplunkInvalidFormat,
	status.Unauthenticated:      splunkInvalidToken,
	status.PermissionDenied:     splunkTokenDisabled,
	status.RateLimited:          splunkServerBusy,
	status.Unavailable:          splunkServerBusy,
	status.Canceled:             splunkServerBusy,
}

var errNoSplunkData = status.Errorf(status.InvalidArgument, "the body has no events")

func (s *server) registerSplunkRoutes() {
	for _, path := range []string{"", "/event", "/event/1.0"} {
		s.handlePush("POST "+splunkPrefix+path, push.SplunkEvents.ParseHeaders, s.newSplunkHandler(push.SplunkEvents))
		// Docker's logging driver starts no container unless this succeeds.
		s.handlePublic("OPTIONS "+splunkPrefix+path, func(writer http.ResponseWriter, _ *http.Request) error {
			writer.Header().Set("Allow", "OPTIONS, POST")
			return nil
		})
	}
	for _, version := range []string{"", "/1.0"} {
		s.handlePush("POST "+splunkPrefix+"/raw"+version, push.SplunkRaw.ParseHeaders, s.newSplunkHandler(push.SplunkRaw))
		s.handlePublic("GET "+splunkPrefix+"/health"+version, s.serveSplunkHealth)
	}
}

func (s *server) serveSplunkHealth(writer http.ResponseWriter, _ *http.Request) error {
	if err := s.Node.CheckReadiness(); err != nil {
		return status.Errorf(status.Unavailable, "not ready: %w", err)
	}
	writeJSONText(writer, http.StatusOK, `{"text":"HEC is healthy","code":17}`)
	return nil
}

func (s *server) newSplunkHandler(format push.Format) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		rejection, err := s.pushBody(writer, request, tenantID, format.ParseHeaders)
		if err != nil {
			return err
		}
		if rejection.Items == "" {
			return errNoSplunkData
		}
		for index, item := range []byte(rejection.Items) {
			if item != push.SplunkSuccess {
				writeJSONText(writer, http.StatusBadRequest, fmt.Sprintf(`{"text":"%s","code":%d,"invalid-event-number":%d}`,
					appendEscapedText(nil, rejection.Message), item&^push.ItemRejected, index))
				return nil
			}
		}
		writeJSONText(writer, http.StatusOK, `{"text":"Success","code":0}`)
		return nil
	}
}

func writeSplunkError(writer http.ResponseWriter, _ *http.Request, err error) {
	code := cmp.Or(splunkCodes[status.GetCode(err)], splunkInternalError)
	switch {
	case errors.Is(err, errTokenRequired):
		code = splunkTokenRequired
	case errors.Is(err, errNoSplunkData):
		code = splunkNoData
	}
	writeJSONText(writer, prepareErrorResponse(writer.Header(), err), fmt.Sprintf(`{"text":"%s","code":%d}`, appendEscapedText(nil, err.Error()), code))
}
