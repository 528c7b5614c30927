package node

import (
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// A backfill has the timestamps of an erased request, but a later arrival, and its record may be the only copy.
func TestOnlyTheArrivalMakesARecordObsolete(t *testing.T) {
	arrival := time.Now().Truncate(time.Microsecond)
	payload := block.AppendRecord(nil, []model.Run{{
		Key:     model.AppendStreamKey(nil, model.Labels{{Name: "service_name", Value: "shop"}}),
		Entries: []model.Entry{{Timestamp: 1, Line: []byte("line"), Arrival: arrival.UnixMicro()}},
	}})
	require.Equal(t, false, hasArrivedBefore(payload, arrival))
	require.Equal(t, true, hasArrivedBefore(payload, arrival.Add(time.Microsecond)))
	require.Equal(t, false, hasArrivedBefore(payload[:len(payload)/2], arrival.Add(time.Hour)))
}
