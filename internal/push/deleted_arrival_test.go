package push

import (
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestLineWithoutTimestampIsRetryableWhileItsArrivalIsDeleted(t *testing.T) {
	limits := Limits{Retention: MaxFutureSkew, MaxLineBytes: 100}
	limits.IsDeleted = func(_ model.StreamKey, timestamp int64, _ []byte) (bool, error) { return timestamp <= testTime, nil }
	decoder, request := AcquireDecoder(), newRequest(SplunkRaw, []byte("line"))
	defer decoder.Release()
	limits.MaxMetadataBytes, limits.MaxMetadataPairs = 1000, 10
	var err error
	if request.Mapping, err = ParseMapping(request.Format, "", ""); err != nil {
		t.Fatal(err)
	}
	_, err = decoder.Decode(request, limits, 1<<20)
	checkEqual(t, status.Unavailable, status.GetCode(err))

	request.Arrival++
	batch, err := decoder.Decode(request, limits, 1<<20)
	if err != nil || batch.EntryCount != 1 {
		t.Errorf("the retry has %d entries and the error %v; expected 1 entry", batch.EntryCount, err)
	}
}
