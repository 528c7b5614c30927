package metric

import (
	"errors"
	"fmt"

	"ringlog/internal/status"
)

// LimitError means that a partial or a vector exceeds its Limits.
type LimitError struct{ message string }

func (e *LimitError) Error() string { return e.message }

// NewLimitError returns a *LimitError with the class status.InvalidArgument.
func NewLimitError(format string, arguments ...any) error {
	return &status.Error{Code: status.InvalidArgument, Cause: &LimitError{fmt.Sprintf(format, arguments...)}}
}

// IsLimitError reports whether err wraps a *LimitError.
func IsLimitError(err error) bool {
	_, isLimitError := errors.AsType[*LimitError](err)
	return isLimitError
}
