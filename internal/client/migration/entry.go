package migration

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// importedStream is shared by adjacent entries with equal labels.
type importedStream struct {
	labels model.Labels
	hash   uint64
}

// importedEntry is a row that outlives the parser's buffers.
type importedEntry struct {
	stream    *importedStream
	timestamp int64
	line      []byte
	metadata  model.Labels
	// hash is the result of hashEntry.
	hash uint64
	// level is the result of findLevel.
	level model.Level
	// sectionIndex is that of importRun.
	sectionIndex int
	// partIndex is set by divideTies.
	partIndex int
	// identity is nil if the row has none. The server then derives one from the content.
	identity *model.StoredIdentity
}

// newImportedEntry copies parsed. previousStream may be nil.
func newImportedEntry(parsed row, previousStream *importedStream, sectionIndex int) importedEntry {
	stream := previousStream
	if stream == nil || !slices.Equal(stream.labels, parsed.labels) {
		stream = &importedStream{slices.Clone(parsed.labels), hashLabels(parsed.labels, "")}
	}
	metadata := slices.Clone(parsed.metadata)
	// A query renames the metadata that has the name of a stream label, including the level.
	for index, pair := range metadata {
		if name, isRenamed := strings.CutSuffix(pair.Name, model.CollisionSuffix); isRenamed && parsed.labels.Get(name) != "" && metadata.Get(name) == "" {
			metadata[index].Name = name
		}
	}
	return importedEntry{
		stream: stream, timestamp: parsed.timestamp, line: bytes.Clone(parsed.line), metadata: metadata,
		hash: hashEntry(string(parsed.line), metadata), level: findLevel(metadata), sectionIndex: sectionIndex,
	}
}

func isFineTimestamp(timestamp int64) bool { return timestamp%int64(time.Millisecond) != 0 }

func (e importedEntry) getTieKey() tieKey { return tieKey{e.stream.hash, e.timestamp} }

func hasSameTie(x, y *importedEntry) bool { return x.getTieKey() == y.getTieKey() }

// splitEntries yields the maximal subslices of entries whose elements belong with their first one.
func splitEntries(entries []importedEntry, belongsTogether func(first, other *importedEntry) bool) iter.Seq[[]importedEntry] {
	return func(yield func([]importedEntry) bool) {
		for start, end := 0, 0; start < len(entries); start = end {
			for end = start + 1; end < len(entries) && belongsTogether(&entries[start], &entries[end]); {
				end++
			}
			if !yield(entries[start:end]) {
				return
			}
		}
	}
}

// noLevel stands for a level that is absent, or that the server would replace.
const noLevel = model.LevelCount

func findLevel(metadata model.Labels) model.Level {
	name := cmp.Or(metadata.Get(model.DetectedLevelLabel), metadata.Get(model.DetectedLevelLabel+model.CollisionSuffix))
	level := model.LevelUnknown
	for level < noLevel && level.String() != name {
		level++
	}
	return level
}

// hashLabels omits the label omittedName, and the empty labels, which the server removes.
func hashLabels(labels model.Labels, omittedName string) (hash uint64) {
	for _, label := range labels {
		if label.Value != "" && label.Name != omittedName {
			hash += xxh3.HashStringSeed(label.Value, xxh3.HashString(label.Name))
		}
	}
	return hash
}

// hashEntry omits what the server may add or change: the level, and the names of the metadata.
func hashEntry(line string, metadata model.Labels) uint64 {
	var valuesHash uint64
	for _, pair := range metadata {
		if pair.Value != "" && !strings.HasPrefix(pair.Name, model.DetectedLevelLabel) {
			valuesHash += xxh3.HashString(pair.Value)
		}
	}
	return xxh3.HashStringSeed(line, valuesHash)
}

func getTimeRange(entries []importedEntry) model.TimeRange {
	timeRange := model.EmptyTimeRange
	for _, entry := range entries {
		timeRange = timeRange.Union(model.TimeRange{Min: entry.timestamp, Max: entry.timestamp})
	}
	return timeRange
}
