package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// startProxy returns stores whose only endpoint passes each request to intercept.
func startProxy(t *testing.T, intercept func(writer http.ResponseWriter, request *http.Request, store http.Handler)) testStores {
	t.Helper()
	stores := startStores(t, 1)
	target, err := url.Parse(stores.endpoints[0])
	require.NoError(t, err)
	store := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, store) }))
	t.Cleanup(proxy.Close)
	stores.endpoints[0] = proxy.URL
	return stores
}

func writeS3Error(writer http.ResponseWriter, statusCode int, code string) {
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func TestForeignResponseIsNeitherSuccessNorAbsence(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var requests sync.WaitGroup
	for name, handler := range map[string]http.HandlerFunc{
		"404 of a proxy": http.NotFound,
		"empty 404":      func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNotFound) },
		"empty 200":      func(http.ResponseWriter, *http.Request) {},
		"redirect":       http.RedirectHandler("/login", http.StatusFound).ServeHTTP,
		"200 with error": func(writer http.ResponseWriter, _ *http.Request) {
			writeS3Error(writer, http.StatusOK, "InternalError")
		},
		"static page": func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("ETag", `"1"`)
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			fmt.Fprint(writer, "<html></html>")
		},
	} {
		client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) { handler(writer, request) }).openBucket(t)
		ctx := t.Context()
		for operation, send := range map[bucket.Operation]func() error{
			bucket.OperationGet:       func() error { _, _, err := client.Get(ctx, "a", ""); return err },
			bucket.OperationReadRange: func() error { return client.ReadRange(ctx, "a", 0, make([]byte, len("<html></html>"))) },
			bucket.OperationPut:       func() error { return client.Put(ctx, "a", []byte("x")) },
			bucket.OperationPutIf:     func() error { _, err := client.PutIf(ctx, "a", []byte("x"), ""); return err },
			bucket.OperationList:      func() error { return client.List(ctx, "", func(bucket.ObjectInfo) error { return nil }) },
			bucket.OperationDelete:    func() error { return client.Delete(ctx, "a") },
		} {
			requests.Go(func() {
				if err := send(); err == nil || status.GetCode(err) != status.Unavailable {
					t.Errorf("%s, %s: expected an unavailable store, actual error %v", name, operation, err)
				}
			})
		}
	}
	requests.Wait()
}

func TestReadOfAMissingObjectIsNotRepeated(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/missing") {
			requestCount.Add(1)
		}
		store.ServeHTTP(writer, request)
	}).openBucket(t)
	_, _, err := client.Get(t.Context(), "missing", "")
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.ErrorIs(t, client.ReadRange(t.Context(), "missing", 0, make([]byte, 1)), bucket.ErrNotFound)
	require.Equal(t, 2, requestCount.Load())
}

func TestUploadDamagedInTransitIsSentAgain(t *testing.T) {
	var putCount atomic.Int64
	client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Method == http.MethodPut && putCount.Add(1)%2 == 1 {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(bytes.ToUpper(body)))
		}
		store.ServeHTTP(writer, request)
	}).openBucket(t)
	require.NoError(t, client.Put(t.Context(), "a", []byte("first")))
	_, err := client.PutIf(t.Context(), "a", []byte("second"), requireContent(t, client, "a", "first"))
	require.NoError(t, err)
	requireContent(t, client, "a", "second")
}

func TestExpiredTokenIsRenewed(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Header.Get("X-Amz-Security-Token") == "token-2" {
			store.ServeHTTP(writer, request)
		} else {
			writeS3Error(writer, http.StatusBadRequest, "ExpiredToken")
		}
	})
	keys, err := os.ReadFile(stores.credentialsFile)
	require.NoError(t, err)
	stores.credentialsFile = filepath.Join(t.TempDir(), "credentials")
	writeToken := func(token string) {
		require.NoError(t, os.WriteFile(stores.credentialsFile, fmt.Appendf(nil, "%saws_session_token = %s\n", keys, token), 0o600))
	}
	writeToken("token-1")
	client := stores.openBucket(t)
	if err := client.Put(t.Context(), "a", nil); errors.Is(err, bucket.ErrRejected) || status.GetCode(err) != status.Unavailable {
		t.Fatalf("expected a transient error, actual %v", err)
	}
	writeToken("token-2")
	require.NoError(t, client.Put(t.Context(), "a", nil))
}

func TestRequestsAreSignedWithTheTimeOfTheStore(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := startStores(t, 1)
	client := stores.openBucket(t)
	for _, offset := range []time.Duration{time.Hour, -400 * 24 * time.Hour, 0} {
		stores.setFaults(t, objstore.Faults{ClockOffset: offset})
		require.NoError(t, client.Verify(t.Context()))
		reading, err := client.ReadClock(t.Context(), 0)
		require.NoError(t, err)
		now := time.Now()
		if earliest, latest := reading.GetBounds(now); earliest.After(now.Add(offset)) || latest.Before(now.Add(offset)) {
			t.Errorf("offset %s: the reading from %s to %s excludes the time of the store", offset, earliest, latest)
		}
	}
}

func TestVerifyAcceptsOneWriteEachSecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var writeTimes sync.Map
	stores := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Method != http.MethodGet {
			if previous, exists := writeTimes.Load(request.URL.Path); exists && time.Since(previous.(time.Time)) < time.Second {
				writeS3Error(writer, http.StatusTooManyRequests, "TooManyRequests")
				return
			}
			writeTimes.Store(request.URL.Path, time.Now())
		}
		store.ServeHTTP(writer, request)
	})
	require.NoError(t, stores.openBucket(t).Verify(t.Context()))
}

func TestVerifyAcceptsRepeatedRequests(t *testing.T) {
	store := buckettest.NewMemory()
	store.SetHook(buckettest.RepeatRequests(nil))
	require.NoError(t, bucket.NewSharded(store).Verify(t.Context()))
}

func TestReadFromSilentStoreIsNotRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var requestCount atomic.Int64
	client := startProxy(t, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		requestCount.Add(1)
		<-request.Context().Done()
	}).openBucket(t)
	_, _, err := client.Get(t.Context(), "a", "")
	if status.GetCode(err) != status.Unavailable || !strings.Contains(err.Error(), "answered no request") || requestCount.Load() != 1 {
		t.Errorf("expected one request and a silent store, actual %d requests and error %v", requestCount.Load(), err)
	}

	// Of two further reads, one fails long before the first one did.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	failures := make(chan error, 2)
	for range cap(failures) {
		go func() { failures <- client.ReadRange(ctx, "a", 0, make([]byte, 1)) }()
	}
	if err := <-failures; !strings.Contains(err.Error(), "answered no request") {
		t.Errorf("expected a silent store, actual error %v", err)
	}
}

func TestClientStaysWithinItsPrefix(t *testing.T) {
	slowtest.SkipIfShort(t)
	var isRestricted atomic.Bool
	stores := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if target := request.URL.Path + request.URL.Query().Get("prefix"); isRestricted.Load() && !strings.HasPrefix(target, "/logs/team a/") {
			t.Errorf("%s %s lies outside the prefix", request.Method, target)
		}
		store.ServeHTTP(writer, request)
	})
	whole := stores.openBucket(t)
	require.NoError(t, whole.Put(t.Context(), "team ab/key", nil))
	isRestricted.Store(true)
	for _, path := range []string{"logs/team%20a", "logs/team a/"} {
		client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL(path, stores.endpoints...), CredentialsFile: stores.credentialsFile})
		require.NoError(t, err)
		require.NoError(t, client.Verify(t.Context()))
		require.NoError(t, client.Put(t.Context(), "key", []byte(path)))
		requireContent(t, client, "key", path)
		requireListing(t, client, "", []string{"key"})
	}
	isRestricted.Store(false)
	requireListing(t, whole, "", []string{"team a/key", "team a/verify/shard", "team ab/key"})
}

func TestThrottlingWithStatus400IsRetried(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, code := range []string{"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "SlowDownRead"} {
		var requestCount atomic.Int64
		client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
			if requestCount.Add(1) == 1 {
				writeS3Error(writer, http.StatusBadRequest, code)
			} else {
				store.ServeHTTP(writer, request)
			}
		}).openBucket(t)
		require.NoError(t, client.Put(t.Context(), "a", nil))
	}
}

// The empty pages together take longer than the timeout of one request.
func TestListingOutlastsManySlowEmptyPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const emptyPageCount, pageLatency = 64, 250 * time.Millisecond
	client := startProxy(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		pageIndex, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
		time.Sleep(pageLatency)
		content := fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", pageIndex+1)
		if pageIndex == emptyPageCount {
			content = "<Contents><Key>a</Key></Contents>"
		}
		fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", content)
	}).openBucket(t)
	requireListing(t, client, "", []string{"a"})
}

// dateWriter replaces the Date header, as a gateway with its own clock does.
type dateWriter struct {
	http.ResponseWriter
	offset time.Duration
}

func (w dateWriter) WriteHeader(statusCode int) {
	w.Header().Set("Date", time.Now().Add(w.offset).UTC().Format(http.TimeFormat))
	w.ResponseWriter.WriteHeader(statusCode)
}

func openBehindDateGateway(t *testing.T, offset time.Duration) *bucket.Client {
	return startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		store.ServeHTTP(dateWriter{writer, offset}, request)
	}).openBucket(t)
}

func TestWrongDateOfAGatewayFailsNoRequest(t *testing.T) {
	t.Parallel()
	client := openBehindDateGateway(t, 20*time.Minute)
	for range 3 {
		require.NoError(t, client.Put(t.Context(), "a", nil))
	}
}

func TestClockReadingIncludesTheTimeOfAStoreThatRoundsUp(t *testing.T) {
	t.Parallel()
	client := openBehindDateGateway(t, time.Second-time.Nanosecond)
	require.NoError(t, client.Put(t.Context(), "a", nil))
	reading, err := client.ReadClock(t.Context(), time.Hour)
	require.NoError(t, err)
	now := time.Now()
	if earliest, latest := reading.GetBounds(now); now.Before(earliest) || now.After(latest) {
		t.Errorf("expected bounds around %s, actual %s and %s", now, earliest, latest)
	}
}
