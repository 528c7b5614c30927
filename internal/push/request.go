package push

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// The limits that are the same for every tenant.
const (
	// MaxBodyBytes limits a body both as sent and after decompression.
	MaxBodyBytes = 40 << 20
	// MaxEntries limits the entries of one push, rejected ones included.
	MaxEntries         = 500_000
	MaxLabelCount      = 128
	MaxLabelNameBytes  = 1024
	MaxLabelValueBytes = 2048
	// MaxStreamLabelBytes limits the sum of a stream's names and values, which indexes and query plans repeat. It admits
	// every stream that Loki's default limits admit.
	MaxStreamLabelBytes = 48 << 10
	// MaxFutureSkew is how far a timestamp may lie after the arrival time.
	MaxFutureSkew   = 10 * time.Minute
	maxEmptyStreams = 50_000
	// maxNestingDepth is the depth at which OTLP values are truncated, and beyond which skipped JSON is not validated.
	maxNestingDepth = 128
)

// Limits holds the limits that differ by tenant.
type Limits struct {
	// Retention is how far a timestamp may lie before the arrival time.
	Retention    time.Duration
	MaxLineBytes int
	// NodeLineBytes, unless it is 0, is the longest line that fits the node's memory. It rejects entries and never truncates them,
	// so a resend through a node with another value stores no second version.
	NodeLineBytes int
	// MaxMetadataBytes and MaxMetadataPairs limit the structured metadata of one entry.
	MaxMetadataBytes, MaxMetadataPairs int
	// EarliestTime and LatestTime, if set, bound the current time. A timestamp is valid by any time between them.
	EarliestTime, LatestTime time.Time
	// IsDeleted, if not nil, selects the entries that a delete request would erase after their acknowledgement. Its error ends the decoding.
	IsDeleted func(key model.StreamKey, timestamp int64, line []byte) (bool, error)
	// AdjustTruncation, if not nil, may lower the length at which a text is truncated.
	AdjustTruncation func(text []byte, length int) int
	// OTLP, if not nil, replaces the default mapping of attributes.
	OTLP *OTLPConfig
	// Checkpoint, if not nil, is called at short intervals. It may block, and its error ends the decoding.
	Checkpoint func() error
}

// A decoder calls Limits.Checkpoint after checkpointEntries entries, and after each line of over checkpointBytes.
const (
	checkpointEntries = 256
	checkpointBytes   = 16 << 10
)

func (l *Limits) callCheckpoint() error {
	if l.Checkpoint == nil {
		return nil
	}
	return l.Checkpoint()
}

// Format is the message format of a body. The numbers are sent between nodes.
type Format uint8

// The formats. LokiProtobuf includes its snappy layer. Those from JSONLines to SplunkRaw have a Mapping.
const (
	LokiProtobuf Format = iota
	LokiJSON
	OTLPProtobuf
	OTLPJSON
	JSONLines
	ElasticsearchBulk
	ElasticsearchDocument
	SplunkEvents
	SplunkRaw
	// LokiImport is the message of LokiProtobuf, with the identities of assignImportOrigins. An earlier release refuses it, and the
	// sender of a forwarded push then processes that itself.
	LokiImport
)

// Encoding is the outer compression of a body. The numbers are sent between nodes.
type Encoding uint8

// The encodings. Since clients disagree, Deflate accepts both the zlib container and raw deflate, and Snappy both the
// block and the framed format.
const (
	Identity Encoding = iota
	Gzip
	Deflate
	Snappy
	Zstd
	LZ4
)

// Request is one undecoded push. Decoding it gives the same entries on every node.
type Request struct {
	Format   Format
	Encoding Encoding
	// KeyHash is the result of HashIdempotencyKey.
	KeyHash uint64
	// Arrival is the result of NextArrival on the node that received the push from the client.
	Arrival int64
	// Nonce, unless it is 0, is the origin of the entries whose resends cannot be recognized, such as those without a
	// timestamp. It is a result of GenerateNonce on that node.
	Nonce uint64
	Body  []byte
	// Mapping may be nil.
	Mapping *Mapping
}

// ParseLokiHeaders returns the format and encoding that a Loki push declares.
func ParseLokiHeaders(contentType, contentEncoding string) (Format, Encoding, error) {
	encoding, err := parseEncoding(contentEncoding)
	if IsJSONContentType(contentType) {
		return LokiJSON, encoding, err
	}
	return LokiProtobuf, encoding, err
}

// ParseOTLPHeaders returns the format and encoding that an OTLP export declares.
func ParseOTLPHeaders(contentType, contentEncoding string) (Format, Encoding, error) {
	encoding, err := parseEncoding(contentEncoding)
	switch {
	case IsJSONContentType(contentType):
		return OTLPJSON, encoding, err
	case hasMediaType(contentType, "application/x-protobuf"), hasMediaType(contentType, "application/protobuf"):
		return OTLPProtobuf, encoding, err
	}
	return 0, 0, status.Errorf(status.UnsupportedMediaType,
		"unsupported Content-Type %.100q; expected application/x-protobuf or application/json", contentType)
}

// IsJSONContentType reports whether the Content-Type header value contentType selects JSON.
func IsJSONContentType(contentType string) bool { return hasMediaType(contentType, "application/json") }

func hasMediaType(contentType, expected string) bool {
	mediaType, _, _ := strings.Cut(contentType, ";")
	return strings.EqualFold(strings.TrimSpace(mediaType), expected)
}

func parseEncoding(contentEncoding string) (Encoding, error) {
	switch strings.ToLower(strings.TrimSpace(contentEncoding)) {
	case "", "identity":
		return Identity, nil
	case "gzip", "x-gzip":
		return Gzip, nil
	case "deflate", "zlib":
		return Deflate, nil
	case "snappy", "x-snappy-framed":
		return Snappy, nil
	case "zstd":
		return Zstd, nil
	case "lz4":
		return LZ4, nil
	}
	return 0, status.Errorf(status.UnsupportedMediaType,
		"unsupported Content-Encoding %.100q; expected gzip, deflate, zlib, snappy, zstd or lz4", contentEncoding)
}

// HashIdempotencyKey returns the hash that key adds to the origin of its entries. It is 0 only for the empty key.
func HashIdempotencyKey(key string) uint64 {
	if key == "" {
		return 0
	}
	return max(xxh3.HashString(key), 1)
}

// GenerateNonce returns the Nonce of r, which separates equal pushes that get one Arrival on different nodes. It is 0 for a push with a
// key, whose resends need the same origin. It is never a result of getLevelOrigin.
func (r *Request) GenerateNonce() uint64 {
	if r.KeyHash != 0 {
		return 0
	}
	return rand.Uint64() | 1<<63
}

// maxClockRegression is the largest backward step of the clock across which arrivals still increase.
const maxClockRegression = time.Second

// arrivals holds the last result of NextArrival, and its latest argument since the clock was corrected, in Unix microseconds.
var arrivals struct {
	sync.Mutex
	last, latestClock int64
}

// NextArrival returns now in Unix microseconds. Its results strictly increase within a process, unless now has stepped
// back by more than maxClockRegression: the arrival decides which timestamps are valid, so it must follow a corrected clock.
func NextArrival(now time.Time) int64 {
	clock := now.UnixMicro()
	arrivals.Lock()
	defer arrivals.Unlock()
	if arrivals.latestClock-clock > maxClockRegression.Microseconds() {
		arrivals.last, arrivals.latestClock = clock, clock
	} else {
		arrivals.last, arrivals.latestClock = max(arrivals.last+1, clock), max(arrivals.latestClock, clock)
	}
	return arrivals.last
}
