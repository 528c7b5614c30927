package bucket

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/prometheus/client_golang/prometheus"
)

// Config selects an S3 bucket.
type Config struct {
	// URL is s3://NAME[/PREFIX]?endpoint=URL. Several endpoint parameters shard the bucket by key hash. The other
	// parameters are region, and instance_metadata=true, which permits credentials from the instance metadata service.
	URL string
	// CredentialsFile has the format of ~/.aws/credentials. If it is empty, the standard AWS sources are used.
	CredentialsFile string
	// Now decides whether a certificate or a credential has expired. The default is time.Now.
	Now        func() time.Time
	Registerer prometheus.Registerer
}

// Client is a Bucket on S3. It reads, lists and deletes nothing outside the prefix of its URL.
type Client struct {
	*Sharded
	url         bucketURL
	now         func() time.Time
	credentials *credentials.Credentials
	connections http.RoundTripper
	metrics     *s3Metrics
	// firstShard answers the questions about the bucket as a whole: its time and its location.
	firstShard *s3Bucket
	endpoints  []*s3Bucket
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
	selected, err := selectCredentials(config, parsedURL.allowsInstanceMetadata)
	if err != nil {
		return nil, err
	}
	return newClient(parsedURL, selected, config)
}

func newClient(parsedURL bucketURL, selected *credentials.Credentials, config Config) (*Client, error) {
	client := &Client{url: parsedURL, now: config.Now, credentials: selected, metrics: newS3Metrics(config.Registerer)}
	client.connections = newPooledTransport(config.Now, len(parsedURL.endpoints))
	var shards []Bucket
	for index, endpoint := range parsedURL.endpoints {
		shard, err := client.openEndpoint(endpoint)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			client.firstShard = shard
		}
		client.endpoints = append(client.endpoints, shard)
		shards = append(shards, VerifyReads(shard))
	}
	client.Sharded = NewSharded(shards...)
	return client, nil
}

func (c *Client) openEndpoint(address *url.URL) (*s3Bucket, error) {
	endpoint := newEndpoint(c)
	endpoint.regionalHost = c.url.getRegionalHost(address)
	// The library gets no credentials, because endpoint signs the requests. A fixed region prevents location lookups.
	// MaxRetries counts attempts: 1 disables the library's retries.
	core, err := minio.NewCore(address.Host, &minio.Options{
		Creds:  credentials.NewStatic("", "", "", credentials.SignatureAnonymous),
		Secure: address.Scheme == "https", Transport: endpoint, Region: c.url.region, MaxRetries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("bucket endpoint %s: %w", address, err)
	}
	core.SetS3EnableDualstack(strings.Contains(address.Host, "dualstack."))
	return &s3Bucket{core: core, endpoint: endpoint, name: c.url.name, prefix: c.url.prefix, metrics: c.metrics}, nil
}

// getRegionalHost returns the host of the requests if address is an Amazon endpoint for u.region, and otherwise "". The
// library replaces such a host from its table of regions, and that of an unknown region by the host of us-east-1.
func (u bucketURL) getRegionalHost(address *url.URL) string {
	if isAccelerationEndpoint(address) {
		return u.name + "." + address.Host
	}
	if !strings.HasPrefix(address.Host, "s3.") || !s3utils.IsAmazonEndpoint(*address) || s3utils.GetRegionFromURL(*address) != u.region {
		return ""
	}
	if s3utils.IsVirtualHostSupported(*address, u.name) {
		return u.name + "." + address.Host
	}
	return address.Host
}
