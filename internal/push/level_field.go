package push

import (
	"strings"

	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// recordFormat is a kind of record in which a field has a meaning of its own: "level":4 is info in a Windows event, and
// warn in GELF. A record has a format if it has one of its formatMarkers.
type recordFormat uint8

const (
	formatAny recordFormat = iota
	formatCLEF
	formatDotNET
	formatECS
	formatGELF
	formatMacOS
	formatMongoDB
	formatPino
	formatSyslog
	formatWindows
	// formatEnvelope is an agent's or a container runtime's record around a line.
	formatEnvelope
	// formatServiceOutput is the standard output or error of a systemd service, and formatContainerOutput that of a container.
	formatServiceOutput
	formatContainerOutput
	// A record with both of the next two has formatWindows.
	formatWithEventID
	formatWithChannel
	formatCount
)

var formatMarkers = [formatCount]string{
	formatCLEF:            "@t",
	formatDotNET:          "Category EventId",
	formatECS:             "ecs ecs.version",
	formatGELF:            "short_message",
	formatMacOS:           "eventMessage",
	formatMongoDB:         "ctx",
	formatPino:            "pid hostname",
	formatSyslog:          "facility syslog_facility syslog_identifier systemd_unit _systemd_unit _transport usec",
	formatWindows:         "EventID EventRecordID eventRecordID ProviderName provider_name Computer computer levelText LevelText",
	formatEnvelope:        "stream _p logtag kubernetes container_id container_name source_type filepath _SYSTEMD_UNIT",
	formatContainerOutput: "CONTAINER_ID _container_id",
	formatWithEventID:     "event_id EventId",
	formatWithChannel:     "channel Channel",
}

// levelRules lists the level fields by descending precedence, so the order of a record's fields has no effect. A name that
// only a logging system writes precedes one that a program may also use for its own data, such as level, and that precedes
// one that is often a setting, such as log_level. A slash leads to a member of a JSON object.
var levelRules = []struct {
	names  string
	scale  levelScale
	format recordFormat
}{
	{"severity_text severityText SeverityText Severity_Text SEVERITY_TEXT", scaleNames, formatAny},
	{"severity_number severityNumber SeverityNumber", scaleOpenTelemetry, formatAny},
	{"@l", scaleNames, formatAny},
	{"@mt @m", scaleAlwaysInfo, formatCLEF}, // Serilog omits @l for Information.
	{"@level levelname level_name error_severity record/level/name _meta/logLevelName", scaleNames, formatAny},
	{"levelno", scalePython, formatAny},
	{"levelText LevelText LevelDisplayName", scaleNames, formatAny},
	{"Level level", scaleWindows, formatWindows},
	{"log.level log/level", scaleNames, formatECS},
	{"LogLevel", scaleNames, formatDotNET},
	{"level level/name level/levelStr", scaleNames, formatAny},
	{"messageType", scaleMacOS, formatMacOS},
	{"s", scaleMongoDB, formatMongoDB},
	{"level", scaleSyslog, formatGELF},
	{"level", scalePino, formatPino},
	{"PRIORITY", scaleSyslog, formatAny},
	{"PRIORITY Level LEVEL lvl Lvl LVL severity Severity SEVERITY syslog_severity", scaleNames, formatAny},
	{"EventType", scaleWindowsType, formatWindows},
	{"syslog_severity syslogseverity severity_code log/syslog/severity/code", scaleSyslog, formatAny},
	{"pri log/syslog/priority syslog/priority", scaleSyslogPriority, formatAny},
	{"priority", scaleSyslogPriority, formatSyslog},
	{"log.level log/level LogLevel logLevel log_level loglevel", scaleNames, formatAny},
	{"level Level LEVEL lvl Lvl LVL", scalePino, formatAny},
	{"severity Severity SEVERITY", scaleSyslog, formatAny},
}

// Most lines have a level name in commonLevelField, near their start. A vectorized search of the rest is faster than reading
// its fields: each name that precedes that rule contains one of overridingFragments.
var (
	commonLevelField    = registerField("level")
	overridingFragments = [...]*textsearch.Literal{
		textsearch.NewLiteral("evel"), textsearch.NewLiteral("everity"), textsearch.NewLiteral("EVERITY"),
		textsearch.NewLiteral("@l"), textsearch.NewLiteral("@m"),
	}
)

func mayOverrideCommonLevel(text string) bool {
	if !mayContainFragment(text) {
		return false
	}
	for _, fragment := range overridingFragments {
		if fragment.Match(viewBytes(text)) {
			return true
		}
	}
	return false
}

// messageNames lists the fields that may hold another logger's line, by descending precedence.
const messageNames = "log MESSAGE message short_message body Body Message msg"

// transportName is the journal's field for how it received an entry.
const transportName = "_TRANSPORT"

// knownField is what the tables of this file say about one name.
type knownField struct {
	name string
	// parent is the JSON object that has the field, or nil at the top level of a record.
	parent *knownField
	// next is the next field in the same element of knownFields.
	next  *knownField
	rules []fieldRule
	// formats has a bit for each recordFormat that the field marks.
	formats uint16
	// messagePrecedence is 0 unless the field is one of messageNames.
	messagePrecedence uint8
	isParent          bool
}

// fieldRule is an element of levelRules for one name. The greater precedence wins.
type fieldRule struct {
	scale      levelScale
	format     recordFormat
	precedence uint8
}

// knownFields is a hash table. Its hash reads two bytes of a name, since each field of each line is looked up.
var knownFields [1024]*knownField

func hashFieldName(name string) uint {
	return (uint(len(name))*67 + uint(name[0])*29 + uint(name[len(name)-1])) % uint(len(knownFields))
}

// findKnownField returns the member name of parent, or nil.
func findKnownField(parent *knownField, name string) *knownField {
	if name == "" {
		return nil
	}
	field := knownFields[hashFieldName(name)]
	for field != nil && (field.name != name || field.parent != parent) {
		field = field.next
	}
	return field
}

func registerField(path string) (field *knownField) {
	for name := range strings.SplitSeq(path, "/") {
		parent := field
		if parent != nil {
			parent.isParent = true
		}
		if field = findKnownField(parent, name); field == nil {
			field = &knownField{name: name, parent: parent, next: knownFields[hashFieldName(name)]}
			knownFields[hashFieldName(name)] = field
		}
	}
	return field
}

func init() {
	precedence := ^uint8(0)
	for _, rule := range levelRules {
		for path := range strings.FieldsSeq(rule.names) {
			field := registerField(path)
			field.rules = append(field.rules, fieldRule{rule.scale, rule.format, precedence})
			precedence--
		}
	}
	for format, names := range formatMarkers {
		for name := range strings.FieldsSeq(names) {
			registerField(name).formats |= 1 << format
		}
	}
	for index, name := range strings.Fields(messageNames) {
		registerField(name).messagePrecedence = ^uint8(index)
	}
	registerField(transportName)
}

// levelFields selects a level from the fields of one record: a stream's labels, an entry's metadata, or a line.
type levelFields struct {
	// best holds, for each format, the result of the rule with the greatest precedence that has found a level.
	best     [formatCount]rankedLevel
	hasLevel bool
	formats  uint16
}

type rankedLevel struct {
	level      model.Level
	scale      levelScale
	precedence uint8
}

// addField adds one field. Of a repeated field, the first level stays.
func (f *levelFields) addField(field *knownField, value string) {
	f.formats |= field.formats
	if len(field.rules) > 0 {
		value = extractLevelText(value)
	} else if field.name == transportName && value == "stdout" {
		f.formats |= 1 << formatServiceOutput
	}
	for _, rule := range field.rules {
		if best := &f.best[rule.format]; rule.precedence > best.precedence {
			if level := rule.scale.parseValue(value); level != noLevel {
				*best, f.hasLevel = rankedLevel{level, rule.scale, rule.precedence}, true
			}
		}
	}
}

func (f *levelFields) hasFormat(format recordFormat) bool {
	const windowsParts = 1<<formatWithEventID | 1<<formatWithChannel
	return format == formatAny || f.formats&(1<<format) != 0 || format == formatWindows && f.formats&windowsParts == windowsParts
}

// getLevel returns the level of the added fields, or noLevel.
func (f *levelFields) getLevel() model.Level { return f.selectBest().level }

func (f *levelFields) selectBest() rankedLevel {
	selected := rankedLevel{level: noLevel}
	for format := formatAny; f.hasLevel && format < formatEnvelope; format++ {
		if f.best[format].precedence > selected.precedence && f.hasFormat(format) {
			selected = f.best[format]
		}
	}
	return selected
}

// hasLevelOfOutputStream reports whether the level is the one that systemd or Docker gives to every line of a standard output
// or error, whatever the line says.
func (f *levelFields) hasLevelOfOutputStream() bool {
	if !f.hasFormat(formatServiceOutput) && !f.hasFormat(formatContainerOutput) {
		return false
	}
	best := f.selectBest()
	return best.scale == scaleSyslog && (best.level == model.LevelInfo || best.level == model.LevelError && f.hasFormat(formatContainerOutput))
}
