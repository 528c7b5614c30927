package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/clock"
)

// StoreIDHeader is a response header of `ringlog objstore`. Its value identifies the store's directory: it stays the
// same on another port, and differs in a copy.
const StoreIDHeader = "X-Ringlog-Store-Id"

// Location says where a bucket is. Unlike the objects, it does not travel with a copy.
type Location struct {
	// Scheme is empty for S3.
	Scheme string `json:"scheme,omitempty"`
	// Path is NAME or NAME/PREFIX.
	Path      string   `json:"path"`
	Endpoints []string `json:"endpoints"`
	// StoreID is the StoreIDHeader of the first endpoint, or empty.
	StoreID string `json:"store_id,omitempty"`
}

// String returns the bucket URL of l. It escapes the path, and the percent sign of an IPv6 zone in an endpoint.
func (l Location) String() string {
	endpoints := make([]string, len(l.Endpoints))
	for index, endpoint := range l.Endpoints {
		endpoints[index] = strings.ReplaceAll(endpoint, "%", "%25")
	}
	return formatURL(cmp.Or(l.Scheme, s3Scheme), (&url.URL{Path: l.Path}).EscapedPath(), endpoints)
}

func (u bucketURL) getLocation() Location {
	location := Location{Path: strings.TrimSuffix(u.name+"/"+u.prefix, "/")}
	if u.scheme != s3Scheme {
		location.Scheme = u.scheme
	}
	for _, endpoint := range u.endpoints {
		location.Endpoints = append(location.Endpoints, endpoint.String())
	}
	return location
}

// ReadLocation returns the location of the bucket.
func (c *Client) ReadLocation(ctx context.Context) (Location, error) {
	state, err := c.readEndpointState(ctx, 0)
	location := c.url.getLocation()
	location.StoreID = state.storeID
	return location, err
}

// ReadClock returns a reading of the store's clock that is at most maxAge old.
func (c *Client) ReadClock(ctx context.Context, maxAge time.Duration) (clock.Reading, error) {
	state, err := c.readEndpointState(ctx, maxAge)
	if err == nil && !state.clockReading.IsValid() {
		err = errors.New("the responses of the object store have no Date header")
	}
	return state.clockReading, err
}

// readEndpointState sends a request only if the last response is older than maxAge.
func (c *Client) readEndpointState(ctx context.Context, maxAge time.Duration) (endpointState, error) {
	endpoint := c.firstShard.endpoint
	if time.Since(endpoint.getState().lastResponseTime) >= maxAge {
		if _, err := hasObject(ctx, c.firstShard, shardMarkerKey); err != nil {
			return endpointState{}, err
		}
	}
	return endpoint.getState(), nil
}

// WithProbe stores an object with a random name on each endpoint while it calls use. Whoever finds it there has that
// endpoint's store, and not a copy.
func (c *Client) WithProbe(ctx context.Context, use func(probeName string)) error {
	probeName := rand.Text()
	if err := c.runOnShards(func(shard Bucket) error { return shard.Put(ctx, probeKeyPrefix+probeName, []byte("probe")) }); err != nil {
		return err
	}
	use(probeName)
	return c.runOnShards(func(shard Bucket) error { return shard.Delete(ctx, probeKeyPrefix+probeName) })
}

// HasProbe reports whether every endpoint has the object of WithProbe.
func (c *Client) HasProbe(ctx context.Context, probeName string) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isAbsent atomic.Bool
	err := c.runOnShards(func(shard Bucket) error {
		hasProbe, err := hasObject(ctx, shard, probeKeyPrefix+probeName)
		if err == nil && !hasProbe {
			isAbsent.Store(true)
			cancel()
		}
		return err
	})
	if isAbsent.Load() {
		return false, nil
	}
	return err == nil, err
}

// CheckEndpoints returns an error unless every endpoint answers a read of the probe object probeName, which need not exist.
func (c *Client) CheckEndpoints(ctx context.Context, probeName string) error {
	return c.runOnShards(func(shard Bucket) error {
		// Either answer will do, so a missing object needs no listing, which costs as much as twelve reads.
		key := probeKeyPrefix + probeName
		_, err := hasObject(WithUnverifiedAbsence(ctx, key), shard, key)
		return err
	})
}

// CountEndpoints returns the number of endpoints among which the keys are divided.
func (c *Client) CountEndpoints() int { return len(c.endpoints) }

// runOnShards calls run concurrently for each shard, and returns the first error.
func (c *Client) runOnShards(run func(shard Bucket) error) error {
	var group errgroup.Group
	for _, shard := range c.shards {
		group.Go(func() error { return run(shard) })
	}
	return group.Wait()
}

// HasProbeAt reports whether the bucket with the same name and prefix at endpoint has the object of WithProbe.
func (c *Client) HasProbeAt(ctx context.Context, endpoint, probeName string) (bool, error) {
	address, err := parseEndpoint(c.url.scheme, endpoint)
	if err != nil {
		return false, err
	}
	other, err := c.openEndpoint(address)
	if err != nil {
		return false, err
	}
	return hasObject(ctx, other, probeKeyPrefix+probeName)
}

// OpenLocation returns a client of the bucket at location, with the credentials of c, or else ErrNoCredentials.
func (c *Client) OpenLocation(location Location) (*Client, error) {
	parsedURL, err := parseBucketURL(location.String())
	if err != nil {
		return nil, err
	}
	if parsedURL.scheme != c.url.scheme {
		return nil, fmt.Errorf("%s: %w", location, ErrNoCredentials)
	}
	parsedURL.region = cmp.Or(getEndpointRegion(parsedURL.endpoints[0]), c.url.region)
	return newClient(parsedURL, c.account, Config{Now: c.now})
}

func hasObject(ctx context.Context, store Bucket, key string) (bool, error) {
	_, _, err := store.Get(ctx, key, "")
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
