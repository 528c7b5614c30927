package push

import (
	"time"

	"ringlog/internal/model"
)

// assignDocumentOrigins replaces assignOrigins for an Elasticsearch request without an idempotency key, in which some
// document has no ID. The agents of that protocol send equal requests for different events: rsyslog gives one
// microsecond timestamp to all messages of a read, and Telegraf rounds to its precision. So a document is recognized
// in a resend only if an ID or the timestamps prove the resend:
//
//   - An ID, or a nanosecond timestamp that is unique in its run, identifies the document in any batch: origin 0.
//   - A clock does not repeat a sequence of fractional timestamps, so a request with such a sequence is identified by
//     its content hash.
//
// Any other document gets request.Nonce. All attempts of one request share that, and no resend does.
func (b *builder) assignDocumentOrigins(request *Request, contentHash uint64) {
	hasSequence := hasFractionalSequence(b.runs)
	for _, run := range b.runs {
		for index := range run.Entries {
			entry := &run.Entries[index]
			// An index mixes sources, so the precision of one document proves nothing about the clock of another.
			hasNanoseconds := hasFraction(entry.Timestamp, time.Microsecond)
			switch {
			case hasDocumentID(entry.Metadata), hasNanoseconds && !isTimestampShared(run.Entries, index):
			case hasSequence:
				if contentHash == 0 {
					contentHash = b.hashContent(0)
				}
				entry.Origin = contentHash
			default:
				entry.Origin = request.Nonce
			}
		}
	}
}

// hasFractionalSequence reports whether runs have two different timestamps that are not whole seconds.
func hasFractionalSequence(runs []model.Run) bool {
	var first int64
	for _, run := range runs {
		for index := range run.Entries {
			switch timestamp := run.Entries[index].Timestamp; {
			case !hasFraction(timestamp, time.Second):
			case first == 0:
				first = timestamp
			case timestamp != first:
				return true
			}
		}
	}
	return false
}

// hasFraction reports whether timestamp is plausible and not a multiple of unit.
func hasFraction(timestamp int64, unit time.Duration) bool {
	return timestamp%int64(unit) != 0 && plausibleTimestamps.Contains(timestamp)
}

// hasDocumentID reports whether metadata has an ID that the tenant's limits have not truncated.
func hasDocumentID(metadata model.Metadata) (hasID bool) {
	for name := range metadata.All() {
		hasID = string(name) == documentIDName // TruncationMarker would follow it.
	}
	return hasID
}
