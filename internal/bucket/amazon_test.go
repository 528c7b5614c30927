package bucket

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/slowtest"
)

// requestRecorder answers every request with NoSuchKey, without a connection.
type requestRecorder struct{ last *http.Request }

func (r *requestRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.last = request
	body := io.NopCloser(strings.NewReader("<Error><Code>NoSuchKey</Code></Error>"))
	return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{}, Body: body, Request: request}, nil
}

func TestRequestsGoToTheConfiguredAmazonEndpoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "ap-south-1")
	for _, test := range []struct{ bucketURL, expectedURL, expectedRegion string }{
		{"logs?endpoint=https://s3.eu-west-1.amazonaws.com", "logs.s3.eu-west-1.amazonaws.com/key", "eu-west-1"},
		{"logs?endpoint=https://s3.dualstack.eu-west-1.amazonaws.com", "logs.s3.dualstack.eu-west-1.amazonaws.com/key", "eu-west-1"},
		{"logs?endpoint=https://s3.xx-north-9.amazonaws.com", "logs.s3.xx-north-9.amazonaws.com/key", "xx-north-9"},
		{"a.logs?endpoint=https://s3.xx-north-9.amazonaws.com", "s3.xx-north-9.amazonaws.com/a.logs/key", "xx-north-9"},
		{"logs?endpoint=https://s3.dualstack.xx-north-9.amazonaws.com", "logs.s3.dualstack.xx-north-9.amazonaws.com/key", "xx-north-9"},
		{"logs?endpoint=https://s3.cn-north-1.amazonaws.com.cn", "logs.s3.cn-north-1.amazonaws.com.cn/key", "cn-north-1"},
		{"logs?endpoint=https://s3-fips.us-east-2.amazonaws.com", "logs.s3-fips.us-east-2.amazonaws.com/key", "us-east-2"},
		{"logs?endpoint=https://s3.amazonaws.com&region=eu-west-1", "logs.s3.eu-west-1.amazonaws.com/key", "eu-west-1"},
		{"logs?endpoint=https://s3.eu-west-1.amazonaws.com&region=us-west-2", "logs.s3.us-west-2.amazonaws.com/key", "us-west-2"},
		{"logs?endpoint=https://s3-accelerate.amazonaws.com", "logs.s3-accelerate.amazonaws.com/key", "ap-south-1"},
		{"logs?endpoint=https://s3-accelerate.dualstack.amazonaws.com", "logs.s3-accelerate.dualstack.amazonaws.com/key", "ap-south-1"},
		{"logs?endpoint=https://s3-accelerate.amazonaws.com&region=eu-west-1", "logs.s3-accelerate.amazonaws.com/key", "eu-west-1"},
		{"logs?endpoint=https://s3.store.example&region=xx-north-9", "s3.store.example/logs/key", "xx-north-9"},
	} {
		client, err := Open(Config{URL: "s3://" + test.bucketURL})
		if err != nil {
			t.Fatal(err)
		}
		recorder := &requestRecorder{}
		client.connections = recorder
		if _, _, err := client.firstShard.Get(t.Context(), "key", ""); !errors.Is(err, ErrNotFound) {
			t.Fatalf("%s: expected ErrNotFound, actual %v", test.bucketURL, err)
		}
		request := recorder.last
		if actual := request.URL.Host + request.URL.Path; actual != test.expectedURL || request.Host != request.URL.Host ||
			!strings.Contains(request.Header.Get("Authorization"), "/"+test.expectedRegion+"/s3/") {
			t.Errorf("%s: expected %s in region %s, actual %s with Host %s and Authorization %.50s",
				test.bucketURL, test.expectedURL, test.expectedRegion, actual, request.Host, request.Header.Get("Authorization"))
		}
	}
}
