package bucket

import (
	"reflect"
	"testing"
)

func TestRegionFollowsAnAmazonEndpoint(t *testing.T) {
	t.Setenv("AWS_REGION", "ap-south-1")
	for query, expected := range map[string]string{
		"endpoint=https://s3.eu-west-1.amazonaws.com":                            "eu-west-1",
		"endpoint=https://S3.dualstack.eu-west-2.amazonaws.com:443/":             "eu-west-2",
		"endpoint=https://s3.eu-west-1.amazonaws.com&region=us-west-2":           "us-west-2",
		"endpoint=https://s3-eu-west-1.amazonaws.com":                            "eu-west-1",
		"endpoint=https://s3-fips.us-gov-west-1.amazonaws.com":                   "us-gov-west-1",
		"endpoint=https://s3-us-gov-west-1.amazonaws.com":                        "us-gov-west-1",
		"endpoint=https://bucket.vpce-1a2b-5e6f.s3.eu-west-3.vpce.amazonaws.com": "eu-west-3",
		"endpoint=https://store-1.eu-west-3.elb.amazonaws.com":                   "ap-south-1",
		"endpoint=https://store.example":                                         "ap-south-1",
	} {
		if parsed, err := parseBucketURL("s3://logs?" + query); err != nil || parsed.region != expected {
			t.Errorf("%s: expected region %q, actual %q with error %v", query, expected, parsed.region, err)
		}
	}
}

func TestLocationKeepsReservedCharacters(t *testing.T) {
	for _, path := range []string{"logs", "logs/a/b", "logs/100%", "logs/a%20b", "logs/a#b", "logs/a?b", "logs/é+ x"} {
		expected := Location{Path: path, Endpoints: []string{"https://store.example", "http://[fe80::1%25eth0]:9000"}}
		if actual, err := parseBucketURL(expected.String()); err != nil || !reflect.DeepEqual(actual.getLocation(), expected) {
			t.Errorf("expected %#v, actual %#v with error %v", expected, actual, err)
		}
	}
}

func TestOnlyAzureRefusesABackslashInThePrefix(t *testing.T) {
	for scheme, isRefused := range map[string]bool{"s3": false, "gs": false, "azblob": true} {
		if _, err := parseBucketURL(scheme + `://logs/a\b?endpoint=https://store.example`); (err != nil) != isRefused {
			t.Errorf("%s: expected a refusal: %t, actual error %v", scheme, isRefused, err)
		}
	}
}
