package querier

import (
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// MaxLogLimit is the largest LogRequest.Limit.
const MaxLogLimit = 50_000

// Direction is the order of a log query's result.
type Direction uint8

// Forward is ascending by timestamp, then stream key, then model.CompareEntries. Backward is its exact reverse.
const (
	Backward Direction = iota
	Forward
)

// LogRequest asks for the first Limit entries, in Direction, over all streams.
type LogRequest struct {
	Tenant string
	// Query must be a log query.
	Query *logql.Query
	// TimeRange is inclusive: the HTTP range start <= t < end is {start, end - 1}.
	TimeRange model.TimeRange
	Direction Direction
	Limit     int
	// Skip omits the first entries of the result order. It may exceed MaxLogLimit only by the number of entries that
	// have the first timestamp of TimeRange in Direction.
	Skip int
	// Interval, if positive, omits each entry that is closer than Interval to the last one returned.
	Interval time.Duration
}

// LogResult is the answer to a LogRequest.
type LogResult struct {
	// Entries is in the request's direction, over all streams.
	Entries    []logql.Entry
	Statistics Statistics
}

// MetricRequest asks for a range or instant evaluation.
type MetricRequest struct {
	Tenant string
	// Query must be a metric query.
	Query *logql.Query
	Steps logql.Steps
}

// MetricResult is the answer to a MetricRequest.
type MetricResult struct {
	logql.Result
	Statistics Statistics
}

// StreamRequest selects the streams that match any of Selectors and have entries in or near TimeRange.
type StreamRequest struct {
	Tenant string
	// Selectors selects every stream if it is empty.
	Selectors []model.Selector
	TimeRange model.TimeRange
}

// IndexStats estimates the data that a StreamRequest selects.
type IndexStats struct {
	StreamCount int64 `cbor:"1,keyasint"`
	BlockCount  int64 `cbor:"2,keyasint"`
	EntryCount  int64 `cbor:"3,keyasint"`
	RawBytes    int64 `cbor:"4,keyasint"`
}

// Statistics describes the work of one query.
type Statistics struct {
	// ProcessedLines counts the entries of the selected streams and time range in the blocks that were scanned, and
	// ProcessedBytes is the size of their lines and metadata, whether or not the query had to decompress those.
	ProcessedBytes int64 `cbor:"1,keyasint"`
	ProcessedLines int64 `cbor:"2,keyasint"`
	// BucketRequests and BucketBytes count the range reads that no cache answered.
	BucketRequests int64 `cbor:"3,keyasint"`
	BucketBytes    int64 `cbor:"4,keyasint"`
	// QueueTime is the wait for admission, and ExecutionTime the time from admission to the result.
	QueueTime     time.Duration `cbor:"5,keyasint"`
	ExecutionTime time.Duration `cbor:"6,keyasint"`
}
