package push

import (
	"strings"

	"ringlog/internal/model"
)

// A detected_level in an entry's metadata is content, but is not stored as metadata. So it goes into the origin, unless it
// equals the level that the rest of the entry implies. Stored entries carry that origin, and a resend must get the same one
// in every release (I1).
//
// The implied level is therefore part of the stored format: it follows the rules with which origins were first stored,
// whatever selectLevel returns. This file, origin_level_field.go and what they call must not change their results.
// testdata/level-origins.txt pins them.

// getLevelOrigin returns the origin of an entry that needs no content hash.
func getLevelOrigin(stream *currentStream, metadata *metadataSummary, line []byte) uint64 {
	if metadata.clientLevel == noLevel {
		return 0
	}
	implied := selectFirstLevel(stream.clientLevel, stream.impliedLevel, metadata.impliedLevel)
	if implied == noLevel {
		implied = getImpliedLineLevel(viewString(line))
	}
	if implied == metadata.clientLevel {
		return 0
	}
	return 1 + uint64(metadata.clientLevel)
}

// HasChangedLevel reports whether the release that had the rules of this file may have stored a copy of entry with another level.
func HasChangedLevel(key model.StreamKey, entry *model.Entry) bool {
	level, isKnown := GetEarlierLevel(key, entry)
	return !isKnown || level != entry.Level
}

// GetEarlierLevel returns the level that the release with the rules of this file gives a copy of entry.
func GetEarlierLevel(key model.StreamKey, entry *model.Entry) (_ model.Level, isKnown bool) {
	if entry.Origin == 1+uint64(entry.Level) {
		return entry.Level, true // The client has set the level.
	}
	var pairs []metadataPair
	for name, value := range entry.Metadata.All() {
		if string(name) == TruncationMarker {
			return 0, false // A level field may have been dropped.
		}
		pairs = append(pairs, metadataPair{name: name, value: value})
	}
	labels := key.Labels()
	clientLevel, _ := findLabelLevels(labels)
	implied := selectFirstLevel(clientLevel, getImpliedLabelLevel(labels), getImpliedMetadataLevel(pairs))
	if implied == noLevel {
		implied = getImpliedLineLevel(viewString(entry.Line))
	}
	return implied, true
}

// getImpliedLabelLevel returns the level of the first level field among labels, or noLevel.
func getImpliedLabelLevel(labels model.Labels) model.Level {
	for _, label := range labels {
		if level := getImpliedPairLevel(label.Name, label.Value); level != noLevel {
			return level
		}
	}
	return noLevel
}

// getImpliedMetadataLevel returns the level of the first level field among the sorted pairs, or else that of
// severity_number, or noLevel.
func getImpliedMetadataLevel(pairs []metadataPair) model.Level {
	numberLevel := noLevel
	for i := range pairs {
		name, value := viewString(pairs[i].name), viewString(pairs[i].value)
		if name == "severity_number" {
			numberLevel = parseSeverityNumber(value)
		} else if level := getImpliedPairLevel(name, value); level != noLevel {
			return level
		}
	}
	return numberLevel
}

func getImpliedPairLevel(name, value string) model.Level {
	scale, isLevelField := getImpliedScale(name)
	if !isLevelField {
		return noLevel
	}
	value = normalizeLevelValue(value)
	return min(parseLevel(value), scale.parseNumber(value))
}

func getImpliedScale(name string) (scale levelScale, isLevelField bool) {
	switch name {
	case "level", "Level", "LEVEL", "lvl", "Lvl", "LVL":
		return scalePino, true
	case "levelno":
		return scalePython, true
	case "severity", "Severity", "SEVERITY", "syslog_severity", "PRIORITY":
		return scaleSyslog, true
	case "log.level", "log_level", "loglevel", "logLevel", "LogLevel", "levelname", "level_name", "@level", "@l",
		"severityText", "SeverityText", "severity_text", "Severity_Text", "SEVERITY_TEXT", "error_severity":
		return scaleNames, true
	}
	return scaleNames, false
}

// getImpliedLineLevel returns the level field of a JSON or logfmt line, or else the level in its header, or else its
// earliest level word.
func getImpliedLineLevel(line string) model.Level {
	if level := findImpliedLevelField(line); level != noLevel {
		return level
	}
	line, isDocker := strings.CutPrefix(line, `{"log":"`)
	if hasEscapeSequence(line) {
		var buffer [unescapeBufferBytes]byte
		line = viewString(appendUnescaped(buffer[:0], line, isDocker))
		if level := findImpliedLevelField(line); level != noLevel {
			return level
		}
	}
	if level := parseHeaderLevel(line); level != noLevel {
		return level
	}
	words := wordClassifier{line: line, acceptsNameParts: true}
	return selectFirstLevel(words.findLevel(), model.LevelUnknown)
}
