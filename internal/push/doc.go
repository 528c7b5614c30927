// Package push decodes the body of a push, in any Format, into validated, sorted runs of entries, each with its identity
// and its derived labels. It performs no I/O.
//
// # Level detection
//
// A level field of an OTLP resource or scope precedes only an unmarked word. The priority that systemd or Docker gives
// to a whole output stream yields to a level field or header in the message. Escape sequences such as color codes are
// word boundaries.
//
// Of several level fields, the first in this list decides, wherever it is in the record:
//
//   - severity_text and severity_number, also in camel case. Numbers have the OpenTelemetry ranges.
//   - @l (info if Serilog omits it), @level, levelname, level_name, error_severity, and levelno (10 to 50 as in
//     Python).
//   - levelText, LevelDisplayName or Level of a Windows event (1 critical, 2 error, 3 warn, 0 and 4 info, 5 trace), and
//     log.level of ECS.
//   - level. A number is 10 to 60 as in pino and Bunyan, or in GELF a syslog severity. Without pid or hostname, any
//     level name precedes the former.
//   - messageType of macOS, s of MongoDB, PRIORITY, lvl, severity, syslog_severity, and EventType of Windows. A number
//     is a syslog severity, except that lvl is read like level.
//   - pri, and priority of a syslog record. A number is a syslog priority.
//   - log.level, logLevel and log_level, which take no number.
//
// level, lvl and severity may be uppercase or capitalized. Values are the level names of syslog and of the common
// logging libraries, in any case: notice is info, severe is error, alert is critical, and emerg and panic are fatal.
// Outside a field, a name that is also an ordinary word counts only in uppercase or as a tag, as in SEVERE, [notice]
// and panic:.
package push
