package bucket_test

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

func TestClientHidesOneFaultyResponse(t *testing.T) {
	const content = "stored content"
	for fault, expectedGetCount := range map[string]int64{"none": 1, "missing": 2, "corrupt": 2} {
		t.Run(fault, func(t *testing.T) {
			var readCount atomic.Int64
			client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
				isFirstRead := request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/key") && readCount.Add(1) == 1
				switch {
				case isFirstRead && fault == "missing":
					writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
				case isFirstRead && fault == "corrupt":
					response := httptest.NewRecorder()
					store.ServeHTTP(response, request)
					maps.Copy(writer.Header(), response.Header())
					writer.WriteHeader(response.Code)
					_, _ = writer.Write([]byte(strings.ToUpper(response.Body.String())))
				default:
					store.ServeHTTP(writer, request)
				}
			}).openBucket(t)
			require.NoError(t, client.Put(t.Context(), "key", []byte(content)))
			data, _, err := client.Get(t.Context(), "key", "")
			if count := readCount.Swap(0); err != nil || string(data) != content || count != expectedGetCount {
				t.Errorf("Get returned %q and %v after %d requests, expected %q after %d", data, err, count, content, expectedGetCount)
			}
			part := make([]byte, 3)
			if err := client.ReadRange(bucket.WithRepeatedReads(t.Context()), "key", 1, part); err != nil || string(part) != content[1:4] {
				t.Errorf("ReadRange returned %q and %v, expected %q", part, err, content[1:4])
			}
			_, _, err = client.Get(t.Context(), "ke", "")
			require.ErrorIs(t, err, bucket.ErrNotFound)
		})
	}
}

func TestReadThatNoResponseConfirmsIsUnavailable(t *testing.T) {
	memory := buckettest.NewMemory()
	require.NoError(t, memory.Put(t.Context(), "key", []byte{0}))
	var responseCount byte
	for name, injectFault := range map[string]func(string, []byte) error{
		"missing": func(string, []byte) error { return bucket.ErrNotFound },
		"corrupt": func(_ string, data []byte) error {
			responseCount++
			data[0] = responseCount
			return nil
		},
	} {
		store := bucket.VerifyReads(buckettest.FaultyReads{Bucket: memory, InjectFault: injectFault})
		_, _, getErr := store.Get(t.Context(), "key", "")
		for _, err := range []error{getErr, store.ReadRange(bucket.WithRepeatedReads(t.Context()), "key", 0, make([]byte, 1))} {
			if err == nil || errors.Is(err, bucket.ErrNotFound) || status.GetCode(err) != status.Unavailable {
				t.Errorf("%s: the read returned %v, expected an unavailable store", name, err)
			}
		}
	}
}
