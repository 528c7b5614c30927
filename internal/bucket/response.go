package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"ringlog/internal/status"
)

// maxErrorBodyBytes bounds what is read of a response that should be an error document or empty.
const maxErrorBodyBytes = 64 << 10

// ErrRejected means that the object store refused a request for a reason that a retry does not remove, such as wrong
// credentials or a missing bucket.
var ErrRejected = errors.New("the object store rejected the request")

// throttlingCodes may come with any status, also 400.
var throttlingCodes = []string{
	"SlowDown", "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
}

// responseError is a response other than the success of its request. Code is empty if the body is not an S3 error
// document, so that the sender may be a proxy or another service. Such a response proves nothing about an object (I10).
type responseError struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
	statusCode    int
	contentType   string
}

func (e *responseError) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("a response with status %d and Content-Type %q is not the S3 response to the request; "+
			"check the endpoint and any proxy", e.statusCode, e.contentType)
	}
	return fmt.Sprintf("status %d, %s: %s", e.statusCode, e.Code, e.Message)
}

// getErrorCode returns the S3 error code in err, or "".
func getErrorCode(err error) string {
	if response, isResponse := errors.AsType[*responseError](err); isResponse {
		return response.Code
	}
	return ""
}

func isExpiredCredential(err error) bool {
	return slices.Contains([]string{"ExpiredToken", "ExpiredTokenException", "TokenRefreshRequired"}, getErrorCode(err))
}

// isTransientRefusal reports whether the store refused a request for a cause that the next attempt need not have.
func isTransientRefusal(err error) bool {
	codes := append([]string{"RequestTimeout", "RequestTimeTooSkewed", "RequestExpired", "IncompleteBody", "OperationAborted"}, checksumErrorCodes...)
	return isExpiredCredential(err) || errors.Is(err, ErrThrottled) || slices.Contains(codes, getErrorCode(err))
}

// checkResponse returns an error unless response is the one that S3 gives when request succeeds.
func checkResponse(request *http.Request, response *http.Response) error {
	isListing := request.URL.RawQuery != ""
	isOK := response.StatusCode == http.StatusOK
	if request.Method == http.MethodGet && !isListing && isObjectResponse(request, response) {
		return nil
	}
	bodyReader := io.LimitReader(response.Body, maxErrorBodyBytes)
	if isListing && isOK {
		bodyReader = io.LimitReader(response.Body, maxListPageBytes)
	}
	body, err := io.ReadAll(bodyReader)
	if err != nil {
		return err
	}
	switch {
	case isListing && isOK && isListingPage(body),
		request.Method == http.MethodPut && isOK && response.Header.Get("ETag") != "" && len(bytes.TrimSpace(body)) == 0,
		request.Method == http.MethodDelete && response.StatusCode == http.StatusNoContent:
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(body))
		return nil
	}
	failure := &responseError{statusCode: response.StatusCode, contentType: response.Header.Get("Content-Type")}
	if xml.Unmarshal(body, failure) != nil {
		failure.Code = ""
	}
	return failure
}

// isObjectResponse reports whether the header of response announces the object or range that request asked for.
func isObjectResponse(request *http.Request, response *http.Response) bool {
	byteRange, isRangeRead := strings.CutPrefix(request.Header.Get("Range"), "bytes=")
	switch response.StatusCode {
	case http.StatusNotModified:
		return request.Header.Get("If-None-Match") != ""
	case http.StatusPartialContent:
		firstByte, _, _ := strings.Cut(byteRange, "-")
		return isRangeRead && strings.HasPrefix(response.Header.Get("Content-Range"), "bytes "+firstByte+"-")
	case http.StatusOK:
		isWholeObjectRead := !isRangeRead || byteRange == fmt.Sprint("0-", response.ContentLength-1)
		// The static page of a web server has an ETag too.
		return isWholeObjectRead && response.Header.Get("ETag") != "" && !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
	}
	return false
}

// isListingPage is needed because the library takes any XML or HTML document for an empty listing.
func isListingPage(body []byte) bool {
	decoder := xml.NewDecoder(bytes.NewReader(body))
	for {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		if root, isElement := token.(xml.StartElement); isElement {
			return root.Name.Local == "ListBucketResult"
		}
	}
}

// classifyError maps the error of one attempt to this package's errors. A transient one has the code status.Unavailable.
func classifyError(operation Operation, err error) error {
	if err == nil || errors.Is(err, ErrNotModified) || errors.Is(err, ErrRejected) {
		return err
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return ErrNotFound // The library sees only the 404 that endpoint.RoundTrip has accepted.
	}
	response, isResponse := errors.AsType[*responseError](err)
	if !isResponse {
		return status.Errorf(status.Unavailable, "the object store is unavailable: %w", err)
	}
	statusCode := response.statusCode
	isMissing := statusCode == http.StatusNotFound && response.Code == "NoSuchKey" && operation != OperationList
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
