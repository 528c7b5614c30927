package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

// serveOTLPPush answers with an ExportLogsServiceResponse.
func (s *server) serveOTLPPush(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	rejection, err := s.pushBody(writer, request, tenantID, push.ParseOTLPHeaders)
	if err != nil {
		return err
	}
	jsonBody := map[string]any{}
	if message := strings.ToValidUTF8(rejection.Message, "\uFFFD"); message != "" {
		jsonBody["partialSuccess"] = map[string]string{"rejectedLogRecords": strconv.Itoa(rejection.EntryCount), "errorMessage": message}
	}
	writeOTLPResponse(writer, request, http.StatusOK, jsonBody, encodeExportResponse(rejection))
	return nil
}

// encodeExportResponse returns the protobuf form of an ExportLogsServiceResponse.
func encodeExportResponse(rejection push.Rejection) []byte {
	if rejection.Message == "" {
		return nil
	}
	return appendBytesField(nil, 1, encodeNumberAndText(rejection.EntryCount, strings.ToValidUTF8(rejection.Message, "\uFFFD")))
}

func appendBytesField(message []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), content)
}

// The codes of google.rpc.Status.
const (
	grpcCanceled          = 1
	grpcInvalidArgument   = 3
	grpcDeadlineExceeded  = 4
	grpcPermissionDenied  = 7
	grpcResourceExhausted = 8
	grpcUnimplemented     = 12
	grpcInternal          = 13
	grpcUnavailable       = 14
	grpcUnauthenticated   = 16
)

// grpcCodes holds the code of each error class that is not grpcInternal.
var grpcCodes = map[status.Code]int{
	status.Canceled:             grpcCanceled,
	status.InvalidArgument:      grpcInvalidArgument,
	status.TooLarge:             grpcInvalidArgument,
	status.UnsupportedMediaType: grpcInvalidArgument,
	status.Timeout:              grpcDeadlineExceeded,
	status.PermissionDenied:     grpcPermissionDenied,
	status.RateLimited:          grpcResourceExhausted,
	status.Unavailable:          grpcUnavailable,
	status.Unauthenticated:      grpcUnauthenticated,
}

// writeOTLPError writes err as a google.rpc.Status.
func writeOTLPError(writer http.ResponseWriter, request *http.Request, err error) {
	code := cmp.Or(grpcCodes[status.GetCode(err)], grpcInternal)
	message := strings.ToValidUTF8(err.Error(), "\uFFFD")
	writeOTLPResponse(writer, request, prepareErrorResponse(writer.Header(), err),
		map[string]any{"code": code, "message": message}, encodeNumberAndText(code, message))
}

// encodeNumberAndText encodes fields 1 and 2 of both google.rpc.Status and ExportLogsPartialSuccess. Their generated
// packages are not used because they import gRPC.
func encodeNumberAndText(number int, text string) []byte {
	message := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(number))
	return protowire.AppendString(protowire.AppendTag(message, 2, protowire.BytesType), text)
}

// writeOTLPResponse writes the body that matches the request's content type.
func writeOTLPResponse(writer http.ResponseWriter, request *http.Request, httpStatus int, jsonBody map[string]any, protobufBody []byte) {
	contentType, body := "application/x-protobuf", protobufBody
	if push.IsJSONContentType(request.Header.Get("Content-Type")) {
		contentType = "application/json"
		body, _ = json.Marshal(jsonBody) // Maps of strings and numbers always encode.
	}
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(httpStatus)
	_, _ = writer.Write(body) // An error means that the client is gone.
}
