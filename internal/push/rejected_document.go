package push

import (
	"cmp"
	"math"
)

// RejectionMarker is the metadata pair of an entry that stands for a rejected document. Its value is the cause.
const RejectionMarker = "ringlog_rejected"

// keepRejected adds an entry for the document that addEvent has just rejected, and reports whether that entry is valid.
// The entry is an ordinary one of the document's stream, so searches, deletions and the retention apply to it. It has
// the document's timestamp and text as far as the limits allow, but no text that has expired or is deleted.
func (e *eventDecoder) keepRejected(timestamp int64, line []byte) bool {
	defer func(counted Rejection) { e.batch.Rejection = counted }(e.batch.Rejection)
	if e.stream.isInvalid {
		e.selectStream() // addEvent has cleared the document's labels, which leaves those of the URL.
	}
	maxLineBytes := min(e.limits.MaxLineBytes, cmp.Or(e.limits.NodeLineBytes, math.MaxInt))
	cause := "invalid"
	switch {
	case timestamp > e.validRange.Max:
		cause, timestamp = "too_new", missingTimestamp
	case timestamp < minPlausibleTimestamp:
		timestamp = missingTimestamp
	case timestamp < e.validRange.Min:
		cause, timestamp, line = "too_old", missingTimestamp, nil
	case len(line) > maxLineBytes:
		cause = "too_long"
	}
	addMarkedEvent := func(cause string, timestamp int64, line []byte) bool {
		e.addMetadata(viewBytes(RejectionMarker), viewBytes(cause), rankField)
		return e.addEvent(timestamp, e.truncateText(&e.storage, line, maxLineBytes, truncatedLine))
	}
	return addMarkedEvent(cause, timestamp, line) || addMarkedEvent("deleted", missingTimestamp, nil)
}
