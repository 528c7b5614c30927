package push

import (
	"cmp"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// importLevelShift is the position of the level in the Occurrence of an imported entry. MaxEntries fits the lower bits.
const importLevelShift = 24

// takeImportIdentity returns the stored identity that the next entry names, or else the result of getImportLevelOrigin.
func (b *builder) takeImportIdentity(metadata *metadataSummary, line []byte) model.StoredIdentity {
	text := b.storedIdentityText
	b.storedIdentityText = nil
	if len(b.entries) == 0 {
		b.batch.HasStoredIdentities = text != nil
	}
	if text == nil && !b.batch.HasStoredIdentities {
		return model.StoredIdentity{Origin: b.getImportLevelOrigin(metadata, line)}
	}
	identity, isValid := model.ParseStoredIdentity(viewString(text))
	if !isValid || !b.batch.HasStoredIdentities {
		b.fail(status.Errorf(status.InvalidArgument, "%s is %.40q; all entries of the push or none need a value that a query has returned", model.StoredIdentityName, text))
	}
	return identity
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

// assignImportOrigins replaces assignOrigins for LokiImport. Its client sends all entries of a stream and timestamp in one push. The
// occurrence distinguishes the equal ones, and includes the result of getImportLevelOrigin, so no identity depends on the other levels.
//
// The entries share the origin keyHash, which keeps their order. Without a key, the only entry of a timestamp keeps the identity that it
// has in an agent's push with a fine clock.
func (b *builder) assignImportOrigins(keyHash uint64) {
	for _, run := range b.runs {
		for index := range run.Entries {
			if keyHash == 0 && !isTimestampShared(run.Entries, index) {
				continue
			}
			entry := &run.Entries[index]
			entry.Occurrence |= uint32(entry.Origin) << importLevelShift
			entry.Origin = keyHash
		}
	}
}

// checkStoredIdentities fails the push unless tie, which has one stream and timestamp, is in the order of model.CompareEntries and
// has no identity twice.
func (b *builder) checkStoredIdentities(tie []model.Entry) {
	b.indexes = b.indexes[:0]
	for index := range tie {
		b.indexes = append(b.indexes, int32(index))
	}
	compare := func(x, y int32) int {
		return cmp.Or(cmp.Compare(tie[x].Occurrence, tie[y].Occurrence), compareContent(&tie[x], &tie[y]))
	}
	slices.SortFunc(b.indexes, compare)
	for index := 1; index < len(tie); index++ {
		if tie[index].Origin != tie[0].Origin || compare(b.indexes[index-1], b.indexes[index]) == 0 {
			b.fail(status.Errorf(status.InvalidArgument, "the entries of a stream at timestamp %d need one origin in %s, and distinct occurrences if they are equal",
				tie[0].Timestamp, model.StoredIdentityName))
			return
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
