package workload

// Filter is a condition on the text of a line. The zero value selects every line.
type Filter struct {
	// LogQL and LogsQL are the text that follows a stream selector, for Ringlog and for VictoriaLogs.
	LogQL, LogsQL string

	matches func(Line) bool
}

// Matches reports whether f selects line, without generating its text.
func (f Filter) Matches(line Line) bool { return f.matches == nil || f.matches(line) }

var (
	// SubstringFilter selects 1% of the lines by a substring.
	SubstringFilter = Filter{`|= "connection reset by peer"`, `*"connection reset by peer"*`,
		func(line Line) bool { return line.event.message == resetMessage }}
	// RegexFilter selects 1.5% of the lines by a regular expression.
	RegexFilter = Filter{`|~ "time(out|d out) after [0-9]+ms"`, `~"time(out|d out) after [0-9]+ms"`,
		func(line Line) bool { return line.event.message == timeoutMessage }}
	// JSONFieldFilter selects 2% of the JSON lines by the value of a field.
	JSONFieldFilter = Filter{`| json | status="500"`, `| unpack_json fields (status) | filter status:="500"`,
		func(line Line) bool { return line.event.status == 500 && line.getFormat() == formatJSON }}
)

// NewRequestFilter returns a filter that selects only line, by its request ID, which is a whole word.
func NewRequestFilter(line Line) Filter {
	word := `"` + string(appendHex(nil, line.requestID, requestIDLength)) + `"`
	return Filter{"|= " + word, word, func(other Line) bool { return other.ID == line.ID }}
}
