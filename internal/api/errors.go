package api

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"ringlog/internal/redact"
	"ringlog/internal/status"
)

// Retry-After stays within these bounds, because a client drops its batch if the delay exceeds the rest of its retry timeout.
const (
	minRetryAfterSeconds = 1
	maxRetryAfterSeconds = 30
)

// prepareErrorResponse sets the headers that accompany err, and returns its HTTP status.
func prepareErrorResponse(header http.Header, err error) int {
	code := status.GetCode(err)
	switch code {
	case status.RateLimited, status.Unavailable:
		classified, _ := errors.AsType[*status.Error](err)
		seconds := min(max(int(math.Ceil(classified.RetryAfter.Seconds())), minRetryAfterSeconds), maxRetryAfterSeconds)
		header.Set("Retry-After", strconv.Itoa(seconds))
	case status.Unauthenticated:
		header.Set("WWW-Authenticate", `Bearer realm="ringlog"`)
	}
	return int(code)
}

// WriteError writes err as the response to request, in the format of the endpoint's protocol. It needs no route, so that a
// request that is refused before it reaches one gets the same format.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	err = redact.Error(err)
	switch path := request.URL.Path; {
	case path == otlpPath, path == defaultOTLPPath:
		writeOTLPError(writer, request, err)
	case path == grpcExportPath:
		writeGRPCError(writer, request, err)
	case isElasticsearchPath(path):
		writeElasticsearchError(writer, request, err)
	case strings.HasPrefix(path, splunkPrefix):
		writeSplunkError(writer, request, err)
	default:
		writeTextError(writer, request, err)
	}
}

func writeTextError(writer http.ResponseWriter, _ *http.Request, err error) {
	http.Error(writer, strings.ToValidUTF8(err.Error(), "\uFFFD"), prepareErrorResponse(writer.Header(), err))
}

// NewUnavailableHandler returns a handler that answers every request with 503 and reason, for a node that is starting.
func NewUnavailableHandler(reason string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		WriteError(writer, request, status.Errorf(status.Unavailable, "%s", reason))
	})
}
