package quorum

import (
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/model"
)

func TestRecordListRoundTripsExtremeValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var writer RecordListWriter
	var expected []ListedRecord
	isRecordEnd := map[int]bool{0: true}
	for range 50 {
		record := ListedRecord{
			Partition: 7, ID: model.ID{Writer: model.Incarnation{byte(random.IntN(5))}, Sequence: random.Uint64()},
			TimeRange:  model.TimeRange{Min: int64(random.Uint64()), Max: int64(random.Uint64())},
			EntryCount: random.Int64(), RawBytes: random.Int64(), Size: random.Int64(),
		}
		writer.Add(&record)
		expected = append(expected, record)
		isRecordEnd[len(writer.Data)] = true
	}
	actual, err := AppendListedRecords(nil, 7, writer.Data)
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Fatalf("error %v, difference from the expected records:\n%s", err, difference)
	}
	for length := range writer.Data {
		if _, err := AppendListedRecords(nil, 7, writer.Data[:length]); (err == nil) != isRecordEnd[length] {
			t.Fatalf("the first %d bytes: error %v", length, err)
		}
	}
}
