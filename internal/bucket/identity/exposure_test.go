package identity

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"ringlog/internal/knownbug"
)

func TestCopyAtTheURLOfTheOriginalIsRefused(t *testing.T) {
	stores := newTestStores(t)
	var target atomic.Pointer[url.URL]
	endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httputil.NewSingleHostReverseProxy(target.Load()).ServeHTTP(writer, request)
	}))
	defer endpoint.Close()
	target.Store(stores.startStore())
	original, otherStore := stores.openBucket("logs", endpoint.URL), stores.startStore()
	requireLoad(t, original)
	copyIdentity(t, original, stores.openBucket("logs", otherStore.String()))
	target.Store(otherStore)
	knownbug.Expect(t, "A copy of the bucket at the original's URL may be accepted", func() error {
		if _, err := Load(t.Context(), stores.openBucket("logs", endpoint.URL), ""); err == nil {
			return errors.New("the copy was accepted")
		}
		return nil
	})
}
