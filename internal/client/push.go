package client

import (
	"bytes"
	"context"
	"net/http"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/model"
)

// The tags (field number and wire type) of the protobuf push request.
const (
	requestStreamTag    = 1<<3 | byte(protowire.BytesType)
	streamLabelsTag     = 1<<3 | byte(protowire.BytesType)
	streamEntryTag      = 2<<3 | byte(protowire.BytesType)
	entryTimestampTag   = 1<<3 | byte(protowire.BytesType)
	entryLineTag        = 2<<3 | byte(protowire.BytesType)
	entryMetadataTag    = 3<<3 | byte(protowire.BytesType)
	pairNameTag         = 1<<3 | byte(protowire.BytesType)
	pairValueTag        = 2<<3 | byte(protowire.BytesType)
	timestampSecondsTag = 1<<3 | byte(protowire.VarintType)
	timestampNanosTag   = 2<<3 | byte(protowire.VarintType)
)

// Batch builds the body of a push. The zero value is an empty batch.
type Batch struct {
	request    []byte // the finished streams
	stream     []byte // the fields of the current stream
	compressed []byte
}

// StartStream directs the following entries to the stream with labels, in the syntax of model.Labels.String.
func (b *Batch) StartStream(labels []byte) {
	b.finishStream()
	b.stream = protowire.AppendBytes(append(b.stream, streamLabelsTag), labels)
}

// AddEntry copies one line into the current stream. timestamp is in Unix nanoseconds and must not be negative.
func (b *Batch) AddEntry(timestamp int64, line []byte, metadata ...model.Label) {
	var buffer [24]byte
	encodedTime := protowire.AppendVarint(append(buffer[:0], timestampSecondsTag), uint64(timestamp/1e9))
	encodedTime = protowire.AppendVarint(append(encodedTime, timestampNanosTag), uint64(timestamp%1e9))
	entrySize := 2 + protowire.SizeBytes(len(encodedTime)) + protowire.SizeBytes(len(line))
	for _, pair := range metadata {
		entrySize += 1 + protowire.SizeBytes(getPairSize(pair))
	}
	b.stream = protowire.AppendVarint(append(b.stream, streamEntryTag), uint64(entrySize))
	b.stream = protowire.AppendBytes(append(b.stream, entryTimestampTag), encodedTime)
	b.stream = protowire.AppendBytes(append(b.stream, entryLineTag), line)
	for _, pair := range metadata {
		b.stream = protowire.AppendVarint(append(b.stream, entryMetadataTag), uint64(getPairSize(pair)))
		b.stream = protowire.AppendString(append(b.stream, pairNameTag), pair.Name)
		b.stream = protowire.AppendString(append(b.stream, pairValueTag), pair.Value)
	}
}

func getPairSize(pair model.Label) int {
	return 2 + protowire.SizeBytes(len(pair.Name)) + protowire.SizeBytes(len(pair.Value))
}

func (b *Batch) finishStream() {
	if len(b.stream) > 0 {
		b.request = protowire.AppendBytes(append(b.request, requestStreamTag), b.stream)
		b.stream = b.stream[:0]
	}
}

// Encode returns the entries as a newly allocated body for Client.Push, and empties b.
func (b *Batch) Encode() []byte {
	b.finishStream()
	b.compressed = s2.EncodeSnappy(b.compressed, b.request)
	b.request = b.request[:0]
	return bytes.Clone(b.compressed)
}

// NewPushRequest returns the request that pushes body, a result of Batch.Encode. Requests with equal bodies and
// equal values of idempotencyKey store their entries once.
func NewPushRequest(body []byte, idempotencyKey string) Request {
	return Request{
		Method: http.MethodPost,
		Path:   "/loki/api/v1/push",
		Header: http.Header{"Content-Type": {"application/x-protobuf"}, "Idempotency-Key": {idempotencyKey}},
		Body:   body,

		ExpectedStatus: http.StatusNoContent,
	}
}

// ImportPath takes the pushes of an import. A GET names the tenant that they would be stored in.
const ImportPath = "/import/push"

// NewImportRequest is NewPushRequest for a body that has all entries of each of its streams and timestamps. Equal entries of
// requests with equal values of idempotencyKey are stored once, whatever else the requests have.
func NewImportRequest(body []byte, idempotencyKey string) Request {
	request := NewPushRequest(body, idempotencyKey)
	request.Path = ImportPath
	request.Header.Set("Content-Encoding", "snappy")
	return request
}

// Push sends NewPushRequest(body, idempotencyKey). On a nil result, every entry is durable and searchable.
func (c *Client) Push(ctx context.Context, body []byte, idempotencyKey string) error {
	_, err := c.Do(ctx, NewPushRequest(body, idempotencyKey))
	return err
}
