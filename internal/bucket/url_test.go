package bucket

import "testing"

func TestRegionFollowsAnAmazonEndpoint(t *testing.T) {
	t.Setenv("AWS_REGION", "ap-south-1")
	for query, expected := range map[string]string{
		"endpoint=https://s3.eu-west-1.amazonaws.com":                  "eu-west-1",
		"endpoint=https://S3.dualstack.eu-west-2.amazonaws.com:443/":   "eu-west-2",
		"endpoint=https://s3.eu-west-1.amazonaws.com&region=us-west-2": "us-west-2",
		"endpoint=https://store.example":                               "ap-south-1",
	} {
		if parsed, err := parseBucketURL("s3://logs?" + query); err != nil || parsed.region != expected {
			t.Errorf("%s: expected region %q, actual %q with error %v", query, expected, parsed.region, err)
		}
	}
}
