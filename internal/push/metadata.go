package push

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/model"
)

// unrecognizedLevelName keeps a detected_level that the client sent and that names no level.
var unrecognizedLevelName = []byte(model.DetectedLevelLabel + model.CollisionSuffix)

// maxCollectedPairsFactor times the tenant's pair limit bounds the pairs of one entry before equal names are merged.
const maxCollectedPairsFactor = 4

// pairRank says where a pair comes from. A higher rank overrides the same key, keeps a name that several keys
// normalize to, and is dropped last.
type pairRank uint8

const (
	rankResource pairRank = iota
	rankScope
	rankRecord
	// rankField is that of a field of an OTLP record or scope, such as trace_id. It overrides no attribute.
	rankField
)

type metadataPair struct {
	// name may be nil until the pairs are merged.
	name, value []byte
	// key is the name before normalization.
	key  string
	rank pairRank
}

// metadataSummary is the structured metadata of one entry.
type metadataSummary struct {
	encoded model.Metadata
	// rawBytes is the sum of the lengths of the names and values.
	rawBytes int
	// clientLevel is from detected_level, fieldLevel from the entry's own level fields, and inheritedLevel from those of its
	// scope or resource.
	clientLevel, fieldLevel, inheritedLevel model.Level
	// impliedLevel is for getLevelOrigin. It is set only with clientLevel.
	impliedLevel model.Level
}

// addMetadata adds a pair to the next entry. key and value must stay unchanged until addEntry.
func (b *builder) addMetadata(key, value []byte, rank pairRank) {
	switch {
	case len(value) == 0:
	case b.isImport && (string(key) == model.StoredIdentityName || string(key) == model.PushedIdentityName):
		b.storedIdentityText = value
		b.batch.HasStoredIdentities = string(key) == model.StoredIdentityName
	case !b.canAddPair(viewString(key), rank):
		b.truncated |= truncatedMetadata
	case len(key) > maxLayoutKeyBytes:
		// The caller's checkSize must see the memory of a long name.
		b.pairs = append(b.pairs, metadataPair{b.normalizeName(key), value, viewString(key), rank})
	default:
		b.pairs = append(b.pairs, metadataPair{nil, value, viewString(key), rank})
	}
}

// normalizeNames gives each pending pair a name.
func (b *builder) normalizeNames() {
	for index := range b.pairs {
		if pair := &b.pairs[index]; pair.name == nil {
			pair.name = b.normalizeName(viewBytes(pair.key))
		}
	}
}

// canAddPair keeps room for the pairs that select the stream or the level.
func (b *builder) canAddPair(key string, rank pairRank) bool {
	const reservedPairCount, maxReservedKeyBytes = 64, 32
	excess := len(b.pairs) - maxCollectedPairsFactor*b.limits.MaxMetadataPairs
	if excess < 0 {
		return true
	}
	start := len(b.scratch)
	defer func() { b.scratch = b.scratch[:start] }()
	if b.isConfiguredLabel != nil && excess < reservedPairCount+MaxLabelCount && b.isConfiguredLabel(key, rank) {
		return true
	}
	if excess >= reservedPairCount || len(key) > maxReservedKeyBytes {
		return false
	}
	name := viewString(b.normalizeName([]byte(key)))
	// The kept pairs are part of the entry's identity, so these names cannot follow levelRules.
	_, isLevelField := getImpliedScale(name)
	return name == model.DetectedLevelLabel || name == "severity_number" || isLevelField ||
		rank == rankResource && slices.Contains(labelAttributes, name)
}

// normalizeName replaces each character outside [a-zA-Z0-9_] with _. It adds the prefix key_ to a name that is then
// empty, starts with a digit or is reserved.
func (b *builder) normalizeName(name []byte) []byte {
	if isValidName(name) && !model.IsErrorLabel(viewString(name)) {
		return name
	}
	const prefix = "key_"
	start := len(b.scratch)
	b.scratch = appendNormalized(append(b.scratch, prefix...), name)
	if normalized := b.scratch[start+len(prefix):]; len(name) > 0 && !isDigit(name[0]) && !model.IsErrorLabel(viewString(normalized)) {
		return normalized
	}
	return b.scratch[start:]
}

// normalizedBytes maps each byte to its replacement in a name.
var normalizedBytes = func() (table [256]byte) {
	for character := range table {
		table[character] = byte(character)
		if !isWordByte[character] {
			table[character] = '_'
		}
	}
	return table
}()

// appendNormalized appends name with _ for each character outside [a-zA-Z0-9_].
func appendNormalized(dst, name []byte) []byte {
	dst = slices.Grow(dst, len(name))
	output := dst[len(dst):][:len(name)]
	var usedBits byte
	for index, character := range name {
		output[index] = normalizedBytes[character]
		usedBits |= character
	}
	if usedBits < utf8.RuneSelf {
		return dst[:len(dst)+len(name)]
	}
	for _, character := range viewString(name) {
		dst = append(dst, normalizedBytes[min(character, unicode.MaxASCII)])
	}
	return dst
}

func comparePairNames(x, y metadataPair) int { return bytes.Compare(x.name, y.name) }

