package workload

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Filter is a condition on the text of a line. The zero value selects every line.
type Filter struct {
	// LogQL and LogsQL are the text that follows a stream selector, for Ringlog and for VictoriaLogs.
	LogQL, LogsQL string

	// A line matches if it passes each condition that is not nil. The first two are cheaper than Workload.GetLine.
	matchesPush  func(Push) bool
	matchesEvent func(*event) bool
	matchesLine  func(Line) bool
}

// Matches reports whether f selects line, without generating its text.
func (f Filter) Matches(line Line) bool {
	return (f.matchesEvent == nil || f.matchesEvent(line.event)) && (f.matchesLine == nil || f.matchesLine(line))
}

// MayMatchPush returns false only if f selects no line of push.
func (f *Filter) MayMatchPush(push Push) bool { return f.matchesPush == nil || f.matchesPush(push) }

// DependsOnlyOnEvent reports whether f selects either all lines with one Line.GetEventIndex or none of them.
func (f Filter) DependsOnlyOnEvent() bool { return f.matchesLine == nil }

// GetMatchingLines yields the lines of push that filter selects.
func (w *Workload) GetMatchingLines(push Push, filter Filter) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		firstID := push.GetFirstLineID()
		for lineIndex := range w.LinesPerPush {
			eventIndex := w.getEventIndex(w.getRequestID(firstID + LineID(lineIndex)))
			if filter.matchesEvent != nil && !filter.matchesEvent(&w.tables.events[eventIndex]) {
				continue
			}
			if line := w.GetLine(push, lineIndex); filter.Matches(line) && !yield(line) {
				return
			}
		}
	}
}

var (
	// SubstringFilter selects 1% of the lines by a substring.
	SubstringFilter = newMessageFilter(resetMessage)
	// RegexFilter selects 1.5% of the lines by a regular expression.
	RegexFilter = Filter{LogQL: `|~ "time(out|d out) after [0-9]+ms"`, LogsQL: `~"time(out|d out) after [0-9]+ms"`,
		matchesEvent: func(e *event) bool { return e.message == timeoutMessage }}
	// JSONFieldFilter selects 2% of the JSON lines by the value of a field.
	JSONFieldFilter = Filter{LogQL: `| json | status="500"`, LogsQL: `| unpack_json fields (status) | filter status:="500"`,
		matchesLine: func(line Line) bool { return line.event.status == 500 && line.format == formatJSON }}
	// CommonFilters each select a different 1% of the lines of ContentVaried or ContentWide.
	CommonFilters = func() (filters []Filter) {
		for _, e := range variedEvents {
			if e.weight == commonWeight {
				filters = append(filters, newMessageFilter(e.message))
			}
		}
		return filters
	}()
)

// messageAnchors each occur in one message of CommonFilters, and in no other text of a line.
var messageAnchors = []string{"n reset b", "t breaker i", "t deadline e", "rd decline", "ic lock c", "ient stoc", "g back to s"}

// NewCommonFilters returns about 300 filters that each select the same lines as one of CommonFilters, by another part of
// its message. A cache of the results for one text therefore answers no other. Their order depends only on seed.
func NewCommonFilters(seed uint64) (filters []Filter) {
	for _, e := range variedEvents {
		message := strings.TrimPrefix(e.message, readFailurePrefix)
		for _, anchor := range messageAnchors {
			anchorStart := strings.Index(message, anchor)
			for start := range anchorStart + 1 {
				for end := anchorStart + len(anchor); end <= len(message) && end-start < len(message); end++ {
					filters = append(filters, newSubstringFilter(message[start:end], e.message))
				}
			}
		}
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(filters), func(i, j int) { filters[i], filters[j] = filters[j], filters[i] })
	return filters
}

const readFailurePrefix = "read failed: "

func newMessageFilter(message string) Filter {
	return newSubstringFilter(strings.TrimPrefix(message, readFailurePrefix), message)
}

// newSubstringFilter returns the filter for text, which only the lines with message contain.
func newSubstringFilter(text, message string) Filter {
	text = strconv.Quote(text)
	return Filter{LogQL: "|= " + text, LogsQL: "*" + text + "*", matchesEvent: func(e *event) bool { return e.message == message }}
}

func newPhraseFilter(phrase string, matchesPush func(Push) bool, matchesLine func(Line) bool) Filter {
	phrase = strconv.Quote(phrase)
	return Filter{LogQL: "|= " + phrase, LogsQL: phrase, matchesPush: matchesPush, matchesLine: matchesLine}
}

func (l Line) belongsTo(push Push) bool { return push.GetFirstLineID() == l.ID.GetFirstOfPush() }

// NewRequestFilter returns a filter that selects only line, by its request ID, which is a whole word.
func NewRequestFilter(line Line) Filter {
	return newPhraseFilter(string(appendHex(nil, line.requestID, requestIDLength)), line.belongsTo,
		func(other Line) bool { return other.ID == line.ID })
}

// NewTraceFilter returns a filter for the trace ID of line, which is of ContentVaried.
func NewTraceFilter(line Line) Filter {
	return newPhraseFilter(line.GetTraceID(), line.belongsTo,
		func(other Line) bool { return other.getTraceSeed() == line.getTraceSeed() && other.HasTraceID() })
}

// NewOrderFilter returns a filter for the order ID of line, which is of ContentVaried. See Push.OrderCount.
func (w *Workload) NewOrderFilter(line Line) Filter {
	orderCount, orderIndex := line.orderKey>>32, line.orderKey%(1<<32)
	return newPhraseFilter(string(line.appendOrderID(nil)),
		func(push Push) bool {
			firstKey := w.getOrderKey(push, 0)
			return firstKey>>32 == orderCount && (orderIndex+orderCount-firstKey%(1<<32))%orderCount < uint64(w.LinesPerPush)
		},
		func(other Line) bool { return other.getOrderBits() == line.getOrderBits() && other.HasOrderID() })
}

// NewAbsentFilter returns a filter that selects no line. Each index gives a different text: an unknown word, a phrase
// of known words, or an ID with a known prefix.
func NewAbsentFilter(index int) Filter {
	source := random(index)
	var text string
	switch index % 3 {
	case 0:
		// The digits become letters, so that the text is one word.
		text = "OutOfMemory" + strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, strconv.Itoa(index))
	case 1:
		text = source.drawText(words) + " not modified after " + strconv.Itoa(index)
	default:
		text = "ORD-" + strings.ToUpper(string(appendHex(nil, uint64(index)*goldenGamma, 9))) + "U" // no order ID has a U
	}
	return newPhraseFilter(text, func(Push) bool { return false }, func(Line) bool { return false })
}
