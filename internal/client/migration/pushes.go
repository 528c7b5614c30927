package migration

import (
	"fmt"
	"slices"

	"ringlog/internal/client"
	"ringlog/internal/model"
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

// importPush is the content of a request under construction.
type importPush struct {
	key       string
	entries   []importedEntry
	byteCount int
}

// encodeImportPushes is for a sorted batch that has all rows of its timestamps. source is from the export's header.
//
// An entry's identity is its content, its key, and its occurrence among the entries of its stream and timestamp, which therefore
// share a push. So it does not depend on the other rows, and overlapping exports repeat nothing. An entry with a fine timestamp has no
// key, like those that an agent has sent. The others have that of source, since equal lines of two sources are two events.
// If the entries of a stream and timestamp exceed a push, each later part has its own key.
func (p *pushEncoder) encodeImportPushes(batch []importedEntry, source string) (requests []client.Request) {
	// pushesByPart holds the pushes of each index of a part. The order of their arrivals is the order of the parts.
	var pushesByPart [][]*importPush
	lastPushes := map[string]*importPush{}
	for _, run := range groupByStream(batch) {
		labelBytes := len(run[0].stream.labels.String())
		for partIndex := 0; len(run) > 0; partIndex++ {
			count, byteCount := measurePart(run)
			var key string
			if !run[0].hasFineTimestamp() || partIndex > 0 {
				key = fmt.Sprintf("import-%s-%d", source, partIndex)
			}
			if partIndex == len(pushesByPart) {
				pushesByPart = append(pushesByPart, nil)
			}
			push := lastPushes[key]
			if push == nil || push.byteCount+labelBytes+byteCount > maxPushBytes {
				push = &importPush{key: key}
				lastPushes[key], pushesByPart[partIndex] = push, append(pushesByPart[partIndex], push)
			}
			if len(push.entries) == 0 || push.entries[len(push.entries)-1].stream.hash != run[0].stream.hash {
				push.byteCount += labelBytes
			}
			push.entries, push.byteCount = append(push.entries, run[:count]...), push.byteCount+byteCount
			if count < len(run) && run[count].timestamp != run[0].timestamp {
				partIndex = -1
			}
			run = run[count:]
		}
	}
	for _, push := range slices.Concat(pushesByPart...) {
		requests = append(requests, client.NewImportRequest(p.encodeBody(push.entries), push.key))
	}
	return requests
}

// groupByStream keeps the order of the entries of each stream.
func groupByStream(entries []importedEntry) (runs [][]importedEntry) {
	indexes := map[uint64]int{}
	for _, entry := range entries {
		index, isKnown := indexes[entry.stream.hash]
		if !isKnown {
			index, indexes[entry.stream.hash], runs = len(runs), len(runs), append(runs, nil)
		}
		runs[index] = append(runs[index], entry)
	}
	return runs
}

// measurePart returns the size of the longest prefix of run that has one timestamp and fits a push. That is at least one entry.
func measurePart(run []importedEntry) (count, byteCount int) {
	for ; count < len(run) && run[count].timestamp == run[0].timestamp; count++ {
		entryBytes := entryOverheadBytes + len(run[count].line)
		for _, pair := range run[count].metadata {
			entryBytes += len(pair.Name) + len(pair.Value)
		}
		if count > 0 && byteCount+entryBytes > maxPushBytes {
			break
		}
		byteCount += entryBytes
	}
	return count, byteCount
}
