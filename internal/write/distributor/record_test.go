package distributor

import (
	"strings"
	"testing"

	"ringlog/internal/model"
)

func TestRawBytesCountsOnlyLongStreamKeys(t *testing.T) {
	for valueBytes, expectsAllowance := range map[int]bool{500: false, 2000: true} {
		key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: strings.Repeat("x", valueBytes)}})
		var encoded record
		encoded.encodeLeadingRuns([]model.Run{{Key: key, Entries: []model.Entry{{Line: []byte("line")}}}})
		expected := int64(len("line"))
		if expectsAllowance {
			expected += longKeyWeight * int64(len(key)-ordinaryKeyBytes)
		}
		checkEqual(t, expected, encoded.RawBytes)
	}
}
