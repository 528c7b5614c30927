package push

import (
	"cmp"
	"strconv"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

const (
	// importLevelShift is the position of the level in the Occurrence of an imported entry.
	importLevelShift = 24
	// maxFirstOccurrence keeps the occurrences of a push in the lower bits.
	maxFirstOccurrence = 1<<importLevelShift - MaxEntries
)

// setFirstOccurrence reads the value of model.FirstOccurrenceName for the next entry.
func (b *builder) setFirstOccurrence(text []byte) {
	occurrence, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil || occurrence > maxFirstOccurrence {
		b.fail(status.Errorf(status.InvalidArgument, "%s is %.20q; it must be a number up to %d", model.FirstOccurrenceName, text, maxFirstOccurrence))
	}
	b.firstOccurrence = uint32(occurrence)
}

// getImportLevelOrigin is getLevelOrigin for LokiImport.
func (b *builder) getImportLevelOrigin(metadata *metadataSummary, line []byte) uint64 {
	if b.hasKey && metadata.clientLevel != noLevel {
		return 1 + uint64(metadata.clientLevel)
	}
	origin := getLevelOrigin(&b.stream, metadata, line)
	if origin != 0 && isDetectedLevel(&b.stream, *metadata, line) {
		return 0
	}
	return origin
}

// assignImportOrigins replaces assignOrigins for LokiImport. The occurrence distinguishes the equal entries of a stream and timestamp,
// and includes the result of getImportLevelOrigin, so no identity depends on the push's other entries.
//
// The entries share the origin keyHash, which keeps their order. Without a key, that is the origin in an agent's push with a fine clock.
func (b *builder) assignImportOrigins(keyHash uint64) {
	for _, run := range b.runs {
		for index := range run.Entries {
			entry := &run.Entries[index]
			entry.Occurrence |= uint32(entry.Origin) << importLevelShift
			entry.Origin = keyHash
		}
	}
}

// compareImportedContent is compareContent, but includes the results of getImportLevelOrigin.
func compareImportedContent(x, y *model.Entry) int {
	return cmp.Or(compareContent(x, y), cmp.Compare(x.Origin, y.Origin))
}

// isDetectedLevel reports whether the entry would have metadata.clientLevel without that pair. An export has the level of every
// entry, also if its agent sent none.
func isDetectedLevel(stream *currentStream, metadata metadataSummary, line []byte) bool {
	clientLevel := metadata.clientLevel
	metadata.clientLevel = noLevel
	return selectLevel(stream, &metadata, line) == clientLevel
}
