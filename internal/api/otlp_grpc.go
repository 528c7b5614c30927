package api

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

// The one gRPC method is served as an HTTP/2 request. A gRPC server would buffer and decompress the message before the tenant is
// admitted, and outside the memory budget.

const (
	grpcExportPath    = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
	grpcContentType   = "application/grpc"
	grpcStatusTrailer = http.TrailerPrefix + "Grpc-Status"
	// A message follows a byte that says whether it is compressed, and four bytes with its length.
	grpcPrefixBytes = 5
	// maxGRPCMessageBytes keeps the trailers of an error within the 8 KiB that most clients accept.
	maxGRPCMessageBytes = 1 << 10
)

// parseGRPCHeaders checks the content type. The encoding depends on the prefix of the message.
func parseGRPCHeaders(contentType, encoding string) (push.Format, push.Encoding, error) {
	if mediaType, _, _ := strings.Cut(contentType, ";"); strings.TrimSuffix(mediaType, "+proto") != grpcContentType {
		return 0, 0, status.Errorf(status.UnsupportedMediaType, "unsupported Content-Type %.100q; expected %s", contentType, grpcContentType)
	}
	return push.ParseOTLPHeaders("application/x-protobuf", encoding)
}

func (s *server) serveGRPCPush(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if _, _, err := parseGRPCHeaders(request.Header.Get("Content-Type"), ""); err != nil {
		return err
	}
	var prefix [grpcPrefixBytes]byte
	if _, err := io.ReadFull(request.Body, prefix[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTruncatedGRPCMessage
	} else if err != nil {
		return status.Errorf(status.Unavailable, "read the prefix of the gRPC message: %w", err)
	}
	encoding := request.Header.Get("Grpc-Encoding")
	switch {
	case prefix[0] == 0:
		encoding = ""
	case prefix[0] > 1 || encoding == "" || encoding == "identity":
		return status.Errorf(status.InvalidArgument, "the gRPC message has the compression flag %d, and grpc-encoding is %.40q", prefix[0], encoding)
	}
	message := &grpcMessageReader{ReadCloser: request.Body, remainingBytes: int64(binary.BigEndian.Uint32(prefix[1:]))}
	unframed := *request
	unframed.Body, unframed.ContentLength = message, message.remainingBytes
	var rejection push.Rejection
	err := message.checkEnd()
	if err == nil {
		rejection, err = s.pushBody(writer, &unframed, tenantID, func(contentType, _ string) (push.Format, push.Encoding, error) {
			return parseGRPCHeaders(contentType, encoding)
		})
	}
	if message.framingError != nil && status.GetCode(err) == status.Unavailable {
		err = message.framingError
	}
	if err != nil {
		return err
	}
	response := encodeExportResponse(rejection)
	setGRPCStatus(writer.Header(), 0)
	// An error means that the client is gone.
	_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(response))), response...))
	return nil
}

var (
	errTruncatedGRPCMessage = status.Errorf(status.InvalidArgument, "the request ends before the end of its gRPC message")
	errSecondGRPCMessage    = status.Errorf(status.InvalidArgument, "the request continues after its gRPC message; Export takes one message")
)

// grpcMessageReader reads the only message of a call. It withholds the last bytes until the request has ended, so that a call
// with a second message fails, instead of being acknowledged without that message.
type grpcMessageReader struct {
	io.ReadCloser
	remainingBytes int64
	// framingError is kept here because the distributor reports every read error as retryable.
	framingError error
}

func (r *grpcMessageReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := r.ReadCloser.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	if r.remainingBytes > 0 {
		if errors.Is(err, io.EOF) {
			r.framingError = errTruncatedGRPCMessage
		}
		return count, err
	}
	if err := r.checkEnd(); err != nil {
		return 0, err
	}
	return count, nil
}

// checkEnd requires the end of the request if the whole message has been read.
func (r *grpcMessageReader) checkEnd() error {
	if r.remainingBytes > 0 {
		return nil
	}
	switch _, err := io.ReadFull(r.ReadCloser, make([]byte, 1)); {
	case err == nil:
		r.framingError = errSecondGRPCMessage
		return r.framingError
	case errors.Is(err, io.EOF):
		return nil
	default:
		return status.Errorf(status.Unavailable, "read the end of the gRPC request: %w", err)
	}
}

// setGRPCStatus sets the headers of a gRPC response, and code as its trailer.
func setGRPCStatus(header http.Header, code int) {
	header.Set("Content-Type", grpcContentType)
	// nil keeps net/http from adding the length, after which some clients read no trailers.
	header["Content-Length"] = nil
	header.Set(grpcStatusTrailer, strconv.Itoa(code))
}

// writeGRPCError writes err as trailers. A status in the headers is valid only if they end the stream, which a flush prevents.
func writeGRPCError(writer http.ResponseWriter, request *http.Request, err error) {
	if !strings.HasPrefix(request.Header.Get("Content-Type"), grpcContentType) {
		// Another client would take the status 200 for a success.
		writeTextError(writer, request, err)
		return
	}
	header := writer.Header()
	httpStatus := prepareErrorResponse(header, err)
	code := cmp.Or(grpcCodes[status.GetCode(err)], grpcInternal)
	if status.GetCode(err) == status.UnsupportedMediaType {
		code = grpcUnimplemented
		header.Set("Grpc-Accept-Encoding", "gzip,deflate,snappy,zstd,lz4")
	}
	message := err.Error()
	message = strings.ToValidUTF8(message[:min(len(message), maxGRPCMessageBytes)], "?")
	setGRPCStatus(header, code)
	header.Set(http.TrailerPrefix+"Grpc-Message", url.PathEscape(message))
	// Exporters discard a batch after RESOURCE_EXHAUSTED, unless the status has a RetryInfo.
	if seconds, err := strconv.Atoi(header.Get("Retry-After")); err == nil {
		details := appendBytesField(encodeNumberAndText(code, message), 3, encodeRetryInfo(seconds))
		header.Set(http.TrailerPrefix+"Grpc-Status-Details-Bin", base64.RawStdEncoding.EncodeToString(details))
	}
	if request.Pattern == "" {
		writer = clientStatusWriter{writer} // A route has one already.
	}
	writer.WriteHeader(httpStatus)
}

// encodeRetryInfo returns a google.protobuf.Any that holds a google.rpc.RetryInfo.
func encodeRetryInfo(delaySeconds int) []byte {
	duration := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(delaySeconds))
	typeURL := appendBytesField(nil, 1, []byte("type.googleapis.com/google.rpc.RetryInfo"))
	return appendBytesField(typeURL, 2, appendBytesField(nil, 1, duration))
}
