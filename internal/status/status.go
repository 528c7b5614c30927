// Package status classifies errors, so that the class survives an RPC and selects the HTTP status of a response.
package status

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Code is the class of an error. Its value is the HTTP status that reports it.
type Code int

// The error classes.
const (
	InvalidArgument      Code = http.StatusBadRequest
	Unauthenticated      Code = http.StatusUnauthorized
	PermissionDenied     Code = http.StatusForbidden
	NotFound             Code = http.StatusNotFound
	Conflict             Code = http.StatusConflict
	PreconditionFailed   Code = http.StatusPreconditionFailed
	PreconditionRequired Code = http.StatusPreconditionRequired
	TooLarge             Code = http.StatusRequestEntityTooLarge
	UnsupportedMediaType Code = http.StatusUnsupportedMediaType
	RateLimited          Code = http.StatusTooManyRequests
	Canceled             Code = 499
	Internal             Code = http.StatusInternalServerError
	Unimplemented        Code = http.StatusNotImplemented
	Unavailable          Code = http.StatusServiceUnavailable
	Timeout              Code = http.StatusGatewayTimeout
	InsufficientStorage  Code = http.StatusInsufficientStorage
)

// Error is an error with a class.
type Error struct {
	Code Code
	// RetryAfter is the suggested delay before a retry, or 0 for the default.
	RetryAfter time.Duration
	Cause      error
}

func (e *Error) Error() string { return e.Cause.Error() }
func (e *Error) Unwrap() error { return e.Cause }

// Errorf is fmt.Errorf with a class.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Cause: fmt.Errorf(format, arguments...)}
}

// GetCode returns the class of the non-nil error err. An unclassified error is Internal.
func GetCode(err error) Code {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified.Code
	}
	switch {
	case errors.Is(err, context.Canceled):
		return Canceled
	case errors.Is(err, context.DeadlineExceeded):
		return Timeout
	}
	return Internal
}
