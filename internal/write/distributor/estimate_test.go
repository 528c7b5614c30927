package distributor

import (
	"bytes"
	"compress/gzip"
	"errors"
	"testing"

	"ringlog/internal/push"
)

func TestCompressionRatioAppliesOnlyToBodiesOfTheSameEncoding(t *testing.T) {
	node := startCluster(t, 3).getMembers()[0]
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(encodeBody(generateLines(100, 1000), "web"))
	checkNoError(t, errors.Join(err, writer.Close()))
	request := newRequest(compressed.Bytes())
	request.Encoding = push.Gzip
	_, err = node.Push(t.Context(), request)
	checkNoError(t, err)

	estimateRawBytes := func(encoding push.Encoding) int64 {
		job := pushJob{state: node.getTenant(testTenant), bodyBytes: request.ContentLength, request: push.Request{Format: push.LokiJSON, Encoding: encoding}}
		return job.estimateRawBytes()
	}
	if actual := estimateRawBytes(push.Gzip); actual < 99_000 || actual > 101_000 {
		t.Errorf("the estimate for the same body is %d bytes, expected 100,000", actual)
	}
	checkEqual(t, request.ContentLength, estimateRawBytes(newRequest(nil).Encoding))
	// A larger body may have a far lower ratio.
	request.ContentLength *= 50
	checkEqual(t, int64(100_000), estimateRawBytes(push.Gzip))
}
