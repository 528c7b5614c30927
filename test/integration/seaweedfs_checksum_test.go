//go:build integration

package integration

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

// SeaweedFS 4.18 accepts any CRC-32C, so the client must keep Content-MD5.
func TestSeaweedFSStoresNoDamagedUpload(t *testing.T) {
	address := startSeaweedFS(t)
	waittest.WaitUntil(t, clustertest.StartTimeout, "the bucket is created", func() bool {
		return objstore.SendSignedPut(t.Context(), "http://"+address+"/logs", bucket.KeyPair{AccessKeyID: "test", SecretAccessKey: "testsecret"}) == nil
	})

	var isDamaging atomic.Bool
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDamaging.Swap(false) {
			body, _ := io.ReadAll(request.Body)
			body[len(body)/2]++
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		store.ServeHTTP(writer, request)
	}))
	defer proxy.Close()

	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte(seaweedFSCredentials), 0o600))
	client, err := bucket.Open(bucket.Config{URL: "s3://logs?endpoint=" + proxy.URL, CredentialsFile: credentialsFile})
	require.NoError(t, err)
	waittest.WaitUntil(t, clustertest.StartTimeout, "SeaweedFS has volumes", func() bool { return client.Verify(t.Context()) == nil })
	// SeaweedFS divides the larger object into chunks.
	for _, size := range []int{100, 20 << 20} {
		key, expected := strconv.Itoa(size), bytes.Repeat([]byte{'a'}, size)
		isDamaging.Store(true)
		require.NoError(t, client.Put(t.Context(), key, expected))
		actual, etag, err := client.Get(t.Context(), key, "")
		require.NoError(t, err)
		if isIntact := bytes.Equal(expected, actual); !isIntact || etag != bucket.ComputeETag(expected) {
			t.Errorf("%d bytes: expected an intact upload with its MD5 as the ETag; actual isIntact %t, ETag %s", size, isIntact, etag)
		}
	}
}