// getSortPrefix returns the first 7 bytes of name, which has no zero byte, in the high bytes of a number.
func getSortPrefix(name []byte) (prefix uint64) {
	if len(name) >= 8 {
		return binary.BigEndian.Uint64(name) &^ 0xFF
	}
	for index, character := range name {
		prefix |= uint64(character) << (56 - 8*index)
	}
	return prefix
}

// mergePairs sorts the pending pairs by name, and makes the names unique. Most entries have few pairs, for which an
// insertion sort of integers is fastest. Each is a getSortPrefix, with the index of the pair in its low byte.
func (b *builder) mergePairs() {
	b.normalizeNames()
	var order [32]uint64
	if len(b.pairs) > len(order) {
		b.resolveCollisions()
		return
	}
	for pairIndex := range b.pairs {
		name := b.pairs[pairIndex].name
		key := getSortPrefix(name) | uint64(pairIndex)
		index := pairIndex
		for ; index > 0 && order[index-1] > key; index-- {
			order[index] = order[index-1]
		}
		for ; index > 0 && order[index-1]>>8 == key>>8; index-- {
			comparison := bytes.Compare(b.pairs[uint8(order[index-1])].name, name)
			if comparison == 0 {
				b.resolveCollisions()
				return
			}
			if comparison < 0 {
				break
			}
			order[index] = order[index-1]
		}
		order[index] = key
	}
	sorted := b.sparePairs[:0]
	for _, key := range order[:len(b.pairs)] {
		sorted = append(sorted, b.pairs[uint8(key)])
	}
	b.pairs, b.sparePairs = sorted, b.pairs
}

// resolveCollisions sorts the pairs, and removes each that is overridden, or that repeats a value under the same name. Of the
// other pairs with one name, the second gets the suffix _2, and so on. The order of different keys has no effect.
func (b *builder) resolveCollisions() {
	// After the reversal, the last pair with a repeated key comes first.
	slices.Reverse(b.pairs)
	slices.SortStableFunc(b.pairs, comparePrecedence)
	b.sparePairs = append(b.sparePairs[:0], b.pairs...)
	b.pairs = b.pairs[:0]
	var groupStart, suffix int
	for i, pair := range b.sparePairs {
		if i == 0 || !bytes.Equal(pair.name, b.sparePairs[groupStart].name) {
			groupStart, suffix = i, 1
		}
		if slices.ContainsFunc(b.sparePairs[groupStart:i], pair.isOverriddenBy) ||
			i > groupStart && bytes.Equal(pair.value, b.sparePairs[groupStart].value) {
			continue
		}
		for isTaken := i > groupStart; isTaken; {
			suffix++
			pair.name = fmt.Appendf(nil, "%s_%d", b.sparePairs[i].name, suffix)
			_, isTaken = slices.BinarySearchFunc(b.sparePairs, pair, comparePairNames)
		}
		b.pairs = append(b.pairs, pair)
	}
	slices.SortFunc(b.pairs, comparePairNames)
}

// comparePrecedence orders by name, then by descending rank, then by key. A key that needed no normalization is first.
func comparePrecedence(x, y metadataPair) int {
	if order := comparePairNames(x, y); order != 0 {
		return order
	}
	name := viewString(x.name)
	return cmp.Or(cmp.Compare(y.rank, x.rank), cmp.Compare(strings.TrimPrefix(x.key, name), strings.TrimPrefix(y.key, name)))
}

func (p metadataPair) isOverriddenBy(other metadataPair) bool {
	return p.key == other.key && (p.rank == rankField) == (other.rank == rankField)
}

// takeClientLevel returns the level of the last pending detected_level pair, or noLevel. It removes each such pair that
// names a level, and renames the others.
func (b *builder) takeClientLevel() model.Level {
	first := 0
	for first < len(b.pairs) && string(b.pairs[first].name) != model.DetectedLevelLabel {
		first++
	}
	level, kept := noLevel, b.pairs[:first]
	for _, pair := range b.pairs[first:] {
		if string(pair.name) == model.DetectedLevelLabel {
			if level = parseClientLevel(viewString(pair.value)); level != noLevel {
				continue
			}
			pair.name = unrecognizedLevelName
		}
		kept = append(kept, pair)
	}
	b.pairs = kept
	return level
}

// takeMetadata encodes the pairs added since the last entry.
func (b *builder) takeMetadata() metadataSummary {
	summary := metadataSummary{clientLevel: noLevel}
	if !b.mergeByLayout() {
		b.normalizeNames()
		summary.clientLevel = b.takeClientLevel()
		b.mergePairs()
	}
	if summary.clientLevel == noLevel || b.isImport {
		summary.fieldLevel, summary.inheritedLevel = findMetadataLevels(b.pairs)
	}
	if summary.clientLevel != noLevel {
		summary.impliedLevel = getImpliedMetadataLevel(b.pairs)
	}
	b.applyMetadataLimits()
	start := len(b.storage)
	for i := range b.pairs {
		pair := &b.pairs[i]
		b.storage = model.AppendMetadataPair(b.storage, pair.name, pair.value)
		summary.rawBytes += len(pair.name) + len(pair.value)
	}
	if len(b.pairs) > 0 {
		summary.encoded = slices.Clip(b.storage[start:])
	}
	b.hasTruncatedEntry, b.truncated = b.hasTruncatedEntry || b.truncated != 0, 0
	b.checkSize()
	b.pairs, b.scratch = b.pairs[:0], b.scratch[:0]
	return summary
}
