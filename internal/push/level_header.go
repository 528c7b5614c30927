package push

import (
	"strings"

	"ringlog/internal/model"
)

// hasShape reports whether text starts with shape, in which 9 stands for a digit and ? for any byte.
func hasShape(text, shape string) bool {
	if len(text) < len(shape) {
		return false
	}
	for i := range len(shape) {
		if text[i] != shape[i] && shape[i] != '?' && (shape[i] != '9' || !isDigit(text[i])) {
			return false
		}
	}
	return true
}

// parseHeaderLevel returns the level of a format that encodes it in a letter or a number at a fixed offset, or noLevel.
func parseHeaderLevel(line string) model.Level {
	const logcatShape = "99-99 99:99:99.999 ????9 ????9 ? "
	line = trimCRIPrefix(line)
	switch {
	case len(line) < 3:
	case line[0] == '<': // syslog, sd-daemon and dmesg --raw: <11>
		if level, rest := cutSyslogPriority(line[1:]); strings.HasPrefix(rest, ">") {
			return level
		}
	case hasShape(line, logcatShape):
		return parseLevel(line[len(logcatShape)-2:][:1])
	case isDigit(line[0]): // /dev/kmsg: 3,339,5140900,-;
		if level, rest := cutSyslogPriority(line); hasShape(rest, ",9") && strings.HasPrefix(strings.TrimLeft(rest, "0123456789,"), "-;") {
			return level
		}
	case hasShape(line, "?9999 99:99:99"), hasShape(line, "?99999999 99:99:99"): // klog and glog
		return parseLevel(line[:1])
	case strings.HasPrefix(line, "fail: "): // .NET
		return model.LevelError
	}
	return noLevel
}

// parseSystemLogLevel returns the level of a Windows event in XML, of a line of "log show" on macOS, or of Android's
// brief format, or noLevel. Origins depend on parseHeaderLevel, but not on these formats.
func parseSystemLogLevel(line string) model.Level {
	const macOSShape = "9999-99-99 99:99:99.999999?9999 0x"
	switch {
	case strings.HasPrefix(line, "<Event"):
		if _, rest, _ := strings.Cut(line, "<Level>"); hasShape(rest, "9</Level>") {
			return scaleWindows.parseNumber(rest[:1])
		}
	case hasShape(line, macOSShape):
		_, rest, _ := strings.Cut(line[len(macOSShape):], " ")
		return scaleMacOS.parseValue(getLevelWord(skipSpace(rest)))
	case hasShape(line, "?/") && startsWithAny(line, "VDIWEF"): // E/Tag( 123): message
		if tag, _, hasTag := strings.Cut(line, "): "); hasTag && isDigit(tag[len(tag)-1]) {
			return parseLevel(line[:1])
		}
	}
	return noLevel
}

// trimCRIPrefix removes the "TIME stdout F " that a Kubernetes container runtime puts before each line.
func trimCRIPrefix(line string) string {
	if hasShape(line, "9999-99-99T") {
		if _, rest, _ := strings.Cut(line, " "); hasShape(rest, "std??? ? ") {
			return rest[len("stdout F "):]
		}
	}
	return line
}

const maxSyslogPriority = 191

// cutSyslogPriority reads facility*8 + severity from the start of text.
func cutSyslogPriority(text string) (level model.Level, rest string) {
	priority, length := 0, 0
	for ; length < len(text) && isDigit(text[length]) && priority <= maxSyslogPriority; length++ {
		priority = 10*priority + int(text[length]-'0')
	}
	if length == 0 || priority > maxSyslogPriority {
		return noLevel, ""
	}
	return syslogLevels[priority%len(syslogLevels)], text[length:]
}
