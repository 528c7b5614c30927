package push

import (
	"cmp"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// maxRetainedBytes is the most memory that a pooled Decoder keeps.
const maxRetainedBytes = 8 << 20

// Batch is a decoded push. It aliases the request's body and the Decoder's buffers.
type Batch struct {
	// Runs holds the valid entries. It is sorted by key, keys are unique, and no run is empty.
	Runs []model.Run
	// EntryCount and RawBytes count the entries in Runs, and their line and structured metadata bytes.
	EntryCount int
	RawBytes   int64
	Rejection  Rejection
	// UntimedHash is the content hash of a push with an idempotency key and valid entries without a timestamp, or else 0. Its attempts
	// store the same entries only if they have the same firstArrival in DecodeAttempt.
	UntimedHash uint64
	// HasStoredIdentities is set for a LokiImport whose entries have model.StoredIdentityName, so no exemption may
	// change their origins.
	HasStoredIdentities bool
}

// Rejection describes the invalid part of a push. If the whole push is valid, it has at most Items.
type Rejection struct {
	EntryCount int
	RawBytes   int64
	// Message has the counts of rejected and valid entries, the first cause, and its stream.
	Message string
	// Items has one byte for each event of a format whose response refers to events: ItemRejected, and a code of the format.
	Items string
}

// The flags in a byte of Rejection.Items.
const (
	ItemRejected = 0x80
	// ItemKept is set beside ItemRejected if keepRejected has stored an entry for the event.
	ItemKept = 0x40
)

// Decoder holds the buffers for decoding one push at a time.
type Decoder struct {
	decompressor
	builder
	json   jsonScanner
	otlp   otlpDecoder
	events eventDecoder
}

var decoderPool = sync.Pool{New: func() any { return new(Decoder) }}

// AcquireDecoder returns a pooled Decoder. Call Release when its Batch is no longer used.
func AcquireDecoder() *Decoder { return decoderPool.Get().(*Decoder) }

// Release invalidates the last Batch and returns d to the pool.
func (d *Decoder) Release() {
	retainedBytes := cap(d.inflated) + cap(d.snappyOutput) + cap(d.json.unescaped) + cap(d.otlp.transcoded) + cap(d.storage) +
		cap(d.scratch) + cap(d.otlp.inheritedText) + (cap(d.entries)+cap(d.regrouped))*entryBytes
	if retainedBytes <= maxRetainedBytes && d.sizeLimit <= maxRetainedBytes {
		decoderPool.Put(d)
	} else {
		releaseEntries(d.entries)
	}
}

const entryBytes = int(unsafe.Sizeof(model.Entry{}))

// EstimateMemory returns a bound on the memory that Decode uses for a push of at most sizeLimit bytes, in which an
// entry takes at least minEntryBytes, as one with a recent timestamp and a line does.
func EstimateMemory(sizeLimit int) int64 {
	return 2*int64(sizeLimit) + int64(min(sizeLimit/minEntryBytes, MaxEntries)*entryBytes)
}

// Decode decodes request, which it does not modify. An error rejects the whole push. sizeLimit, at most MaxBodyBytes,
// bounds the size of each buffer; if a smaller one does not suffice, the error is ErrSizeUnderestimated.
func (d *Decoder) Decode(request *Request, limits Limits, sizeLimit int) (Batch, error) {
	return d.DecodeAttempt(request, limits, sizeLimit, 0)
}

// DecodeAttempt is Decode for a push that may be a resend. firstArrival, unless it is 0, is the Request.Arrival of its first attempt,
// and the time of its entries without a timestamp.
func (d *Decoder) DecodeAttempt(request *Request, limits Limits, sizeLimit int, firstArrival int64) (Batch, error) {
	d.defaultTimestamp = cmp.Or(firstArrival, request.Arrival) * int64(time.Microsecond)
	d.reset(request, limits, sizeLimit)
	d.checkpoint = d.limits.callCheckpoint
	message, err := d.decompress(request, sizeLimit)
	if err != nil {
		return Batch{}, err
	}
	contentHash, err := d.decodeMessage(request, message, limits)
	if err != nil {
		return Batch{}, err
	}
	if d.batch.Runs = d.buildRuns(request, contentHash); d.err != nil {
		return Batch{}, d.err
	}
	batch := d.batch
	if d.firstCause != "" {
		batch.Rejection.Message = fmt.Sprintf("%d entries rejected, %d accepted; first cause: %s",
			batch.Rejection.EntryCount, batch.EntryCount, d.firstCause)
	}
	return batch, nil
}

// decodeWithLimits replaces the state of the builder with the entries of message.
func (d *Decoder) decodeWithLimits(request *Request, message []byte, limits Limits) error {
	d.reset(request, limits, d.sizeLimit)
	switch request.Format {
	case LokiProtobuf, LokiImport:
		d.decodeLokiProtobuf(message)
	case LokiJSON:
		d.decodeLokiJSON(message)
	case OTLPProtobuf, OTLPJSON:
		d.decodeOTLP(request, message)
	case JSONLines:
		d.decodeJSONLines(request, message)
	case ElasticsearchBulk:
		d.decodeBulk(request, message)
	case ElasticsearchDocument:
		d.decodeDocument(request, message)
	case SplunkEvents:
		d.decodeSplunkEvents(request, message)
	case SplunkRaw:
		d.decodeSplunkRaw(request, message)
	default:
		return status.Errorf(status.Unimplemented, "unknown push format %d", request.Format)
	}
	return d.err
}

var errNoStreams = status.Errorf(status.InvalidArgument, `the push has no streams; expected a non-empty "streams" list`)

// viewString returns a string that aliases data. It is used only until Decode returns, and data does not change
// before then.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// viewBytes returns a slice that aliases text, and must only be read.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
