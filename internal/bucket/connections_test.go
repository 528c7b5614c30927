package bucket_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func TestStuckRangeReadsAreBoundedAndDelayNoWrite(t *testing.T) {
	const expectedCount = 192
	var rangeCount atomic.Int64
	poolFull := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"1"`)
		if request.Header.Get("Range") != "" {
			if rangeCount.Add(1) == expectedCount {
				close(poolFull)
			}
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", server.URL), CredentialsFile: startStores(t, 0).credentialsFile})
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for range 2 * expectedCount {
		group.Go(func() { _ = client.ReadRange(ctx, "a", 0, make([]byte, 1)) })
	}
	<-poolFull
	require.NoError(t, client.Put(t.Context(), "b", nil))
	if actual := rangeCount.Load(); actual != expectedCount {
		t.Errorf("expected %d range reads at the server, actual %d", expectedCount, actual)
	}
}
