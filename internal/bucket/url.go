package bucket

import (
	"cmp"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"ringlog/internal/redact"
)

const (
	defaultRegion = "us-east-1"
	// maxPrefixBytes leaves room for the longest key within the 1,024 bytes that S3 allows.
	maxPrefixBytes = 512
)

// bucketURL is a parsed bucket URL.
type bucketURL struct {
	name string
	// prefix precedes every key. It is empty or ends with a slash.
	prefix    string
	region    string
	endpoints []*url.URL
	// allowsInstanceMetadata permits credentials from the EC2 or ECS metadata service.
	allowsInstanceMetadata bool
}

func parseBucketURL(text string) (bucketURL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.User != nil {
		return bucketURL{}, fmt.Errorf("bucket URL %q does not have the form s3://NAME[/PREFIX]?endpoint=URL", redact.URL(text))
	}
	if err := s3utils.CheckValidBucketName(parsed.Host); err != nil {
		return bucketURL{}, fmt.Errorf("bucket name %q: %w", parsed.Host, err)
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return bucketURL{}, fmt.Errorf("bucket URL %q: %w", redact.URL(text), err)
	}
	for name := range parameters {
		if name != "endpoint" && name != "region" && name != "instance_metadata" {
			return bucketURL{}, fmt.Errorf("bucket URL has the unknown parameter %q; "+
				"the parameters are endpoint, region and instance_metadata", name)
		}
	}
	result := bucketURL{name: parsed.Host}
	if result.prefix, err = parsePrefix(parsed.Path); err != nil {
		return bucketURL{}, err
	}
	if result.allowsInstanceMetadata, err = strconv.ParseBool(cmp.Or(parameters.Get("instance_metadata"), "false")); err != nil {
		return bucketURL{}, fmt.Errorf("bucket URL parameter instance_metadata: %w", err)
	}
	if len(parameters["endpoint"]) == 0 {
		return bucketURL{}, fmt.Errorf("bucket URL %q has no endpoint parameter; for Amazon S3, add ?endpoint=https://s3.REGION.amazonaws.com", redact.URL(text))
	}
	for _, endpointText := range parameters["endpoint"] {
		endpoint, err := parseEndpoint(endpointText)
		if err != nil {
			return bucketURL{}, err
		}
		result.endpoints = append(result.endpoints, endpoint)
	}
	// The variables name the region of the machine, which an Amazon endpoint of another region refuses.
	result.region = cmp.Or(parameters.Get("region"), getEndpointRegion(result.endpoints[0]),
		os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), defaultRegion)
	return result, nil
}

// isAccelerationEndpoint reports whether endpoint is one of Amazon S3 Transfer Acceleration, which serve every region.
func isAccelerationEndpoint(endpoint *url.URL) bool {
	return endpoint.Host == "s3-accelerate.amazonaws.com" || endpoint.Host == "s3-accelerate.dualstack.amazonaws.com"
}

// getEndpointRegion returns the region that an Amazon endpoint names, or "".
func getEndpointRegion(endpoint *url.URL) string {
	if isAccelerationEndpoint(endpoint) {
		return ""
	}
	return s3utils.GetRegionFromURL(*endpoint)
}

// parsePrefix refuses the segments that a proxy or a store may normalize, which could lead outside the prefix.
func parsePrefix(path string) (string, error) {
	prefix := strings.Trim(path, "/")
	if prefix == "" {
		return "", nil
	}
	if !fs.ValidPath(prefix) || prefix == "." || len(prefix) > maxPrefixBytes {
		return "", fmt.Errorf(`bucket prefix %q must be UTF-8 of at most %d bytes, without an empty, "." or ".." segment`, prefix, maxPrefixBytes)
	}
	return prefix + "/", nil
}

// parseEndpoint returns the endpoint in lowercase, without a path or the scheme's default port.
func parseEndpoint(text string) (*url.URL, error) {
	defaultPorts := map[string]string{"http": ":80", "https": ":443"}
	endpoint, err := url.Parse(text)
	if err != nil || defaultPorts[endpoint.Scheme] == "" || endpoint.Host == "" || len(endpoint.Path) > 1 {
		return nil, fmt.Errorf("bucket endpoint %q does not have the form http[s]://HOST[:PORT]", redact.URL(text))
	}
	return &url.URL{Scheme: endpoint.Scheme, Host: strings.TrimSuffix(strings.ToLower(endpoint.Host), defaultPorts[endpoint.Scheme])}, nil
}

// FormatURL returns the URL of the bucket name, sharded over endpoints. name may end with /PREFIX.
func FormatURL(name string, endpoints ...string) string {
	return "s3://" + name + "?endpoint=" + strings.Join(endpoints, "&endpoint=")
}
