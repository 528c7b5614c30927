package client

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/entrylist"
)

// Without this flag a stream is split by metadata, which loses the order of its equal timestamps.
const (
	encodingFlagsHeader  = "X-Loki-Response-Encoding-Flags"
	categorizeLabelsFlag = "categorize-labels"
)

const (
	cursorHeader  = "X-Ringlog-Cursor"
	partialHeader = "X-Ringlog-Partial"
	rangePath     = "/loki/api/v1/query_range"
	// queryProcessingTime is longer than the server's query timeout, whose error names the cause better.
	queryProcessingTime = 105 * time.Second
)

// Query is a LogQL query over a time range.
type Query struct {
	Expression string
	// Start and End are in Unix nanoseconds. A log query covers Start <= timestamp < End. A metric query is
	// evaluated at Start, Start+Step and so on, up to and including End.
	Start, End int64
	// Step is the interval between evaluations of a metric query, or 0 for the server's default.
	Step time.Duration
	// Limit is the largest number of entries that a log query returns.
	Limit int
	// Cursor, unless it is empty, is Result.Cursor of the previous page. With Rewind, the page begins with the first entry of that
	// page's last timestamp.
	Cursor string
	Rewind bool
	// Forward selects the oldest entries, oldest first. Otherwise the newest are returned, newest first.
	Forward bool
}

// WithPartialAnswers returns a Client whose queries are answered even if a partition has no read quorum. It calls report with
// what each such answer may lack.
func (c *Client) WithPartialAnswers(report func(warning string)) *Client {
	config := c.config
	config.reportPartialAnswer = report
	return &Client{config}
}

// WithStoredBytes returns a Client whose log queries keep the bytes that are not valid UTF-8, if the server is Ringlog.
func (c *Client) WithStoredBytes() *Client {
	config := c.config
	config.acceptsEntryLists = true
	return &Client{config}
}

// WithStoredIdentities returns a Client whose log queries give each entry the parsed label model.StoredIdentityName, if the server is Ringlog.
func (c *Client) WithStoredIdentities() *Client {
	config := c.config
	config.listsIdentities = true
	return &Client{config}
}

// WithoutCachedResults returns a Client whose queries the server computes anew.
func (c *Client) WithoutCachedResults() *Client {
	config := c.config
	config.skipsCachedResults = true
	return &Client{config}
}

// QueryRange evaluates query in one request. A query.Limit of 0 selects the server's default.
func (c *Client) QueryRange(ctx context.Context, query Query) (Result, error) {
	return c.sendQuery(ctx, rangePath, query.getParameters(), nil)
}

func (q *Query) getParameters() url.Values {
	parameters := url.Values{
		"query": {q.Expression},
		"start": {formatTimestamp(q.Start)},
		"end":   {formatTimestamp(q.End)},
	}
	if q.Step > 0 {
		parameters.Set("step", FormatDuration(q.Step))
	}
	if q.Limit > 0 {
		parameters.Set("limit", strconv.Itoa(q.Limit))
	}
	if q.Cursor != "" {
		parameters.Set("cursor", q.Cursor)
	}
	if q.Rewind {
		parameters.Set("rewind", "true")
	}
	if q.Forward {
		parameters.Set("direction", "forward")
	}
	return parameters
}

// QueryInstant evaluates the metric query expression at timestamp, in Unix nanoseconds.
func (c *Client) QueryInstant(ctx context.Context, expression string, timestamp int64) (Result, error) {
	return c.sendQuery(ctx, "/loki/api/v1/query", url.Values{"query": {expression}, "time": {formatTimestamp(timestamp)}}, nil)
}

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (c *Client) sendQuery(ctx context.Context, path string, parameters url.Values, transfer *responseTransfer) (result Result, _ error) {
	err := c.sendRead(ctx, path, parameters, transfer, func(header http.Header, body []byte) (err error) {
		decode := decodeResult
		if header.Get("Content-Type") == entrylist.MediaType {
			decode = decodeEntryList
		}
		if result, err = decode(body); err == nil {
			result.Cursor = header.Get(cursorHeader)
		}
		return err
	})
	return result, err
}

// sendRead calls a read endpoint. The body that decode gets is valid only during that call.
func (c *Client) sendRead(ctx context.Context, path string, parameters url.Values, transfer *responseTransfer, decode func(http.Header, []byte) error) error {
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(buffer)
	if c.config.reportPartialAnswer != nil {
		parameters.Set("allow_partial", "true")
	}
	if c.config.listsIdentities {
		parameters.Set("identities", "true")
	}
	var header http.Header
	request := Request{
		Method: http.MethodPost,
		Path:   path,
		Header: http.Header{
			"Content-Type":      {"application/x-www-form-urlencoded"},
			encodingFlagsHeader: {categorizeLabelsFlag},
		},
		Body:           []byte(parameters.Encode()),
		ProcessingTime: queryProcessingTime,
		Decode:         func(body []byte) error { return decode(header, body) },
		responseBuffer: buffer,
		transfer:       transfer,
		responseHeader: &header,
	}
	if c.config.skipsCachedResults {
		request.Header.Set("Cache-Control", "no-cache")
	}
	if c.config.acceptsEntryLists {
		request.Header.Set("Accept", "application/json, "+entrylist.MediaType)
	}
	_, err := c.Do(ctx, request)
	if warning := header.Get(partialHeader); err == nil && warning != "" && c.config.reportPartialAnswer != nil {
		c.config.reportPartialAnswer(string(AppendEscaped(nil, warning)))
	}
	return err
}

// formatTimestamp uses RFC 3339, since the API reads a short integer as seconds.
func formatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

// FormatDuration returns duration as the value of a parameter of the API, in seconds.
func FormatDuration(duration time.Duration) string {
	return strconv.FormatFloat(duration.Seconds(), 'f', -1, 64)
}
