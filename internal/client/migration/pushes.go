package migration

import (
	"cmp"
	"fmt"
	"slices"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/push"
)

// maxPushBytes bounds a push, which stays below the 1 MiB that nginx accepts by default. It and entryOverheadBytes are part of the
// identity of the imported entries: with other values, a repeated import would store some of them again.
const (
	maxPushBytes       = 960 << 10
	entryOverheadBytes = 32
)

// pushEncoder turns the batches of one import into requests. Their bodies and keys are part of the stored format.
type pushEncoder struct {
	body client.Batch
	// lokiRange and lokiCount cover the entries of the earlier calls of encodeLokiPush.
	lokiRange model.TimeRange
	lokiCount int
}

func (p *pushEncoder) encodeBody(entries []importedEntry) []byte {
	for index, entry := range entries {
		if index == 0 || !slices.Equal(entry.stream.labels, entries[index-1].stream.labels) {
			p.body.StartStream([]byte(entry.stream.labels.String()))
		}
		p.body.AddEntry(entry.timestamp, entry.line, entry.metadata...)
	}
	return p.body.Encode()
}

// encodeLokiPush is for rows that may be in any order, and for exports of version 1, which earlier releases have imported this way.
//
// Without a key, the server recognizes the entries with a fine clock that an agent or another import has stored. With one, it
// keeps the entries that equal one of an earlier batch.
func (p *pushEncoder) encodeLokiPush(batch []importedEntry) client.Request {
	var idempotencyKey string
	timeRange := getTimeRange(batch)
	if p.lokiCount == 0 {
		p.lokiRange = timeRange
	} else if !timeRange.Intersect(p.lokiRange).IsEmpty() {
		idempotencyKey = fmt.Sprint("import-", p.lokiCount)
	}
	p.lokiRange, p.lokiCount = p.lokiRange.Union(timeRange), p.lokiCount+len(batch)
	return client.NewPushRequest(p.encodeBody(batch), idempotencyKey)
}

// divideTies returns a copy of batch in which the entries of each stream are adjacent and sorted. It divides the entries
// of each stream and timestamp into the longest parts that fit a push.
func divideTies(batch []importedEntry) []importedEntry {
	entries := slices.Concat(groupByStream(batch)...)
	for tie := range splitEntries(entries, hasSameTie) {
		partIndex, byteCount, originChangeCount := 0, 0, 0
		for index := range tie {
			entry := &tie[index]
			if index > 0 && entry.identity != nil && entry.identity.Origin != tie[index-1].identity.Origin {
				originChangeCount++
			}
			entryBytes := entry.measureBytes()
			if index > 0 && (byteCount+entryBytes > maxPushBytes || originChangeCount > push.MaxTieOriginChanges) {
				partIndex, byteCount, originChangeCount = partIndex+1, 0, 0
			}
			entry.partIndex, byteCount = partIndex, byteCount+entryBytes
		}
	}
	return entries
}

func (e *importedEntry) measureBytes() int {
	byteCount := entryOverheadBytes + len(e.line)
	for _, pair := range e.metadata {
		byteCount += len(pair.Name) + len(pair.Value)
	}
	return byteCount
}

func formatPartKey(source string, partIndex int) string {
	return fmt.Sprintf("import-%s-%d", source, partIndex)
}

// getPartKey returns the idempotency key for e, if it has no identity. An entry with a fine timestamp has none, like those that an
// agent has sent. The others have that of source, since equal lines of two sources are two events. Each later part has its own.
func (e *importedEntry) getPartKey(source string) string {
	if isFineTimestamp(e.timestamp) && e.partIndex == 0 {
		return ""
	}
	return formatPartKey(source, e.partIndex)
}

// encodeImportPushes is for a sorted batch that has all rows of its timestamps. source is from the export's header.
//
// The server derives the identity of an entry from its content, its key, and its occurrence among the equal entries of
// its part, which therefore share a push. So the identity does not depend on other streams and timestamps.
func (p *pushEncoder) encodeImportPushes(batch []importedEntry, source string) []client.Request {
	return p.encodeParts(divideTies(batch), func(entry *importedEntry) string { return entry.getPartKey(source) })
}

// encodeIdentifiedPushes is for entries with an identity, which may be in any batch.
func (p *pushEncoder) encodeIdentifiedPushes(batch []importedEntry) []client.Request {
	return p.encodeParts(divideTies(batch), func(*importedEntry) string { return "" })
}

// importPush is the content of a request under construction.
type importPush struct {
	key       string
	entries   []importedEntry
	byteCount int
}

// encodeParts packs the parts of entries into requests, which are in the order of the parts of each tie.
func (p *pushEncoder) encodeParts(entries []importedEntry, getKey func(*importedEntry) string) (requests []client.Request) {
	type pushKind struct {
		key       string
		partIndex int
	}
	var pushes []*importPush
	lastPushes := map[pushKind]*importPush{}
	var stream *importedStream
	var labelBytes int
	for part := range splitEntries(entries, func(x, y *importedEntry) bool { return hasSameTie(x, y) && x.partIndex == y.partIndex }) {
		if stream == nil || stream.hash != part[0].stream.hash {
			stream, labelBytes = part[0].stream, len(part[0].stream.labels.String())
		}
		kind, byteCount := pushKind{getKey(&part[0]), part[0].partIndex}, 0
		for index := range part {
			byteCount += part[index].measureBytes()
		}
		last := lastPushes[kind]
		if last == nil || last.byteCount+labelBytes+byteCount > maxPushBytes {
			last = &importPush{key: kind.key}
			lastPushes[kind], pushes = last, append(pushes, last)
		}
		if len(last.entries) == 0 || last.entries[len(last.entries)-1].stream.hash != stream.hash {
			last.byteCount += labelBytes
		}
		last.entries, last.byteCount = append(last.entries, part...), last.byteCount+byteCount
	}
	slices.SortStableFunc(pushes, func(x, y *importPush) int { return x.entries[0].partIndex - y.entries[0].partIndex })
	for _, packed := range pushes {
		requests = append(requests, client.NewImportRequest(p.encodeBody(packed.entries), packed.key))
	}
	return requests
}

// groupByStream sorts the entries of each stream, and keeps the order of equal timestamps.
func groupByStream(entries []importedEntry) (runs [][]importedEntry) {
	indexes := map[uint64]int{}
	for _, entry := range entries {
		index, isKnown := indexes[entry.stream.hash]
		if !isKnown {
			index, indexes[entry.stream.hash], runs = len(runs), len(runs), append(runs, nil)
		}
		runs[index] = append(runs[index], entry)
	}
	for _, run := range runs {
		slices.SortStableFunc(run, func(x, y importedEntry) int { return cmp.Compare(x.timestamp, y.timestamp) })
	}
	return runs
}
