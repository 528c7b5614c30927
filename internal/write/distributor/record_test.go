package distributor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestRawBytesCountsOnlyLongStreamKeys(t *testing.T) {
	for valueBytes, expectsAllowance := range map[int]bool{200: false, 500: true, 2000: true} {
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

func TestFutureEntriesGetTheirOwnRecord(t *testing.T) {
	c := startCluster(t, 3)
	now := time.Now().UnixNano()
	future := now + int64(5*time.Minute)
	c.getMembers()[0].mustPush(t, fmt.Appendf(nil, `{"streams":[{"stream":{"app":"a"},"values":[["%d","future"],["%d","now"]]}]}`, future, now))
	checkEqual(t, []string{"now", "future"}, c.readLines())
	checkEqual(t, 2, len(c.getStored()))
}
