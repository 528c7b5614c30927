package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/status"
)

// maxRecognizedPartCount is the number of parts of a tie whose origins a copyFinder attributes to the export's source.
const maxRecognizedPartCount = 4096

// copyFinder finds the rows that the tenant already has. Their copies may have other identities than encodeImportPushes would give:
// after an agent's push, or after the import of an export with another filter.
//
// Such a row is never omitted, since a query also shows the entries of a failed push that only one replica holds. It is resent with
// the identity of its copy, so the acknowledgment proves that a write quorum has it.
type copyFinder struct {
	reader rangeReader
	// acceptsDifferences pushes a batch even if its verification must fail.
	acceptsDifferences bool
	isReadDenied       bool
	parser             rowParser
	// sourceOrigins holds the origins of the parts of source.
	source        string
	sourceOrigins map[uint64]bool
}

// storedCopy is a stored entry with the tieKey of a row.
type storedCopy struct {
	contentKey
	identity model.StoredIdentity
	// pushedOrigin is identity.Origin before the exemption from an expiry.
	pushedOrigin uint64
	// pushedMetadata is that of a resend: the stored pairs, the level and the identity.
	pushedMetadata model.Labels
}

// newStoredCopy takes the results of rowParser.parseFields. A node of an earlier release returns no identity, and refuses the push.
func newStoredCopy(line string, metadata, parsed model.Labels) (_ *storedCopy, hasIdentity bool) {
	level, identityText := findLevel(metadata), parsed.Get(model.StoredIdentityName)
	pushed := model.Labels{{Name: model.StoredIdentityName, Value: identityText}, {Name: model.DetectedLevelLabel, Value: level.String()}}
	for _, pair := range parsed {
		if name, isStored := strings.CutPrefix(pair.Name, model.StoredMetadataPrefix); isStored {
			pushed = append(pushed, model.Label{Name: name, Value: pair.Value})
		}
	}
	identity, hasIdentity := model.ParseStoredIdentity(identityText)
	pushedOrigin, err := strconv.ParseUint(parsed.Get(model.PushedOriginName), 16, 64)
	if err != nil {
		pushedOrigin = identity.Origin
	}
	return &storedCopy{contentKey{hashEntry(line, metadata), hashPairs(metadata), level}, identity, pushedOrigin, pushed}, hasIdentity
}

// contentKey distinguishes the entries of a tie. level is noLevel for all of them if a row has none.
type contentKey struct {
	hash, pairsHash uint64
	level           model.Level
}

// assignStoredIdentities sets storedIdentity in the entries that the tenant has. entries is a result of divideTies.
func (f *copyFinder) assignStoredIdentities(ctx context.Context, entries []importedEntry, source string) error {
	if f.isReadDenied {
		return nil
	}
	copies, err := f.readCopies(ctx, entries)
	switch {
	case err == nil:
	case status.GetCode(err) == status.PermissionDenied:
		f.isReadDenied = true
		return nil
	case client.IsRetryable(err) && status.GetCode(err) != status.Internal || ctx.Err() != nil:
		// status.Internal can be permanent, as after the loss of an object.
		return fmt.Errorf("query for the lines that the tenant already has: %w", err)
	case f.acceptsDifferences:
		return nil
	default:
		return fmt.Errorf("query for the lines that the tenant already has: %w; --no-verify imports without that query, and may repeat them", err)
	}
	hasFineClock := map[uint64]bool{}
	for _, entry := range entries {
		hasFineClock[entry.stream.hash] = hasFineClock[entry.stream.hash] || entry.hasFineTimestamp()
	}
	for rows := range splitEntries(entries, hasSameTie) {
		stored := copies[rows[0].getTieKey()]
		if len(stored) == 0 {
			continue
		}
		if err := f.matchTie(rows, stored, source, hasFineClock[rows[0].stream.hash]); err != nil && !f.acceptsDifferences {
			return fmt.Errorf("the tenant has some of the lines of the stream %.1000s at %s, and %w; import into another tenant, or accept that with --no-verify",
				rows[0].stream.labels, formatTime(rows[0].timestamp), err)
		}
	}
	return nil
}

// readCopies returns the stored entries of the ties of entries, in their order.
func (f *copyFinder) readCopies(ctx context.Context, entries []importedEntry) (map[tieKey][]*storedCopy, error) {
	copies := map[tieKey][]*storedCopy{}
	for _, entry := range entries {
		copies[entry.getTieKey()] = nil
	}
	return copies, f.reader.visitRange(ctx, entries, func(entry client.Entry) error {
		key, isImported := findTieKey(copies, entry)
		if !isImported {
			return nil
		}
		metadata, parsed, err := f.parser.parseFields(entry.Fields)
		if found, hasIdentity := newStoredCopy(entry.Line, metadata, parsed); hasIdentity {
			copies[key] = append(copies[key], found)
		}
		return err
	})
}

var (
	errReorderedTie = errors.New("the others would be stored after those, which is not the order of the input")
	errRepeatedTie  = errors.New("would store those again, since it has fewer equal lines than the input")
	errMergedTie    = errors.New("would drop another as a resend of one that differs only in its level")
)

