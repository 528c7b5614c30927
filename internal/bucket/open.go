package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/prometheus/client_golang/prometheus"
)

// Config selects a bucket.
type Config struct {
	// URL is SCHEME://NAME[/PREFIX]?PARAMETERS, as docs/object-stores.md describes it. Several endpoint parameters shard the bucket by key hash.
	URL string
	// CredentialsFile has the format of the scheme. If it is empty, the standard environment variables of the scheme are used.
	CredentialsFile string
	// Now decides whether a certificate or a credential has expired. The default is time.Now.
	Now        func() time.Time
	Registerer prometheus.Registerer
}

// ErrNoCredentials means that the credentials of a Client do not apply to another location.
var ErrNoCredentials = errors.New("the credentials of the bucket do not apply")

// Client is a Bucket on an object store. It reads, lists and deletes nothing outside the prefix of its URL.
type Client struct {
	*Sharded
	account
	url         bucketURL
	now         func() time.Time
	connections http.RoundTripper
	metrics     *requestMetrics
	// firstShard answers the questions about the bucket as a whole: its time and its location.
	firstShard *remoteBucket
	endpoints  []*remoteBucket
}

// account holds the credentials of a Client: s3Credentials for S3, and openDriver for other services.
type account struct {
	s3Credentials *aws.CredentialsCache
	openDriver    OpenDriver
	// trustedEndpoints are the only ones for openDriver. Unlike a signature of S3, a bearer token lets its receiver use the account.
	trustedEndpoints []*url.URL
}

// Open returns a client of the bucket. It sends no request to it.
func Open(config Config) (*Client, error) {
	parsedURL, err := parseBucketURL(config.URL)
	if err != nil {
		return nil, err
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	access := Access{config.CredentialsFile, parsedURL.allowsInstanceMetadata, &http.Client{
		Transport: newConnectionPool(config.Now, MaxConnections), Timeout: baseAttemptTimeout,
	}}
	selected := account{trustedEndpoints: parsedURL.endpoints}
	if parsedURL.scheme == s3Scheme {
		selected.s3Credentials, err = selectS3Credentials(access, config.Now)
	} else if service := services[parsedURL.scheme]; service != nil {
		selected.openDriver, err = service(access)
	} else {
		err = fmt.Errorf("this program does not support %s:// buckets", parsedURL.scheme)
	}
	if err != nil {
		return nil, err
	}
	return newClient(parsedURL, selected, config)
}

func newClient(parsedURL bucketURL, selected account, config Config) (*Client, error) {
	client := &Client{account: selected, url: parsedURL, now: config.Now, metrics: newRequestMetrics(config.Registerer)}
	client.connections = newPooledTransport(config.Now, len(parsedURL.endpoints))
	var shards []Bucket
	for _, endpoint := range parsedURL.endpoints {
		shard, err := client.openEndpoint(endpoint)
		if err != nil {
			return nil, fmt.Errorf("bucket endpoint %s: %w", endpoint, err)
		}
		client.endpoints = append(client.endpoints, shard)
		shards = append(shards, VerifyReads(shard))
	}
	client.Sharded, client.firstShard = NewSharded(shards...), client.endpoints[0]
	return client, nil
}

func (c *Client) openEndpoint(address *url.URL) (shard *remoteBucket, err error) {
	shard = &remoteBucket{endpoint: &endpoint{client: c}, prefix: c.url.prefix, metrics: c.metrics}
	switch {
	case c.url.scheme == s3Scheme:
		shard.driver = newS3Driver(c.url, address, &s3Transport{endpoint: shard.endpoint})
	case slices.ContainsFunc(c.trustedEndpoints, func(trusted *url.URL) bool { return *trusted == *address }):
		shard.driver, err = c.openDriver(address, c.url.name, shard.endpoint)
	default:
		err = ErrNoCredentials
	}
	return shard, err
}
