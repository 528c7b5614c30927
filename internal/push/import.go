package push

import (
	"cmp"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// importLevelShift is the position of the level in the Occurrence of an imported entry. MaxEntries fits the lower bits.
const importLevelShift = 24

// MaxTieOriginChanges bounds the microseconds by which the Arrival of an imported entry follows that of its push. It is far below the
// duration of a push and the tolerance of the clocks.
const MaxTieOriginChanges = 256

// takeImportIdentity returns the stored identity that the next entry names, or else the result of getImportLevelOrigin.
func (b *builder) takeImportIdentity(metadata *metadataSummary, line []byte) model.StoredIdentity {
	text := b.storedIdentityText
	b.storedIdentityText = nil
	if len(b.entries) == 0 {
		b.hasNamedIdentities = text != nil
	}
	if text == nil && !b.hasNamedIdentities {
		return model.StoredIdentity{Origin: b.getImportLevelOrigin(metadata, line)}
	}
	identity, isValid := model.ParseStoredIdentity(viewString(text))
	if !isValid || !b.hasNamedIdentities {
		b.fail(status.Errorf(status.InvalidArgument,
			"an entry has the identity %.40q; all entries of the push or none need one that a query has returned", text))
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

// assignImportOrigins replaces assignOrigins for LokiImport. It keeps the identities that entries name.
//
// Otherwise the client sends all entries of a stream and timestamp in one push. The
// occurrence distinguishes the equal ones that have one result of getImportLevelOrigin, so no identity depends on the other levels.
//
// Without a key, that result stays the origin, as in an agent's push with a fine clock, whether or not a filter has left the entry alone
// at its timestamp. Otherwise it moves to the occurrence, and the entries share the origin keyHash, which keeps their order.
func (b *builder) assignImportOrigins(keyHash uint64) {
	for _, run := range b.runs {
		for start, end := 0, 0; start < len(run.Entries); start = end {
			changeCount := 0
			for end = start + 1; end < len(run.Entries) && run.Entries[end].Position > 0; end++ {
				if run.Entries[end].Origin != run.Entries[end-1].Origin {
					changeCount++
				}
			}
			switch tie := run.Entries[start:end]; {
			case (keyHash == 0 || b.hasNamedIdentities) && changeCount <= MaxTieOriginChanges:
				orderByArrival(tie)
			case b.hasNamedIdentities:
				b.fail(status.Errorf(status.InvalidArgument, "the origin changes %d times among the entries of a stream at "+
					"timestamp %d; the limit is %d", changeCount, tie[0].Timestamp, MaxTieOriginChanges))
			default:
				moveLevelsToOccurrences(tie, keyHash)
			}
		}
	}
}

// orderByArrival raises Arrival at each change of Origin in tie, since model.CompareEntries would otherwise order it by Origin. That
// includes an increase, which model.Entry.ExemptFromExpiry can reverse.
func orderByArrival(tie []model.Entry) {
	for index := 1; index < len(tie); index++ {
		tie[index].Arrival = tie[index-1].Arrival
		if tie[index].Origin != tie[index-1].Origin {
			tie[index].Arrival++
		}
	}
}

func moveLevelsToOccurrences(tie []model.Entry, origin uint64) {
	for index := range tie {
		tie[index].Occurrence |= uint32(tie[index].Origin) << importLevelShift
		tie[index].Origin = origin
	}
}

// checkNamedIdentities fails the push unless tie, which has one stream and timestamp, has no identity twice.
func (b *builder) checkNamedIdentities(tie []model.Entry) {
	b.indexes = b.indexes[:0]
	for index := range tie {
		b.indexes = append(b.indexes, int32(index))
	}
	compare := func(x, y int32) int {
		return cmp.Or(cmp.Compare(tie[x].Occurrence, tie[y].Occurrence), compareImportedContent(&tie[x], &tie[y]))
	}
	slices.SortFunc(b.indexes, compare)
	for index := 1; index < len(tie); index++ {
		if compare(b.indexes[index-1], b.indexes[index]) == 0 {
			b.fail(status.Errorf(status.InvalidArgument, "two equal entries at timestamp %d have one identity", tie[0].Timestamp))
			return
		}
	}
}

// compareImportedContent is compareContent, but includes the origins.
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
