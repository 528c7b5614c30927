package push

import (
	"strings"

	"ringlog/internal/jsonescape"
	"ringlog/internal/model"
)

// noLevel means that a source names no level, so that the next source decides.
const noLevel = model.LevelCount

const (
	// maxEnvelopeDepth is the number of records that may enclose a line, as an agent's encloses Docker's.
	maxEnvelopeDepth = 3
	// unescapeBufferBytes is the length up to which a line is unescaped without an allocation.
	unescapeBufferBytes = 1024
)

// confidence says how explicitly a line states a level. Stronger confidence is greater.
type confidence uint8

const (
	noConfidence confidence = iota
	// plainWordConfidence may be a word of the message, and markedWordConfidence is set apart as in ERROR or [error].
	plainWordConfidence
	markedWordConfidence
	// formatConfidence is a level field of a record, or a header.
	formatConfidence
)

// detection is a level that was found in a line. The zero value is model.LevelUnknown.
type detection struct {
	level      model.Level
	confidence confidence
}

func newDetection(level model.Level, confidence confidence) detection {
	if level == noLevel {
		return detection{}
	}
	return detection{level, confidence}
}

// selectStrongest returns the first of the candidates with the strongest confidence.
func selectStrongest(candidates ...detection) (strongest detection) {
	for _, candidate := range candidates {
		if candidate.confidence > strongest.confidence {
			strongest = candidate
		}
	}
	return strongest
}

func selectFirstLevel(levels ...model.Level) model.Level {
	for _, level := range levels {
		if level != noLevel {
			return level
		}
	}
	return noLevel
}

// selectLevel returns detected_level from the first source that names a level.
func selectLevel(stream *currentStream, metadata *metadataSummary, line []byte) model.Level {
	if level := selectFirstLevel(metadata.clientLevel, stream.clientLevel, stream.fieldLevel, metadata.fieldLevel); level != noLevel {
		return level
	}
	found := detectLevel(viewString(line), 0)
	// An attribute of a resource or a scope describes many records, and is often the logger's threshold.
	if found.confidence < markedWordConfidence && metadata.inheritedLevel != noLevel {
		return metadata.inheritedLevel
	}
	return found.level
}

// findLabelLevels returns the level of the label detected_level, and that of the level fields among labels.
func findLabelLevels(labels model.Labels) (clientLevel, fieldLevel model.Level) {
	var fields levelFields
	clientLevel = noLevel
	for _, label := range labels {
		if label.Name == model.DetectedLevelLabel {
			clientLevel = parseClientLevel(label.Value)
		} else if field := findKnownField(nil, label.Name); field != nil {
			fields.addField(field, label.Value)
		}
	}
	return clientLevel, fields.getLevel()
}

// findMetadataLevels returns the level of the level fields among an entry's own pairs, and among those of its scope and
// resource. The highest rank that names a level decides.
func findMetadataLevels(pairs []metadataPair) (fieldLevel, inheritedLevel model.Level) {
	var byRank [rankField + 1]levelFields
	for i := range pairs {
		if field := findKnownField(nil, viewString(pairs[i].name)); field != nil {
			byRank[pairs[i].rank].addField(field, viewString(pairs[i].value))
		}
	}
	return selectFirstLevel(byRank[rankField].getLevel(), byRank[rankRecord].getLevel()),
		selectFirstLevel(byRank[rankScope].getLevel(), byRank[rankResource].getLevel())
}

// parseClientLevel parses a detected_level that the client sent.
func parseClientLevel(value string) model.Level {
	if strings.EqualFold(value, model.LevelUnknown.String()) {
		return model.LevelUnknown
	}
	return parseLevel(value)
}

// detectLevel returns the level of line, which is the message of depth enclosing records. A line with a level field is
// not copied.
func detectLevel(line string, depth int) detection {
	line = trimCRIPrefix(model.TrimFraming(line))
	var record lineRecord
	record.read(line)
	level := record.fields.getLevel()
	if level == noLevel && !record.hasMessage() && hasEscapeSequence(line) {
		var buffer [unescapeBufferBytes]byte
		line = viewString(appendUnescaped(buffer[:0], line, false))
		record.read(line)
		level = record.fields.getLevel()
	}
	switch {
	case level == noLevel:
		return record.inferLevel(line, depth)
	case record.textEnd > 0:
		return resolvePrefixedField(line[:record.textEnd], level)
	case record.fields.hasLevelOfOutputStream():
		if inner := record.detectMessageLevel(line, depth); inner.confidence == formatConfidence {
			return inner
		}
	}
	return detection{level, formatConfidence}
}

// resolvePrefixedField returns the level of a line in which the free text prefix precedes a level field with fieldLevel. In
// "ERROR cannot set level=debug", the field is a part of the message. In "<30>host app: level=error", it is the logger's.
func resolvePrefixedField(prefix string, fieldLevel model.Level) detection {
	field := detection{fieldLevel, markedWordConfidence}
	if endsWithAny(strings.TrimRight(prefix, " "+model.ByteOrderMark), ":-]>") && prefix[0] == '<' {
		return field
	}
	return selectStrongest(detectTextLevel(prefix), field)
}

// inferLevel returns the level of line, which r has read and which has no level field.
func (r *lineRecord) inferLevel(line string, depth int) detection {
	nestedLevel := r.nestedFields.getLevel()
	if r.textEnd > 0 && nestedLevel != noLevel {
		return resolvePrefixedField(line[:r.textEnd], nestedLevel)
	}
	if r.hasText {
		return detectTextLevel(line)
	}
	inner := r.detectMessageLevel(line, depth)
	if r.hasMessage() && r.fields.hasFormat(formatEnvelope) {
		// The other values describe the source, such as a container with the name debug.
		return selectStrongest(inner, newDetection(nestedLevel, plainWordConfidence))
	}
	if found := selectStrongest(newDetection(nestedLevel, markedWordConfidence), r.otherValue, inner); found.confidence != noConfidence {
		return found
	}
	return detectTextLevel(line)
}

func (r *lineRecord) detectMessageLevel(line string, depth int) detection {
	if !r.hasMessage() || depth == maxEnvelopeDepth {
		return detection{}
	}
	message := line[r.messageStart:r.messageEnd]
	if strings.IndexByte(message, '\\') >= 0 {
		var buffer [unescapeBufferBytes]byte
		message = viewString(jsonescape.AppendUnescaped(buffer[:0], viewBytes(message), false))
	}
	return detectLevel(message, depth+1)
}

// detectTextLevel returns the level in a header of a known format, or else that of the earliest level word.
func detectTextLevel(text string) detection {
	if level := selectFirstLevel(parseHeaderLevel(text), parseSystemLogLevel(text)); level != noLevel {
		return detection{level, formatConfidence}
	}
	words := wordClassifier{line: text}
	level := words.findLevel()
	return selectStrongest(words.pairValue, newDetection(level, words.confidence))
}
