package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ringlog/internal/redact"
)

const (
	s3Scheme      = "s3"
	defaultRegion = "us-east-1"
	// maxPrefixBytes leaves room for the longest key within the 1,024 bytes that S3 allows.
	maxPrefixBytes = 512
)

var bucketNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{1,220}[A-Za-z0-9]$`)

// urlSyntax describes the bucket URLs of one scheme.
type urlSyntax struct {
	parameterNames []string
	// defaultEndpoint is empty if the URL needs an endpoint, which then looks like exampleEndpoint.
	defaultEndpoint, exampleEndpoint string
	// allowsEndpointPath is for Azure's emulator and gateways, which have the account in the path.
	allowsEndpointPath bool
	// invalidPrefixCharacters is for Azure, which stores a backslash as a slash, and then lists no key with that prefix.
	invalidPrefixCharacters string
}

var syntaxes = map[string]urlSyntax{
	s3Scheme: {
		parameterNames:  []string{"endpoint", "region", "instance_metadata", "sse", "sse_kms_key_id"},
		exampleEndpoint: "https://s3.REGION.amazonaws.com",
	},
	"gs": {parameterNames: []string{"endpoint", "instance_metadata"}, defaultEndpoint: "https://storage.googleapis.com"},
	"azblob": {
		parameterNames:  []string{"endpoint", "instance_metadata"},
		exampleEndpoint: "https://ACCOUNT.blob.core.windows.net", allowsEndpointPath: true, invalidPrefixCharacters: `\`,
	},
}

// bucketURL is a parsed bucket URL.
type bucketURL struct {
	scheme, name string
	// prefix precedes every key. It is empty or ends with a slash.
	prefix    string
	region    string
	endpoints []*url.URL
	// allowsInstanceMetadata permits credentials from the machine's metadata service.
	allowsInstanceMetadata bool
	// encryption and kmsKeyID are the values of S3's headers for server-side encryption, or empty.
	encryption, kmsKeyID string
}

func parseBucketURL(text string) (bucketURL, error) {
	parsed, err := url.Parse(text)
	if err != nil || syntaxes[parsed.Scheme].parameterNames == nil || parsed.Host == "" || parsed.User != nil {
		return bucketURL{}, fmt.Errorf("bucket URL %q does not have the form s3://NAME[/PREFIX]?endpoint=URL, gs://NAME[/PREFIX] or "+
			"azblob://CONTAINER[/PREFIX]?endpoint=URL", redact.URL(text))
	}
	if !bucketNamePattern.MatchString(parsed.Host) {
		return bucketURL{}, fmt.Errorf("bucket name %q must have at least 3 letters, digits or inner characters of ._:-", parsed.Host)
	}
	syntax := syntaxes[parsed.Scheme]
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return bucketURL{}, fmt.Errorf("bucket URL %q: %w", redact.URL(text), err)
	}
	for name := range parameters {
		if !slices.Contains(syntax.parameterNames, name) {
			return bucketURL{}, fmt.Errorf("bucket URL has the unknown parameter %q; the parameters are %s", name, strings.Join(syntax.parameterNames, ", "))
		}
	}
	result := bucketURL{scheme: parsed.Scheme, name: parsed.Host, encryption: parameters.Get("sse"), kmsKeyID: parameters.Get("sse_kms_key_id")}
	if !slices.Contains([]string{"", "AES256", "aws:kms", "aws:kms:dsse"}, result.encryption) {
		return bucketURL{}, fmt.Errorf("bucket URL parameter sse is %q; it must be AES256, aws:kms or aws:kms:dsse", result.encryption)
	}
	if result.kmsKeyID != "" && !strings.HasPrefix(result.encryption, "aws:kms") {
		return bucketURL{}, errors.New("bucket URL parameter sse_kms_key_id needs sse=aws:kms or sse=aws:kms:dsse")
	}
	if result.prefix, err = parsePrefix(parsed.Path); err != nil {
		return bucketURL{}, err
	}
	if strings.ContainsAny(result.prefix, syntax.invalidPrefixCharacters) {
		return bucketURL{}, fmt.Errorf("bucket prefix %q must not contain %s", result.prefix, syntax.invalidPrefixCharacters)
	}
	if result.allowsInstanceMetadata, err = strconv.ParseBool(cmp.Or(parameters.Get("instance_metadata"), "false")); err != nil {
		return bucketURL{}, fmt.Errorf("bucket URL parameter instance_metadata: %w", err)
	}
	if !parameters.Has("endpoint") {
		if syntax.defaultEndpoint == "" {
			return bucketURL{}, fmt.Errorf("bucket URL %q has no endpoint parameter, such as ?endpoint=%s", redact.URL(text), syntax.exampleEndpoint)
		}
		parameters.Set("endpoint", syntax.defaultEndpoint)
	}
	for _, endpointText := range parameters["endpoint"] {
		endpoint, err := parseEndpoint(result.scheme, endpointText)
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

// parseEndpoint returns the endpoint in lowercase, without a trailing slash or the default port.
func parseEndpoint(bucketScheme, text string) (*url.URL, error) {
	defaultPorts := map[string]string{"http": ":80", "https": ":443"}
	endpoint, err := url.Parse(text)
	if err != nil || defaultPorts[endpoint.Scheme] == "" || endpoint.Host == "" || len(endpoint.Path) > 1 && !syntaxes[bucketScheme].allowsEndpointPath {
		return nil, fmt.Errorf("bucket endpoint %q does not have the form http[s]://HOST[:PORT]", redact.URL(text))
	}
	host := strings.TrimSuffix(strings.ToLower(endpoint.Host), defaultPorts[endpoint.Scheme])
	return &url.URL{Scheme: endpoint.Scheme, Host: host, Path: strings.TrimRight(endpoint.Path, "/")}, nil
}

// FormatURL returns the URL of the S3 bucket name, sharded over endpoints. name may end with /PREFIX.
func FormatURL(name string, endpoints ...string) string { return formatURL(s3Scheme, name, endpoints) }

func formatURL(scheme, name string, endpoints []string) string {
	return scheme + "://" + name + "?endpoint=" + strings.Join(endpoints, "&endpoint=")
}