// matchTie sets storedIdentity in rows, which have one tieKey. It returns an error if their push cannot reproduce the input.
//
// Equal rows get the identities of their copies only if each has one. Otherwise the identity of a copy could be the default one of
// another row, which would be lost.
func (f *copyFinder) matchTie(rows []importedEntry, stored []*storedCopy, source string, hasFineClock bool) (err error) {
	ignoresLevels := slices.ContainsFunc(rows, func(row importedEntry) bool { return row.level == noLevel })
	maskLevel := func(key contentKey) contentKey {
		if ignoresLevels {
			key.level = noLevel
		}
		return key
	}
	// Equal lines of a coarse clock can be two events, unless they have one source. The origins up to LevelCount are those of a fine clock.
	isSameEvent := func(*storedCopy) bool { return true }
	isEqualTie := slices.EqualFunc(rows, stored, func(row importedEntry, found *storedCopy) bool {
		return maskLevel(row.getContentKey()) == maskLevel(found.contentKey)
	})
	if !rows[0].hasFineTimestamp() && (!hasFineClock || !isEqualTie) {
		isSameEvent = func(found *storedCopy) bool {
			// A repair can add an expiry from which an earlier copy was not exempted.
			return slices.ContainsFunc([]uint64{found.pushedOrigin, found.identity.Origin}, func(origin uint64) bool {
				return f.getSourceOrigins(source)[origin] || origin <= uint64(model.LevelCount)
			})
		}
	}

	type group struct {
		rowCount, visitedCount, equalCount int
		copies                             []*storedCopy
	}
	groups := map[contentKey]*group{}
	for _, row := range rows {
		key := maskLevel(row.getContentKey())
		if groups[key] == nil {
			groups[key] = new(group)
		}
		groups[key].rowCount++
	}
	for _, found := range stored {
		if equal := groups[maskLevel(found.contentKey)]; equal != nil {
			if equal.equalCount++; isSameEvent(found) {
				equal.copies = append(equal.copies, found)
			}
		}
	}

	keylessCount := 0
	for keylessCount < len(rows) && rows[keylessCount].getPartKey(source) == "" {
		keylessCount++
	}
	defaultRows, matches := slices.Clone(rows[:keylessCount]), make([]*storedCopy, len(rows))
	followsNewRow := false
	for rowIndex := range rows {
		row := &rows[rowIndex]
		equal := groups[maskLevel(row.getContentKey())]
		index := equal.visitedCount
		equal.visitedCount++
		if index >= equal.equalCount {
			followsNewRow = true
		} else if followsNewRow {
			err = errReorderedTie
		}
		if index >= len(equal.copies) {
			continue
		}
		matches[rowIndex] = equal.copies[index]
		if len(equal.copies) >= equal.rowCount {
			row.setStoredCopy(matches[rowIndex])
		} else if rowIndex >= keylessCount && matches[rowIndex].pushedOrigin != push.HashIdempotencyKey(row.getPartKey(source)) {
			err = errRepeatedTie
		}
	}
	// An identity without a key depends on the other rows of the push, so one push of all rows may be correct if that of the added ones is not.
	if identityErr := checkDefaultIdentities(rows[:keylessCount], matches, stored); identityErr != nil {
		if checkDefaultIdentities(defaultRows, matches, stored) != nil {
			return identityErr
		}
		copy(rows, defaultRows)
	}
	return err
}

// checkDefaultIdentities decodes the push of those of rows that have no storedIdentity. rows have one tieKey and no idempotency key.
// Each must get the identity of its element of matches or, if that is nil, one that no equal element of stored has.
func checkDefaultIdentities(rows []importedEntry, matches, stored []*storedCopy) error {
	// An identity has a level only as a part of model.StoredIdentity.
	getKey := func(key contentKey) contentKey { return contentKey{key.hash, key.pairsHash, noLevel} }
	type entryIdentity struct {
		contentKey
		model.StoredIdentity
	}
	getIdentity := func(found *storedCopy) entryIdentity {
		return entryIdentity{getKey(found.contentKey), model.StoredIdentity{Origin: found.pushedOrigin, Occurrence: found.identity.Occurrence}}
	}
	var added []importedEntry
	var addedMatches []*storedCopy
	limits := push.Limits{MaxLineBytes: push.MaxBodyBytes, MaxMetadataBytes: push.MaxBodyBytes}
	for index, row := range rows {
		if row.storedIdentity == nil {
			added, addedMatches = append(added, row), append(addedMatches, matches[index])
			limits.MaxMetadataPairs = max(limits.MaxMetadataPairs, len(row.metadata))
		}
	}
	if len(added) == 0 {
		return nil
	}
	hasContent, hasIdentity := map[contentKey]bool{}, map[entryIdentity]bool{}
	for _, found := range stored {
		hasContent[getKey(found.contentKey)], hasIdentity[getIdentity(found)] = true, true
	}
	if !slices.ContainsFunc(added, func(row importedEntry) bool { return hasContent[getKey(row.getContentKey())] }) {
		return nil
	}
	body := new(pushEncoder).encodeBody(added)
	request := push.Request{Format: push.LokiImport, Encoding: push.Snappy, Body: body, Arrival: added[0].timestamp / int64(time.Microsecond)}
	batch, err := new(push.Decoder).Decode(&request, limits, push.MaxBodyBytes)
	if err != nil {
		return fmt.Errorf("the others are invalid: %w", err)
	}
	// The runs lack the rejected rows, which the server does not store either.
	for _, run := range batch.Runs {
		for _, entry := range run.Entries {
			identity := entryIdentity{getKey(added[entry.Position].getContentKey()), model.StoredIdentity{Origin: entry.Origin, Occurrence: entry.Occurrence}}
			if found := addedMatches[entry.Position]; found != nil && getIdentity(found) != identity {
				return errRepeatedTie
			} else if found == nil && hasIdentity[identity] {
				return errMergedTie
			}
		}
	}
	return nil
}

func (f *copyFinder) getSourceOrigins(source string) map[uint64]bool {
	if f.sourceOrigins == nil || f.source != source {
		f.source, f.sourceOrigins = source, map[uint64]bool{}
		for index := range maxRecognizedPartCount {
			f.sourceOrigins[push.HashIdempotencyKey(formatPartKey(source, index))] = true
		}
	}
	return f.sourceOrigins
}
