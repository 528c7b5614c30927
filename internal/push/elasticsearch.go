package push

import (
	"bytes"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// The bits of a byte of Rejection.BulkItems.
const (
	BulkItemCreate = 1 << iota
	BulkItemRejected
)

// ParseElasticsearchHeaders returns the format and encoding of a bulk request.
func ParseElasticsearchHeaders(_, contentEncoding string) (Format, Encoding, error) {
	encoding, err := parseEncoding(contentEncoding)
	return ElasticsearchBulk, encoding, err
}

// decodeBulk reads pairs of an action and a document. The document's text is the line, and its index names the stream.
func (d *Decoder) decodeBulk(defaultIndex, message []byte) {
	s := &d.json
	s.reset(&d.builder, message)
	d.acceptsMissingTimestamp = true
	var items, streamIndex []byte
	for s.peek() != 0 {
		item, index := d.decodeBulkAction(defaultIndex)
		if len(items) == 0 || !bytes.Equal(index, streamIndex) {
			streamIndex = index
			if len(index) == 0 {
				d.invalidate(`an action has no "_index", and the path has no index`)
			}
			d.addLabel([]byte("index"), index)
			d.addLabel([]byte(model.ServiceNameLabel), index)
			d.beginStream()
		}
		rejectedCount := d.batch.Rejection.EntryCount
		d.decodeBulkDocument()
		if d.batch.Rejection.EntryCount > rejectedCount {
			item |= BulkItemRejected
		}
		items = append(items, item)
	}
	s.expectEnd()
	d.batch.Rejection.BulkItems = string(items)
}

// decodeBulkAction reads {"index": {"_index": "name"}}, or the same with "create".
func (d *Decoder) decodeBulkAction(defaultIndex []byte) (item byte, index []byte) {
	s := &d.json
	index = defaultIndex
	s.expect('{')
	switch action := s.readString(); string(action) {
	case "create":
		item = BulkItemCreate
	case "index":
	default:
		d.fail(status.Errorf(status.InvalidArgument, `unsupported bulk action %.40q; expected "index" or "create"`, action))
	}
	s.expect(':')
	for key := range s.readMembers() {
		if value := s.readText(); string(key) == "_index" && len(value) > 0 {
			index = value
		}
	}
	s.expect('}')
	return item, index
}

func (d *Decoder) decodeBulkDocument() {
	s := &d.json
	if s.peek() != '{' {
		s.failExpecting("a document")
	}
	start := s.offset
	timestamp := int64(missingTimestamp)
	for key := range s.readMembers() {
		if string(key) != "@timestamp" {
			s.skipValue(1)
		} else if text := s.readText(); len(text) > 0 {
			timestamp = d.parseBulkTimestamp(viewString(text))
		}
	}
	d.addEntry(timestamp, s.data[start:s.offset:s.offset])
}

// parseBulkTimestamp accepts Unix milliseconds with any fraction, and ISO 8601 with any form of zone. A time without one is in UTC.
func (b *builder) parseBulkTimestamp(text string) int64 {
	// Sub saturates, where UnixNano is undefined outside the years 1678 to 2262.
	epoch := time.Unix(0, 0)
	if parsed, err := parseRFC3339(text); err == nil {
		return int64(parsed.Sub(epoch))
	}
	if milliseconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return int64(time.UnixMilli(milliseconds).Sub(epoch))
	}
	if sinceEpoch, err := time.ParseDuration(text + "ms"); err == nil {
		return int64(sinceEpoch)
	}
	for _, clock := range []string{"T15:04:05", "T15:04", ""} {
		for _, zone := range []string{"Z0700", "Z07", "", "Z07:00"} {
			if parsed, err := time.Parse(time.DateOnly+clock+zone, strings.Replace(text, " ", "T", 1)); err == nil {
				return int64(parsed.Sub(epoch))
			}
		}
	}
	b.invalidate(`invalid "@timestamp" %.40q; expected an ISO 8601 time or Unix milliseconds`, text)
	return missingTimestamp
}
