package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// openMockedCloud returns a client whose store is handler, and whose metadata service fails the test.
func openMockedCloud(t *testing.T, scheme string, handler http.HandlerFunc) *bucket.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/token" {
			writer.Header().Set("Content-Type", "application/json")
			fmt.Fprint(writer, `{"access_token": "token", "expires_in": 3600}`)
		} else {
			handler(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	metadata := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the metadata service got a request for %s", request.URL)
	}))
	t.Cleanup(metadata.Close)
	t.Setenv("GCE_METADATA_HOST", metadata.Listener.Addr().String())
	credentials := map[string]string{
		"gs":     `{"type": "authorized_user", "client_id": "a", "client_secret": "b", "refresh_token": "c", "token_uri": "` + server.URL + `/token"}`,
		"azblob": "a2V5\n",
	}
	return require.Value(bucket.Open(bucket.Config{URL: scheme + "://logs?endpoint=" + server.URL, CredentialsFile: writeTemporaryFile(t, credentials[scheme])}))
}

func TestCloudsRepeatNoConditionalPutWithAnUnknownOutcome(t *testing.T) {
	for _, scheme := range []string{"gs", "azblob"} {
		var requestCount atomic.Int64
		client := openMockedCloud(t, scheme, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(http.StatusBadGateway)
		})
		_, err := client.PutIf(t.Context(), "a", []byte("content"), "7")
		if status.GetCode(err) != status.Unavailable || requestCount.Load() != 1 {
			t.Errorf("%s: expected one request with an unknown outcome, actual %d and error %v", scheme, requestCount.Load(), err)
		}
	}
}

func TestCloudsTakeNoForeignResponseForSuccessOrAbsence(t *testing.T) {
	slowtest.SkipIfShort(t)
	var requests sync.WaitGroup
	for _, scheme := range []string{"gs", "azblob"} {
		for name, handler := range map[string]http.HandlerFunc{
			"404 of a proxy": http.NotFound,
			"empty 200":      func(http.ResponseWriter, *http.Request) {},
			"static page": func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("ETag", `"1"`)
				fmt.Fprint(writer, "<html></html>")
			},
		} {
			client, ctx := openMockedCloud(t, scheme, handler), t.Context()
			for operation, send := range map[bucket.Operation]func() error{
				bucket.OperationGet:       func() error { _, _, err := client.Get(ctx, "a", ""); return err },
				bucket.OperationReadRange: func() error { return client.ReadRange(ctx, "a", 0, make([]byte, len("<html></html>"))) },
				bucket.OperationPut:       func() error { return client.Put(ctx, "a", []byte("x")) },
				bucket.OperationPutIf:     func() error { _, err := client.PutIf(ctx, "a", []byte("x"), "7"); return err },
				bucket.OperationList:      func() error { return client.List(ctx, "", func(bucket.ObjectInfo) error { return nil }) },
				bucket.OperationDelete:    func() error { return client.Delete(ctx, "a") },
			} {
				requests.Go(func() {
					if err := send(); err == nil || status.GetCode(err) != status.Unavailable {
						t.Errorf("%s, %s, %s: expected an unavailable store, actual error %v", scheme, name, operation, err)
					}
				})
			}
		}
	}
	requests.Wait()
}

func TestCloudsReportRefusedCredentials(t *testing.T) {
	for _, scheme := range []string{"gs", "azblob"} {
		client := openMockedCloud(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
			if authorization := request.Header.Get("Authorization"); authorization != "Bearer token" && !strings.HasPrefix(authorization, "SharedKey ") {
				t.Errorf("%s: the request has Authorization %q", scheme, authorization)
			}
			writer.Header().Set("X-Ms-Error-Code", "AuthorizationFailure")
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprint(writer, `{"error": {"code": 403, "message": "denied"}}`)
		})
		require.ErrorIs(t, client.Verify(t.Context()), bucket.ErrRejected)
	}
}

func TestTokenGoesToNoStoredLocation(t *testing.T) {
	client := openMockedCloud(t, "gs", http.NotFound)
	for _, location := range []bucket.Location{
		{Scheme: "gs", Path: "logs", Endpoints: []string{"http://localhost:1"}}, {Path: "logs", Endpoints: []string{"http://localhost:1"}},
	} {
		if _, err := client.OpenLocation(location); !errors.Is(err, bucket.ErrNoCredentials) {
			t.Errorf("%s: expected error %v, actual %v", location, bucket.ErrNoCredentials, err)
		}
	}
}
