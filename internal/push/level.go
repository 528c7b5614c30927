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
		} else if fieldLevel == noLevel && isLevelField(label.Name) {
			fieldLevel = parseLevel(label.Value)
		}
	}
	return clientLevel, fieldLevel
}

// detectLineLevel returns the level field of a JSON or logfmt line, or else the earliest level word.
func detectLineLevel(line string) model.Level {
	if level := findLevelField(line); level != noLevel {
		return level
	}
	return findLevelWord(line)
}

func isLevelField(name string) bool {
	switch name {
	case "level", "Level", "LEVEL", "severity", "Severity", "SEVERITY", "lvl", "Lvl", "LVL", "log.level",
		"SeverityText", "severity_text", "Severity_Text", "SEVERITY_TEXT":
		return true
	}
	return false
}

const maxLevelWordBytes = len("information")

// parseLevel returns the level that word names, in any case, or noLevel.
func parseLevel(word string) model.Level {
	var lowercase [maxLevelWordBytes]byte
	if len(word) > len(lowercase) {
		return noLevel
	}
	for i := range len(word) {
		lowercase[i] = word[i] | caseBit
	}
	switch string(lowercase[:len(word)]) {
	case "trace", "trc":
		return model.LevelTrace
	case "debug", "dbg":
		return model.LevelDebug
	case "info", "inf", "information":
		return model.LevelInfo
	case "warn", "wrn", "warning":
		return model.LevelWarn
	case "error", "err":
		return model.LevelError
	case "critical":
		return model.LevelCritical
	case "fatal":
		return model.LevelFatal
	}
	return noLevel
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
