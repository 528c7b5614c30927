package bucket

import (
	"errors"
	"net/http"
	"slices"

	"ringlog/internal/status"
)

// ErrRejected means that the object store refused a request for a reason that a retry does not remove, such as wrong
// credentials or a missing bucket.
var ErrRejected = errors.New("the object store rejected the request")

// throttlingCodes may come with any status, also 400.
var throttlingCodes = []string{
	CodeSlowDown, "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
}

// getErrorCode returns the error code in err, or "".
func getErrorCode(err error) string {
	if response, isResponse := errors.AsType[*ResponseError](err); isResponse {
		return response.Code
	}
	return ""
}

func isExpiredCredential(err error) bool {
	return slices.Contains([]string{CodeExpiredToken, "ExpiredTokenException", "TokenRefreshRequired"}, getErrorCode(err))
}

// isTransientRefusal reports whether the store refused a request for a cause that the next attempt need not have.
func isTransientRefusal(err error) bool {
	codes := append([]string{"RequestTimeout", "RequestTimeTooSkewed", "RequestExpired", "IncompleteBody", "OperationAborted"}, checksumErrorCodes...)
	return isExpiredCredential(err) || errors.Is(err, ErrThrottled) || slices.Contains(codes, getErrorCode(err))
}

// classifyError maps the error of one attempt to this package's errors. A transient one has the code status.Unavailable.
func classifyError(operation Operation, err error) error {
	if err == nil || errors.Is(err, ErrRejected) {
		return err
	} else if errors.Is(err, ErrNotModified) {
		return ErrNotModified
	}
	response, isResponse := errors.AsType[*ResponseError](err)
	if !isResponse {
		return status.Errorf(status.Unavailable, "the object store is unavailable: %w", err)
	}
	statusCode := response.StatusCode
	isMissing := statusCode == http.StatusNotFound && response.Code == CodeNoSuchKey && operation != OperationList
	isRefusal := statusCode >= 300 && statusCode < 500 && statusCode != http.StatusRequestTimeout || statusCode == http.StatusNotImplemented
	switch {
	// S3 answers 409 to the loser of two concurrent conditional PUTs, and 404 to If-Match on a missing object.
	case operation == OperationPutIf && (statusCode == http.StatusPreconditionFailed || statusCode == http.StatusConflict || isMissing):
		return ErrConditionFailed
	case isMissing:
		return ErrNotFound
	case statusCode == http.StatusTooManyRequests || slices.Contains(throttlingCodes, response.Code):
		return status.Errorf(status.Unavailable, "%w: %w", ErrThrottled, response)
	case isRefusal && response.Code != "" && !isTransientRefusal(response):
		return status.Errorf(status.Internal, "%w with %w", ErrRejected, response)
	}
	return status.Errorf(status.Unavailable, "the object store is unavailable: %w", response)
}
