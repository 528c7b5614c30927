package logs

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/zeebo/xxh3"
)

const (
	cursorVersion = 1
	// maxCursorKeyBytes bounds the size of a cursor. A cursor holds only a prefix of a stream key of at least this length.
	maxCursorKeyBytes = 256
)

var errMalformedCursor = errors.New("it must be the unchanged cursor of a previous response")

// Cursor is the end of a page of a log query. A node keeps nothing between pages, so any node continues any cursor.
//
// All copies of an entry have one position, its timestamp and stream. So the position of the page's last entry says
// of every entry at another position whether the pages have passed it, whatever is pushed meanwhile.
//
// The entries at that position, its ties, are ordered by their earliest copies, and that order can change: a push without a
// quorum is in only some answers, and has earlier copies of the entries of its retry. So the cursor has the count and the
// digest of the ties that were returned. The next page merges the ties and omits that count. If the omitted entries have
// that digest, the remaining ones are exactly those that no page has returned. Otherwise it fails with status.Conflict.
type Cursor struct {
	cursorHeader
	// keyPrefix is the start of the stream key of the last entry.
	keyPrefix []byte
}

// cursorHeader is the part of a Cursor that has a fixed size. Its encoding precedes keyPrefix and a checksum.
type cursorHeader struct {
	Version uint8
	// RequestHash is the result of Request.hashSelection.
	RequestHash uint64
	// CurrentTime is that of the first page's Request.
	CurrentTime int64
	// Timestamp and Identity, a StoredEntry.HashIdentity, are those of the last entry.
	Timestamp int64
	Identity  uint64
	Ties      returnedTies
}

// returnedTies describes the entries at one position that all pages so far have returned.
type returnedTies struct {
	Count int64
	// Digest is the sum of their StoredEntry.HashIdentity.
	Digest uint64
	// LatestArrival is at least the Arrival of each copy that the position had when a backward query reached it. Backward
	// pages ignore later entries, which would precede the returned ones. None of those was acknowledged before the first page.
	LatestArrival int64
}

// String returns the text of c, which needs no escaping in a URL or a header.
func (c *Cursor) String() string {
	data, err := binary.Append(nil, binary.LittleEndian, c.cursorHeader)
	if err != nil {
		panic(fmt.Errorf("cursorHeader must have a fixed size: %w", err))
	}
	data = append(data, c.keyPrefix...)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseCursor decodes a result of Cursor.String. A cursor grants no access, so it has a checksum and no signature.
func ParseCursor(text string) (*Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	if err != nil || end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errMalformedCursor
	}
	var c Cursor
	headerBytes, err := binary.Decode(data[:end], binary.LittleEndian, &c.cursorHeader)
	c.keyPrefix = data[headerBytes:end:end]
	if err != nil || c.Version != cursorVersion || len(c.keyPrefix) == 0 || len(c.keyPrefix) > maxCursorKeyBytes ||
		c.Ties.Count < 1 || c.Ties.Count > math.MaxInt-MaxLimit {
		return nil, errMalformedCursor
	}
	return &c, nil
}

// hashSelection hashes the fields of r that all pages of one query share.
func (r *Request) hashSelection() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %d %d %d %d %s",
		r.Tenant, r.TimeRange.Min, r.TimeRange.Max, r.Direction, r.Interval, r.Query))
}

// cursorBuilder follows the entries of a page, in their order.
type cursorBuilder struct {
	// last is the position of ties. isResumed means that it is the position of the request's cursor.
	last      position
	isResumed bool
	ties      returnedTies
	identity  uint64
}

func (b *cursorBuilder) addEntries(entries []*candidate) {
	if len(entries) == 0 {
		return
	}
	ties := entries[findLastPosition(entries):]
	if last := ties[0].getPosition(); Forward.comparePositions(last, b.last) != 0 {
		*b = cursorBuilder{last: position{Timestamp: last.Timestamp, Key: bytes.Clone(last.Key)}}
	}
	for _, tie := range ties {
		b.identity = tie.getStored().HashIdentity()
		b.ties.Count++
		b.ties.Digest += b.identity
	}
}

// buildCursor takes logQuery.latestArrival.
func (b *cursorBuilder) buildCursor(request *Request, latestArrival int64) *Cursor {
	if !b.isResumed {
		b.ties.LatestArrival = latestArrival
	}
	return &Cursor{cursorHeader{
		Version: cursorVersion, RequestHash: request.hashSelection(), CurrentTime: request.CurrentTime,
		Timestamp: b.last.Timestamp, Identity: b.identity, Ties: b.ties,
	}, b.last.Key[:min(len(b.last.Key), maxCursorKeyBytes)]}
}
