package push

import (
	"strconv"
	"strings"

	"ringlog/internal/model"
)

// levelScale says how the values of a level field map to levels.
type levelScale uint8

const (
	scaleNames levelScale = iota
	// scaleAlwaysInfo is for a field whose presence means info.
	scaleAlwaysInfo
	scaleMacOS
	scaleMongoDB
	// scaleWindowsType is the event type of the classic Windows event log.
	scaleWindowsType
	// The remaining scales have only numbers. That of scaleSyslogPriority is facility*8 + severity.
	scaleOpenTelemetry
	scalePino
	scalePython
	scaleSyslog
	scaleSyslogPriority
	scaleWindows
)

var (
	// syslogLevels is indexed by syslog severity.
	syslogLevels = [...]model.Level{model.LevelFatal, model.LevelCritical, model.LevelCritical, model.LevelError,
		model.LevelWarn, model.LevelInfo, model.LevelInfo, model.LevelDebug}
	// windowsLevels is indexed by the level of a Windows event. Event Viewer shows 0 as Information, and 5 is Verbose.
	windowsLevels = [...]model.Level{model.LevelInfo, model.LevelCritical, model.LevelError, model.LevelWarn, model.LevelInfo, model.LevelTrace}
)

// normalizeLevelValue removes color codes and padding from the value of a level field.
func normalizeLevelValue(value string) string {
	if strings.IndexByte(value, escapeByte) >= 0 {
		value = string(appendUnescaped(nil, value, false))
	}
	return strings.TrimSpace(value)
}

// extractLevelText is normalizeLevelValue, on which origins depend. It also removes escaped color codes, and the offset of a
// level of slog, as in ERROR+2.
func extractLevelText(value string) string {
	if len(value) > maxLevelWordBytes && hasEscapeSequence(value) {
		value = string(appendUnescaped(nil, value, false))
	}
	value = normalizeLevelValue(value)
	if value != "" && isDigit(value[len(value)-1]) && !isDigit(value[0]) {
		if name := strings.TrimRight(value, "0123456789"); endsWithAny(name, "+-") {
			return name[:len(name)-1]
		}
	}
	return value
}

// parseValue returns the level that value has on s, or noLevel.
func (s levelScale) parseValue(value string) model.Level {
	switch {
	case s >= scaleOpenTelemetry:
		return s.parseNumber(value)
	case s == scaleNames:
	case s == scaleAlwaysInfo, s == scaleMacOS && value == "Default", s == scaleWindowsType && strings.HasSuffix(value, "Audit"):
		return model.LevelInfo
	case s == scaleMacOS && value == "Fault":
		return model.LevelCritical
	case s == scaleMongoDB && hasShape(value, "D9"):
		return model.LevelDebug
	}
	return parseLevel(value)
}

// parseNumber returns the level that the number in text has on s, or noLevel.
func (s levelScale) parseNumber(text string) model.Level {
	if text == "" || !isDigit(text[0]) {
		return noLevel
	}
	number, err := strconv.Atoi(text)
	switch {
	case err != nil:
	case s == scaleOpenTelemetry:
		return parseSeverityNumber(text)
	case s == scaleSyslog && number < len(syslogLevels), s == scaleSyslogPriority && number <= maxSyslogPriority:
		return syslogLevels[number%len(syslogLevels)]
	case s == scaleWindows && number < len(windowsLevels):
		return windowsLevels[number]
	case number%10 != 0:
	case s == scalePino && number <= 60:
		return [...]model.Level{noLevel, model.LevelTrace, model.LevelDebug, model.LevelInfo, model.LevelWarn, model.LevelError, model.LevelFatal}[number/10]
	case s == scalePython && number <= 50:
		return [...]model.Level{noLevel, model.LevelDebug, model.LevelInfo, model.LevelWarn, model.LevelError, model.LevelCritical}[number/10]
	}
	return noLevel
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
