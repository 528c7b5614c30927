package bucket

import (
	"net/url"
	"regexp"
	"strings"
)

var (
	amazonHostPattern   = regexp.MustCompile(`(^|\.)s3([.-].*)?\.amazonaws\.com(\.cn)?$`)
	amazonRegionPattern = regexp.MustCompile(`[.-]([a-z]{2,4}(?:-[a-z]+){1,2}-[0-9]+)\.(?:vpce\.)?amazonaws\.com`)
	// amazonRegionalPattern matches the hosts that every region has under the same name.
	amazonRegionalPattern = regexp.MustCompile(`^s3(\.dualstack)?([.-][a-z]{2,4}(-[a-z]+){1,2}-[0-9]+)?\.amazonaws\.com`)
)

// getEndpointRegion returns the region that an Amazon endpoint names, or "".
func getEndpointRegion(endpoint *url.URL) string {
	// Without the service's name, "fips-us-gov-west-1" cannot be taken for a region.
	match := amazonRegionPattern.FindStringSubmatch(strings.Replace(endpoint.Host, "s3-fips", "s3", 1))
	if match == nil || !amazonHostPattern.MatchString(endpoint.Host) {
		return ""
	}
	return match[1]
}

// getS3Address returns the URL of the bucket at endpoint. Amazon serves a bucket only in its own region, and prefers the name in the
// host, but its certificates do not cover a name with a dot.
func (u bucketURL) getS3Address(endpoint *url.URL) url.URL {
	address := *endpoint
	if !strings.HasPrefix(address.Host, "s3-fips") {
		address.Host = amazonRegionalPattern.ReplaceAllString(address.Host, "s3${1}."+u.region+".amazonaws.com")
	}
	if amazonHostPattern.MatchString(address.Host) && !strings.Contains(u.name, ".") {
		address.Host = u.name + "." + address.Host
	} else {
		address.Path = "/" + u.name + "/"
	}
	return address
}
