package api

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"ringlog/internal/status"
)

// Retry-After stays within these bounds, because some clients drop a batch rather than wait longer.
const (
	minRetryAfterSeconds = 1
	maxRetryAfterSeconds = 5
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

// errorWriter writes err as the response to request.
type errorWriter func(writer http.ResponseWriter, request *http.Request, err error)

func writeTextError(writer http.ResponseWriter, _ *http.Request, err error) {
	http.Error(writer, strings.ToValidUTF8(err.Error(), "\uFFFD"), prepareErrorResponse(writer.Header(), err))
}

// NewUnavailableHandler returns a handler that answers every request with 503 and reason, for a node that is starting.
func NewUnavailableHandler(reason string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writeTextError(writer, request, status.Errorf(status.Unavailable, "%s", reason))
	})
}
