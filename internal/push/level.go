package push

import (
	"strconv"
	"strings"

	"ringlog/internal/model"
)

// noLevel means that a source names no level, so that the next source decides.
const noLevel = model.LevelCount

// selectLevel returns detected_level from the first source that names a level.
func selectLevel(stream *currentStream, metadata *metadataSummary, line []byte) model.Level {
	switch {
	case metadata.hasPairs && metadata.clientLevel != noLevel:
		return metadata.clientLevel
	case stream.clientLevel != noLevel:
		return stream.clientLevel
	case stream.fieldLevel != noLevel:
		return stream.fieldLevel
	case metadata.hasPairs && metadata.fieldLevel != noLevel:
		return metadata.fieldLevel
	case metadata.hasPairs && metadata.numberLevel != noLevel:
		return metadata.numberLevel
	}
	return detectLineLevel(viewString(line))
}

// findLabelLevels returns the level of the label detected_level, and that of the first level field that names one.
func findLabelLevels(labels model.Labels) (clientLevel, fieldLevel model.Level) {
	clientLevel, fieldLevel = noLevel, noLevel
	for _, label := range labels {
		if label.Name == model.DetectedLevelLabel {
			clientLevel = parseClientLevel(label.Value)
		} else if fieldLevel == noLevel {
			fieldLevel = parsePairLevel(label.Name, label.Value)
		}
	}
	return clientLevel, fieldLevel
}

// parsePairLevel returns the level of a label or metadata pair, or noLevel.
func parsePairLevel(name, value string) model.Level {
	field := getLevelField(name)
	if field == notLevelField {
		return noLevel
	}
	if strings.IndexByte(value, escapeByte) >= 0 {
		value = string(appendUnescaped(nil, value, false))
	}
	value = strings.TrimSpace(value)
	return min(parseLevel(value), field.parseNumber(value))
}

// dockerPrefix begins a line of Docker's json-file driver. The container's own line follows as a JSON string.
const dockerPrefix = `{"log":"`

// detectLineLevel returns the level field of a JSON or logfmt line, or else the level in a header of a known format,
// or else the earliest level word. Only a line that has escape sequences and no level field is copied.
func detectLineLevel(line string) model.Level {
	if level := findLevelField(line); level != noLevel {
		return level
	}
	line, isDocker := strings.CutPrefix(line, dockerPrefix)
	if hasEscapeSequence(line) {
		var buffer [1024]byte
		unescaped := viewString(appendUnescaped(buffer[:0], line, isDocker))
		if level := findLevelField(unescaped); level != noLevel {
			return level
		}
		return detectTextLevel(unescaped)
	}
	return detectTextLevel(line)
}

func detectTextLevel(line string) model.Level {
	if level := parseHeaderLevel(line); level != noLevel {
		return level
	}
	return findLevelWord(line)
}

// parseClientLevel parses a detected_level that the client sent.
func parseClientLevel(value string) model.Level {
	if strings.EqualFold(value, model.LevelUnknown.String()) {
		return model.LevelUnknown
	}
	return parseLevel(value)
}

// parseSeverityNumber maps an OpenTelemetry severity number, of which each level has four.
func parseSeverityNumber(value string) model.Level {
	levels := [...]model.Level{model.LevelTrace, model.LevelDebug, model.LevelInfo, model.LevelWarn, model.LevelError, model.LevelFatal}
	number, err := strconv.Atoi(value)
	if err != nil || number < 1 || number > 4*len(levels) {
		return noLevel
	}
	return levels[(number-1)/4]
}

// getLevelWord returns the run of word bytes at the start of text, cut one byte after the longest level word.
func getLevelWord(text string) string {
	length := 0
	for length < len(text) && length <= maxLevelWordBytes && isWordByte[text[length]] {
		length++
	}
	return text[:length]
}
