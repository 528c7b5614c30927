package push

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"ringlog/internal/model"
)

// unrecognizedLevelName keeps a detected_level that the client sent and that names no level.
var unrecognizedLevelName = []byte(model.DetectedLevelLabel + model.CollisionSuffix)

// normalizedLogLevel is the level field log.level after normalizeName.
const normalizedLogLevel = "log_level"

// maxCollectedPairsFactor times the tenant's pair limit bounds the pairs of one entry before equal names are merged.
const maxCollectedPairsFactor = 4

type metadataPair struct {
	name, value []byte
}

// metadataSummary is the structured metadata of one entry. Its levels are meaningful only if hasPairs is set.
type metadataSummary struct {
	encoded model.Metadata
	// rawBytes is the sum of the lengths of the names and values.
	rawBytes int
	hasPairs bool
	// clientLevel is from detected_level, fieldLevel from the first level field, and numberLevel from severity_number.
	clientLevel, fieldLevel, numberLevel model.Level
}

// addMetadata adds a pair to the next entry. Of pairs with equal names, the last one is kept. name and value must
// stay unchanged until addEntry.
func (b *builder) addMetadata(name, value []byte) {
	switch {
	case len(value) == 0:
	case len(name) == 0:
		b.invalidate("structured metadata has an empty name")
	case len(b.pairs) >= maxCollectedPairsFactor*b.limits.MaxMetadataPairs:
		if b.problem == "" {
			b.invalidatePairCount()
		}
	default:
		b.pairs = append(b.pairs, metadataPair{b.normalizeName(name), value})
	}
}

func (b *builder) invalidatePairCount() {
	b.invalidate("structured metadata exceeds the limit (max_metadata_pairs) of %d pairs", b.limits.MaxMetadataPairs)
}

// normalizeName replaces each character outside [a-zA-Z0-9_] with _, and prefixes a leading digit with key_.
func (b *builder) normalizeName(name []byte) []byte {
	if isValidName(name) {
		return name
	}
	start := len(b.scratch)
	if isDigit(name[0]) {
		b.scratch = append(b.scratch, "key_"...)
	}
	for _, character := range viewString(name) {
		if character >= utf8.RuneSelf || !isWordByte[character] {
			character = '_'
		}
		b.scratch = append(b.scratch, byte(character))
	}
	return b.scratch[start:]
}

func comparePairNames(x, y metadataPair) int { return bytes.Compare(x.name, y.name) }

// mergePairs sorts the pending pairs by name, and keeps the last one of each name.
func (b *builder) mergePairs() {
	slices.SortStableFunc(b.pairs, comparePairNames)
	merged := b.pairs[:0]
	for i, pair := range b.pairs {
		if i+1 == len(b.pairs) || !bytes.Equal(pair.name, b.pairs[i+1].name) {
			merged = append(merged, pair)
		}
	}
	b.pairs = merged
}

// takeClientLevel returns the level of the last pending detected_level pair, or noLevel. It removes each such pair that
// names a level, and renames the others.
func (b *builder) takeClientLevel() model.Level {
	level, kept := noLevel, b.pairs[:0]
	for _, pair := range b.pairs {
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
	summary := metadataSummary{hasPairs: true, clientLevel: b.takeClientLevel(), fieldLevel: noLevel, numberLevel: noLevel}
	b.mergePairs()
	start, pairCount := len(b.storage), len(b.pairs)
	for _, pair := range b.pairs {
		switch name := viewString(pair.name); {
		case model.IsErrorLabel(name):
			b.invalidate("structured metadata name %q is reserved", name)
		case name == "severity_number":
			summary.numberLevel = parseSeverityNumber(viewString(pair.value))
		case summary.fieldLevel == noLevel && (isLevelField(name) || name == normalizedLogLevel):
			summary.fieldLevel = parseLevel(viewString(pair.value))
		}
		b.storage = model.AppendMetadataPair(b.storage, pair.name, pair.value)
		summary.rawBytes += len(pair.name) + len(pair.value)
	}
	if pairCount > b.limits.MaxMetadataPairs {
		b.invalidatePairCount()
	}
	if summary.rawBytes > b.limits.MaxMetadataBytes {
		b.invalidate("structured metadata has %d bytes; the limit (max_metadata_bytes) is %d", summary.rawBytes, b.limits.MaxMetadataBytes)
	}
	if pairCount > 0 {
		summary.encoded = slices.Clip(b.storage[start:])
	}
	b.checkSize()
	b.pairs, b.scratch = b.pairs[:0], b.scratch[:0]
	return summary
}
