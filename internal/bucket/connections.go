package bucket

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

// MaxConnections limits the connections of one pool to one endpoint, including those being dialed. Further requests
// wait for a connection. It leaves room beside the 128 reads of the querier, and beside the 128 uploads of a publication.
const MaxConnections = 192

// pooledTransport has separate connection pools for range reads and for pushes, so that flushes, manifests and the ring never wait
// for a connection that a query or a push holds.
type pooledTransport struct{ ranges, pushes, others *http.Transport }

type pushPoolKey struct{}

// WithPushConnections returns a context whose requests use the connection pool for pushes.
func WithPushConnections(ctx context.Context) context.Context {
	return context.WithValue(ctx, pushPoolKey{}, true)
}

func newPooledTransport(now func() time.Time, endpointCount int) pooledTransport {
	// The pools together take at most a quarter of the process's file descriptors.
	connectionCount := MaxConnections
	var fileLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &fileLimit) == nil {
		connectionCount = int(max(1, min(MaxConnections, fileLimit.Cur/12/uint64(endpointCount))))
	}
	return pooledTransport{newConnectionPool(now, connectionCount), newConnectionPool(now, connectionCount), newConnectionPool(now, connectionCount)}
}

func (t pooledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Range") != "" {
		return t.ranges.RoundTrip(request)
	}
	if request.Context().Value(pushPoolKey{}) != nil {
		return t.pushes.RoundTrip(request)
	}
	return t.others.RoundTrip(request)
}

func newConnectionPool(now func() time.Time, connectionCount int) *http.Transport {
	return &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSClientConfig:       &tls.Config{Time: now},
		TLSHandshakeTimeout:   5 * time.Second,
		ResponseHeaderTimeout: baseAttemptTimeout,
		MaxConnsPerHost:       connectionCount,
		MaxIdleConnsPerHost:   connectionCount,
		// Shorter than the idle timeout of S3, about 20 s: a conditional PUT on a connection that the server is closing
		// has an unknown outcome.
		IdleConnTimeout:    15 * time.Second,
		DisableCompression: true,
	}
}
