package api

import (
	"net/http"

	"ringlog/internal/status"
)

// classifyCancellation keeps status.Canceled only if the client has closed its connection. Any other cancellation is the
// cluster's.
func classifyCancellation(request *http.Request, err error) error {
	if status.GetCode(err) == status.Canceled && request.Context().Err() == nil {
		return &status.Error{Code: status.Unavailable, Cause: err}
	}
	return err
}

// hideCanceledStatus sends 503 where handler, and so its metrics, have 499. A client that has closed only its sending side
// looks like one that has left, but reads the response, and agents do not retry a 499.
func hideCanceledStatus(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(clientStatusWriter{writer}, request)
	}
}

// clientStatusWriter replaces the status that the metrics record by the one that the client needs.
type clientStatusWriter struct{ http.ResponseWriter }

// Unwrap serves http.ResponseController.
func (w clientStatusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w clientStatusWriter) WriteHeader(code int) {
	if code == int(status.Canceled) {
		code = prepareErrorResponse(w.Header(), &status.Error{Code: status.Unavailable})
	}
	if code >= http.StatusBadRequest && w.Header().Get(grpcStatusTrailer) != "" {
		code = http.StatusOK // gRPC has no other HTTP status.
	}
	w.ResponseWriter.WriteHeader(code)
}
