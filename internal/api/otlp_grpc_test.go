package api

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"ringlog/internal/httpserver"
)

func formatGRPCFrame(compressionFlag byte, message []byte) string {
	return string(append(binary.BigEndian.AppendUint32([]byte{compressionFlag}, uint32(len(message))), message...))
}

func TestI3GRPCResponses(t *testing.T) {
	fixture := newInputFixture(t)
	encodeExport := func(records ...*logs.LogRecord) []byte {
		message, err := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{LogRecords: records}}}}})
		if err != nil {
			t.Fatal(err)
		}
		return message
	}
	export := encodeExport(&logs.LogRecord{}, &logs.LogRecord{})
	frame, compressedFrame := formatGRPCFrame(0, export), formatGRPCFrame(1, zstd.EncodeTo(nil, export))
	const retryInfo = "type.googleapis.com/google.rpc.RetryInfo\x12\x04\x0a\x02\x08\x01"
	for _, test := range []struct {
		body               string
		headers            []string
		expectedCode       int
		expectedText       string
		expectedEntryCount int64
	}{
		{frame, nil, 0, formatGRPCFrame(0, nil), 2},
		{frame, []string{"Content-Type", "application/grpc+proto", "Grpc-Encoding", "gzip"}, 0, "", 2},
		{compressedFrame, []string{"Grpc-Encoding", "zstd"}, 0, "", 2},
		{formatGRPCFrame(0, nil), nil, 0, "", 0},
		{formatGRPCFrame(0, encodeExport(&logs.LogRecord{}, &logs.LogRecord{TimeUnixNano: 1})), nil, 0, "1 entries rejected, 1 accepted", 1},
		{"", nil, grpcInvalidArgument, "ends before", 0},
		{frame[:3], nil, grpcInvalidArgument, "ends before", 0},
		{frame[:len(frame)-1], nil, grpcInvalidArgument, "ends before", 0},
		{frame + frame, nil, grpcInvalidArgument, "one message", 0},
		{formatGRPCFrame(0, nil) + frame, nil, grpcInvalidArgument, "one message", 0},
		{formatGRPCFrame(0, []byte{0xFF}), nil, grpcInvalidArgument, "protobuf", 0},
		{"\x00\xff\xff\xff\xff", nil, grpcInvalidArgument, "exceeds the limit", 0},
		{compressedFrame, nil, grpcInvalidArgument, "compression flag 1", 0},
		{compressedFrame, []string{"Grpc-Encoding", "brotli"}, grpcUnimplemented, "brotli", 0},
		{frame, []string{"Content-Type", "application/grpc+json"}, grpcUnimplemented, "Content-Type", 0},
		{frame, []string{"Authorization", "Bearer unknown"}, grpcUnauthenticated, "", 0},
		{frame, []string{tenantHeader, "suspended"}, grpcPermissionDenied, "suspended", 0},
		{frame, []string{tenantHeader, "limited"}, grpcResourceExhausted, retryInfo, 0},
		{frame, []string{tenantHeader, "unavailable"}, grpcUnavailable, retryInfo, 0},
	} {
		response, entryCount := fixture.sendRequest("POST "+grpcExportPath, test.body, append([]string{"Content-Type", grpcContentType}, test.headers...)...)
		header := response.Header()
		code := header.Get(grpcStatusTrailer)
		message, _ := url.PathUnescape(header.Get(http.TrailerPrefix + "Grpc-Message"))
		details, _ := base64.RawStdEncoding.DecodeString(header.Get(http.TrailerPrefix + "Grpc-Status-Details-Bin"))
		text := response.Body.String() + message + string(details)
		if response.Code != http.StatusOK || code != strconv.Itoa(test.expectedCode) || !strings.Contains(text, test.expectedText) ||
			entryCount != test.expectedEntryCount {
			t.Errorf("%q with %q: expected code %d, %q and %d entries, actual status %d, code %s, %q and %d", test.body, test.headers,
				test.expectedCode, test.expectedText, test.expectedEntryCount, response.Code, code, text, entryCount)
		}
	}
	if metrics, _ := fixture.registry.Gather(); !strings.Contains(fmt.Sprint(metrics), `"503"`) {
		t.Errorf("expected the metrics to count UNAVAILABLE as 503, actual %v", metrics)
	}
	if response, _ := fixture.sendRequest("POST "+grpcExportPath, frame); response.Code != http.StatusUnsupportedMediaType {
		t.Errorf("without a Content-Type: expected 415, actual %d", response.Code)
	}
}

// The server flushes the headers of a response that has no tenant. A gRPC client then requires trailers, and otherwise reports
// INTERNAL, after which exporters discard the batch.
func TestGRPCErrorOfAStartingNodeHasTrailers(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	listener, err := httpserver.Listen(httpserver.ListenConfig{Address: "127.0.0.1:0", MemoryLimit: 64 << 20, WriteError: WriteError, Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = httpserver.Serve(t.Context(), listener, NewUnavailableHandler("starting"), logger) }()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	request := httptest.NewRequest(http.MethodPost, "http://"+listener.Addr().String()+grpcExportPath, nil)
	request.Header.Set("Content-Type", grpcContentType)
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK || response.Trailer.Get("Grpc-Status") != strconv.Itoa(grpcUnavailable) {
		t.Errorf("expected 200 with the trailer UNAVAILABLE, actual %d with %v and error %v", response.StatusCode, response.Trailer, err)
	}
}

// A client such as curl stops reading after Content-Length bytes, and so misses the status in the trailers.
func TestGRPCResponseHasNoContentLength(t *testing.T) {
	server := httptest.NewUnstartedServer(newInputFixture(t).handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for body, expectedCode := range map[string]int{formatGRPCFrame(0, nil): 0, "\x00": grpcInvalidArgument} {
		response, err := server.Client().Post(server.URL+grpcExportPath, grpcContentType, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		_, err = io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.Header.Get("Content-Length") != "" || response.Trailer.Get("Grpc-Status") != strconv.Itoa(expectedCode) {
			t.Errorf("expected code %d and no Content-Length, actual %v, %v and error %v", expectedCode, response.Trailer, response.Header, err)
		}
	}
}
