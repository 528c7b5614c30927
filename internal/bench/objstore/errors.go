package objstore

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
)

// s3Error is an error in the format of the S3 API.
type s3Error struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
	statusCode    int
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

func newS3Error(statusCode int, code, format string, arguments ...any) *s3Error {
	return &s3Error{Code: code, Message: fmt.Sprintf(format, arguments...), statusCode: statusCode}
}

var (
	errNoSuchKey          = newS3Error(http.StatusNotFound, "NoSuchKey", "the key does not exist")
	errPreconditionFailed = newS3Error(http.StatusPreconditionFailed, "PreconditionFailed", "the object's ETag does not satisfy the condition")
)

func writeError(writer http.ResponseWriter, err error) {
	response, isS3Error := errors.AsType[*s3Error](err)
	if !isS3Error {
		response = newS3Error(http.StatusInternalServerError, "InternalError", "%v", err)
	}
	writeXML(writer, response.statusCode, response)
}

func writeXML(writer http.ResponseWriter, statusCode int, document any) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(statusCode)
	// An error means that the client has disconnected.
	_ = xml.NewEncoder(writer).Encode(document)
}
