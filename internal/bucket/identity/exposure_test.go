package identity

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
)

// A limit of docs/guarantees.md: every readable byte equals a valid state of the original, from which a start must succeed.
func TestCopyAtTheURLOfTheOriginalIsAccepted(t *testing.T) {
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
	requireLoad(t, stores.openBucket("logs", endpoint.URL))
}
