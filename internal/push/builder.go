package push

import (
	"cmp"
	"fmt"
	"math"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// levelRejected marks an invalid entry. It stays in its run until the content hash is computed, because validity
// depends on the time: a resent push must hash alike after one of its entries has expired.
const levelRejected model.Level = 0xFF

// builder validates and collects the entries of one push, whatever its wire format. For each stream object, a format
// decoder calls addLabel for each label and then beginStream; for each of its entries, addMetadata for each pair and
// then addEntry.
type builder struct {
	limits    Limits
	sizeLimit int
	// storageLimit bounds the bytes written to storage.
	storageLimit int
	arrival      int64
	validRange   model.TimeRange
	// acceptsMissingTimestamp is set by a format whose entries need no timestamp.
	acceptsMissingTimestamp bool
	// isConfiguredLabel is nil unless an OTLPConfig applies. It reports whether the attribute with key becomes a label.
	isConfiguredLabel func(key string, rank pairRank) bool
	// defaultTimestamp is that of the entries without one. reset keeps it.
	defaultTimestamp int64
	isImport, hasKey bool
	// hasNamedIdentities is set if the entries of an import name their identities.
	hasNamedIdentities bool
	// storedIdentityText is the identity that the next entry names, or nil.
	storedIdentityText []byte
	// hasEntryIDs is set if the metadata of every entry has an ID that the client chose.
	hasEntryIDs bool

	// err rejects the whole push. Decoders stop once it is set.
	err error
	// firstCause is the problem of the first invalid stream or entry, or "".
	firstCause string
	// batch holds the counts.
	batch Batch

	// storage holds stream keys and metadata. scratch holds labels and pairs until they are encoded into storage.
	// Growing either one leaves earlier slices of it valid.
	storage, scratch []byte
	// retiredBytes is the length of the earlier buffers of storage.
	retiredBytes int
	labels       model.Labels
	pairs        []metadataPair
	// sparePairs is the buffer of mergePairs and resolveCollisions.
	sparePairs []metadataPair
	// layouts outlives a push. newLayoutCount counts those that this one has built.
	layouts        *pairLayouts
	newLayoutCount int
	// problem is why the stream or entry under construction is invalid, or "".
	problem string
	// truncated holds the truncated parts of the entry under construction.
	truncated truncatedParts
	// hasTruncatedEntry is set once an entry of the push is truncated.
	hasTruncatedEntry bool

	stream           currentStream
	streams          []streamObject
	entries          []model.Entry
	emptyStreamCount int
	runBuffers
}

// currentStream is the stream object that entries are added to.
type currentStream struct {
	key       model.StreamKey
	isInvalid bool
	// clientLevel is the label detected_level, and fieldLevel is from the level fields among the labels.
	clientLevel, fieldLevel model.Level
	// impliedLevel is for getLevelOrigin.
	impliedLevel model.Level
	hasEntries   bool
}

// streamObject is a stream object with at least one entry. Its entries are builder.entries[start:end].
type streamObject struct {
	key        model.StreamKey
	start, end int32
}

func (b *builder) reset(request *Request, limits Limits, sizeLimit int) {
	earliest := request.Arrival * int64(time.Microsecond)
	latest := earliest
	if !limits.LatestTime.IsZero() {
		earliest = min(earliest, limits.EarliestTime.UnixNano())
		latest = max(latest, limits.LatestTime.UnixNano())
	}
	*b = builder{
		limits: limits, sizeLimit: sizeLimit, storageLimit: sizeLimit, arrival: request.Arrival,
		defaultTimestamp: b.defaultTimestamp, isImport: request.Format == LokiImport, hasKey: request.KeyHash != 0,
		validRange: model.TimeRange{Min: max(earliest-int64(limits.Retention), 0), Max: latest + int64(MaxFutureSkew)},
		storage:    b.storage[:0], scratch: b.scratch[:0], labels: b.labels[:0], pairs: b.pairs[:0], sparePairs: b.sparePairs,
		streams: b.streams[:0], entries: b.entries[:0], runBuffers: b.runBuffers, layouts: b.layouts,
	}
}

// fail rejects the whole push, unless it is already rejected.
func (b *builder) fail(err error) {
	if b.err == nil {
		b.err = err
	}
}

// invalidate marks the stream or entry under construction as invalid. Only the push's first cause is formatted.
func (b *builder) invalidate(format string, arguments ...any) {
	switch {
	case b.problem != "":
	case b.firstCause == "":
		b.problem = fmt.Sprintf(format, arguments...)
	default:
		b.problem = format // Only has to be non-empty.
	}
}

// takeProblem reports whether the stream or entry under construction is invalid, and records the first cause.
func (b *builder) takeProblem(describeStream func() string) bool {
	if b.problem == "" {
		return false
	}
	if b.firstCause == "" {
		b.firstCause = fmt.Sprintf("%s, in stream %.1000s", b.problem, describeStream())
	}
	b.problem = ""
	return true
}

// checkSize fails the push if what it expands to exceeds the size limit. It replaces a storage that is nearly full
// instead of letting append grow it, which would copy keys and metadata that are only read at their old address.
func (b *builder) checkSize() {
	storedBytes := b.retiredBytes + len(b.storage)
	if storedBytes > b.storageLimit || len(b.scratch) > b.sizeLimit {
		b.fail(GetSizeError(b.sizeLimit))
	} else if len(b.storage) > cap(b.storage)*7/8 {
		remainingBytes, marginBytes := b.storageLimit-storedBytes, storedBytes/8
		b.retiredBytes, b.storage = storedBytes, make([]byte, 0, min(2*storedBytes, remainingBytes+marginBytes))
	}
}

// addEntry adds an entry to the current stream, with the metadata added since the last one. It retains line.
func (b *builder) addEntry(timestamp int64, line []byte) {
	if len(b.entries) == MaxEntries {
		b.fail(status.Errorf(status.TooLarge, "the push exceeds the limit of %d entries; send smaller batches", MaxEntries))
		return
	}
	if len(b.entries)%checkpointEntries == checkpointEntries-1 || len(line) > checkpointBytes {
		b.fail(b.limits.callCheckpoint())
	}
	metadata := metadataSummary{clientLevel: noLevel, fieldLevel: noLevel, inheritedLevel: noLevel}
	if len(b.pairs) > 0 || b.truncated != 0 {
		metadata = b.takeMetadata()
	}
	storedTimestamp := timestamp
	if timestamp == missingTimestamp && b.acceptsMissingTimestamp {
		storedTimestamp = b.defaultTimestamp
	}
	b.validateEntry(storedTimestamp, line, metadata.rawBytes)
	if b.limits.IsDeleted != nil {
		b.rejectDeletedEntry(storedTimestamp, timestamp != storedTimestamp, line)
	}
	rawBytes := int64(len(line) + metadata.rawBytes)
	level := levelRejected
	if b.takeProblem(func() string { return b.stream.key.Labels().String() }) || b.stream.isInvalid {
		b.batch.Rejection.EntryCount++
		b.batch.Rejection.RawBytes += rawBytes
	} else {
		b.batch.EntryCount++
		b.batch.RawBytes += rawBytes
		level = selectLevel(&b.stream, &metadata, line)
	}
	if !b.stream.hasEntries {
		b.stream.hasEntries = true
		b.streams = append(b.streams, streamObject{key: b.stream.key, start: int32(len(b.entries))})
	}
	if len(b.entries) == cap(b.entries) {
		b.entries = growEntries(b.entries)
	}
	var identity model.StoredIdentity
	if b.isImport {
		identity = b.takeImportIdentity(&metadata, line)
	} else {
		identity.Origin = getLevelOrigin(&b.stream, &metadata, line)
	}
	b.entries = append(b.entries, model.Entry{
		Timestamp: timestamp, Line: line, Metadata: metadata.encoded, Arrival: b.arrival, Level: level, Origin: identity.Origin, Occurrence: identity.Occurrence,
	})
	b.streams[len(b.streams)-1].end = int32(len(b.entries))
}

func (b *builder) validateEntry(timestamp int64, line []byte, metadataBytes int) {
	nodeBytes := cmp.Or(b.limits.NodeLineBytes, math.MaxInt32-referenceMetadataBytes)
	maxLineBytes, maxEntryBytes := min(b.limits.MaxLineBytes, nodeBytes), nodeBytes+referenceMetadataBytes
	switch {
	case len(line) <= maxLineBytes && len(line)+metadataBytes <= maxEntryBytes && b.validRange.Contains(timestamp):
	case b.firstCause != "":
		// This text is never shown, and saves formatting the timestamps.
		b.invalidate("invalid line or timestamp")
	case len(line) > maxLineBytes && maxLineBytes < b.limits.MaxLineBytes:
		b.invalidate("line has %d bytes; with this node's --memory-limit, the limit (max_line_bytes) is %d", len(line), maxLineBytes)
	case len(line) > maxLineBytes:
		b.invalidate("line has %d bytes; the limit (max_line_bytes) is %d", len(line), maxLineBytes)
	case len(line)+metadataBytes > maxEntryBytes:
		b.invalidate("line and metadata have %d bytes; with this node's --memory-limit, the limit is %d", len(line)+metadataBytes, maxEntryBytes)
	case timestamp < b.validRange.Min:
		b.invalidate("timestamp %s is too old; the oldest accepted timestamp is %s (retention %s)",
			formatTimestamp(timestamp), formatTimestamp(b.validRange.Min), prometheusmodel.Duration(b.limits.Retention))
	default:
		b.invalidate("timestamp %s is too new; the newest accepted timestamp is %s",
			formatTimestamp(timestamp), formatTimestamp(b.validRange.Max))
	}
}

func (b *builder) rejectDeletedEntry(timestamp int64, isDefaultTimestamp bool, line []byte) {
	if b.problem != "" || b.stream.isInvalid {
		return
	}
	isDeleted, err := b.limits.IsDeleted(b.stream.key, timestamp, line)
	if b.fail(err); isDeleted && isDefaultTimestamp && timestamp == b.arrival*int64(time.Microsecond) {
		// The clock that has set the end of the deletion is ahead of this one, so a retry gets a later timestamp.
		b.fail(status.Errorf(status.Unavailable, "a delete request of the tenant ends after the arrival of a line without a timestamp; repeat the push"))
	} else if isDeleted {
		b.invalidate("a delete request or the retention_stream of the tenant selects the line with timestamp %d, "+
			"or it has expired under an earlier retention (see 'ringlog admin tenant get')", timestamp)
	}
}

func formatTimestamp(timestamp int64) string {
	return fmt.Sprintf("%s (%d)", time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano), timestamp)
}
