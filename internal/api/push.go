package api

import (
	"net/http"

	"ringlog/internal/httpserver"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
	"ringlog/internal/write/distributor"
)

// handlePlainPush registers a push that is answered as Loki does: with 204, or with an error in text.
func (s *server) handlePlainPush(pattern string, parseHeaders headerParser) {
	s.handlePush(pattern, parseHeaders, func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		if err := requireAllAccepted(s.pushBody(writer, request, tenantID, parseHeaders)); err != nil {
			return err
		}
		writer.WriteHeader(http.StatusNoContent)
		return nil
	})
}

// requireAllAccepted turns the rejection of some entries into an error.
func requireAllAccepted(rejection push.Rejection, err error) error {
	if err == nil && rejection.Message != "" {
		return status.Errorf(status.InvalidArgument, "%s", rejection.Message)
	}
	return err
}

// headerParser is a function such as push.ParseLokiHeaders.
type headerParser func(contentType, contentEncoding string) (push.Format, push.Encoding, error)

// pushBody passes the body of request to the distributor, in the format that parseHeaders selects.
func (s *server) pushBody(writer http.ResponseWriter, request *http.Request, tenantID string, parseHeaders headerParser) (push.Rejection, error) {
	var rejection push.Rejection
	format, encoding, err := parseHeaders(request.Header.Get("Content-Type"), request.Header.Get("Content-Encoding"))
	var mapping *push.Mapping
	if err == nil {
		mapping, err = push.ParseMapping(format, request.PathValue("index"), request.URL.RawQuery)
	}
	if err == nil && format == push.ElasticsearchBulk {
		mapping.KeepsRejected = isTelegraf(request)
	}
	if err == nil {
		batching, _ := request.Context().Value(batchingKey{}).(quorum.Batching)
		rejection, err = s.Distributor.Push(request.Context(), distributor.Request{Tenant: tenantID, Format: format, Encoding: encoding,
			IdempotencyKey: request.Header.Get("Idempotency-Key"), ContentLength: request.ContentLength,
			Body: s.newUploadReader(writer, request.Body), Batching: batching,
			IsPrefetched: httpserver.IsBodyPrefetched(request),
			Mapping:      mapping})
	}
	err = s.makeRetryable(request, err)
	if code := status.GetCode(err); err != nil {
		httpserver.DiscardBody(writer, request, code == status.RateLimited || code == status.Unavailable)
	}
	return rejection, err
}

// makeRetryable turns a failure that is not the fault of the push into 503. Agents discard a batch after most other
// statuses; those of OpenTelemetry do so even after 500.
func (s *server) makeRetryable(request *http.Request, err error) error {
	if err == nil {
		return nil
	}
	switch status.GetCode(err) {
	case status.InvalidArgument, status.TooLarge, status.UnsupportedMediaType, status.RateLimited, status.Unavailable,
		status.Unauthenticated, status.PermissionDenied:
		return err
	case status.Canceled:
		if request.Context().Err() != nil {
			return err
		}
	case status.Internal:
		s.Logger.Error("push failed", "error", err)
	}
	return &status.Error{Code: status.Unavailable, Cause: err}
}
