package bucket_test

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"ringlog/internal/require"
)

func TestUploadHasTheFastestChecksumThatTheStoreVerifies(t *testing.T) {
	for name, handleCRC := range map[string]http.HandlerFunc{
		"verified":    nil,
		"ignored":     func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("ETag", `"1"`) },
		"unsupported": func(writer http.ResponseWriter, _ *http.Request) { writeS3Error(writer, 501, "NotImplemented") },
		"refused":     func(writer http.ResponseWriter, _ *http.Request) { writeS3Error(writer, 400, "BadDigest") },
	} {
		var isDamaging, hasMD5 atomic.Bool
		client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
			if handleCRC != nil && request.Header.Get("X-Amz-Checksum-Crc32c") != "" {
				handleCRC(writer, request)
				return
			}
			if isDamaging.Swap(false) {
				hasMD5.Store(request.Header.Get("Content-MD5") != "")
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(bytes.NewReader(bytes.ToUpper(body)))
			}
			store.ServeHTTP(writer, request)
		}).openBucket(t)
		require.NoError(t, client.Verify(t.Context()))
		isDamaging.Store(true)
		require.NoError(t, client.Put(t.Context(), "a", []byte("content")))
		requireContent(t, client, "a", "content")
		if expected := handleCRC != nil; hasMD5.Load() != expected {
			t.Errorf("CRC-32C is %s: the presence of Content-MD5 is %t, expected %t", name, hasMD5.Load(), expected)
		}
	}
}

func TestUploadIsVerifiedAfterTheStoreBeginsToIgnoreCRC(t *testing.T) {
	var ignoresCRC, isDamaging atomic.Bool
	client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if ignoresCRC.Load() && request.Header.Get("X-Amz-Checksum-Crc32c") != "" {
			// The upload is acknowledged, and its content is not stored.
			writer.Header().Set("ETag", `"1"`)
			return
		}
		if request.Method == http.MethodPut && isDamaging.Swap(false) {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(bytes.ToUpper(body)))
		}
		store.ServeHTTP(writer, request)
	}).openBucket(t)
	require.NoError(t, client.Verify(t.Context()))
	ignoresCRC.Store(true)

	_, err := client.PutIf(t.Context(), "conditional", []byte("content"), "")
	require.NoError(t, err)
	requireContent(t, client, "conditional", "content")

	isDamaging.Store(true)
	require.NoError(t, client.Put(t.Context(), "a", []byte("content")))
	requireContent(t, client, "a", "content")
}
