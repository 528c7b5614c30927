package push

import (
	"cmp"

	"ringlog/internal/model"
)

// importLevelShift is the position of the level in the Occurrence of an imported entry. MaxEntries fits the lower bits.
const importLevelShift = 24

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

// assignImportOrigins replaces assignOrigins for LokiImport. Its client sends all entries of a stream and timestamp in one push, so
// the occurrence distinguishes them, and no origin depends on the push's other streams and timestamps.
//
// The entries of a timestamp share an origin, which keeps their order. It is keyHash, or else the one that the first entry would have
// in an agent's push with a fine clock. An entry's level goes into its occurrence if that origin does not represent it.
func (b *builder) assignImportOrigins(keyHash uint64) {
	for _, run := range b.runs {
		var sharedLevelOrigin uint64
		for index := range run.Entries {
			entry := &run.Entries[index]
			if keyHash == 0 && entry.Position == 0 {
				sharedLevelOrigin = entry.Origin
			}
			entry.Occurrence |= uint32(entry.Origin^sharedLevelOrigin) << importLevelShift
			entry.Origin = cmp.Or(keyHash, sharedLevelOrigin)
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
