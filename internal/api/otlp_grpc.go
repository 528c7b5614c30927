package api

import (
	"cmp"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

// The one gRPC method is served as an HTTP/2 request. A gRPC server would buffer and decode the message before the tenant is
// admitted.

const (
	grpcExportPath  = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
	grpcContentType = "application/grpc"
	// A message follows a byte that says whether it is compressed, and its length in four.
	grpcPrefixBytes = 5
)

func (s *server) serveGRPCPush(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if contentType := request.Header.Get("Content-Type"); strings.TrimSuffix(contentType, "+proto") != grpcContentType {
		return status.Errorf(status.UnsupportedMediaType, "unsupported Content-Type %.100q; expected %s", contentType, grpcContentType)
	}
	var prefix [grpcPrefixBytes]byte
	if _, err := io.ReadFull(request.Body, prefix[:]); err != nil {
		return status.Errorf(status.Unavailable, "read the prefix of the gRPC message: %w", err)
	}
	encoding := ""
	if prefix[0] != 0 {
		encoding = request.Header.Get("Grpc-Encoding")
	}
	request.ContentLength = int64(binary.BigEndian.Uint32(prefix[1:]))
	rejection, err := s.pushBody(request, tenantID, func(string, string) (push.Format, push.Encoding, error) {
		return push.ParseOTLPHeaders("application/x-protobuf", encoding)
	})
	if err != nil {
		return err
	}
	message := encodeExportResponse(rejection)
	writer.Header().Set("Content-Type", grpcContentType)
	writer.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)) // An error means that the client is gone.
	return nil
}

func writeGRPCError(writer http.ResponseWriter, request *http.Request, err error) {
	if !strings.HasPrefix(request.Header.Get("Content-Type"), grpcContentType) {
		writeTextError(writer, request, err)
		return
	}
	code := cmp.Or(grpcCodes[status.GetCode(err)], grpcInternal)
	if code == grpcResourceExhausted {
		// Exporters discard a batch after that code, unless it has a RetryInfo.
		code = grpcUnavailable
	}
	writer.Header().Set("Content-Type", grpcContentType)
	writer.Header().Set("Grpc-Status", strconv.Itoa(code))
	writer.Header().Set("Grpc-Message", url.PathEscape(strings.ToValidUTF8(err.Error(), "\uFFFD")))
}
