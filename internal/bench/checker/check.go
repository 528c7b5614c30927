package checker

import (
	"fmt"
	"slices"

	"github.com/valyala/fastjson"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

// ViolationKind is the way in which an answer is wrong.
type ViolationKind string

// The kinds of violation.
const (
	MissingLine    ViolationKind = "missing line"
	DuplicateLine  ViolationKind = "duplicate line"
	MisorderedLine ViolationKind = "misordered line"
	AlteredLine    ViolationKind = "altered line"
	// UnexpectedLine is a line that was never sent, was refused, or is not selected by the search.
	UnexpectedLine ViolationKind = "unexpected line"
	WrongCount     ViolationKind = "wrong count"
)

// Violation is the first fault found in an answer.
type Violation struct {
	Kind   ViolationKind
	Detail string
}

func (v *Violation) String() string { return string(v.Kind) + ": " + v.Detail }

func newViolation(kind ViolationKind, format string, arguments ...any) *Violation {
	return &Violation{kind, fmt.Sprintf(format, arguments...)}
}

// CheckAnswer returns nil if result is a correct answer to search, which was sent after GetMark returned mark.
func (h *History) CheckAnswer(search Search, mark Mark, result client.Result) *Violation {
	if search.Limit == 0 {
		return h.checkCounts(&search, mark, result.Series)
	}
	if len(result.Entries) > search.Limit {
		return newViolation(UnexpectedLine, "%d lines exceed the limit %d", len(result.Entries), search.Limit)
	}
	check := logCheck{history: h, search: &search, returnedIDs: make(map[workload.LineID]bool, len(result.Entries)),
		lastTimestamps: map[string]int64{}}
	for _, entry := range result.Entries {
		if violation := check.checkEntry(entry); violation != nil {
			return violation
		}
	}
	if len(result.Entries) == search.Limit {
		// Lines at and beyond the last returned timestamp may have been cut off by the limit.
		last := GetLastTimestamp(result.Entries, search.Forward)
		if search.Forward {
			search.End = last
		} else {
			search.Start = last + 1
		}
	}
	return check.checkCompleteness(mark)
}

// GetLastTimestamp returns the newest timestamp of the non-empty entries if forward is set, and else the oldest.
func GetLastTimestamp(entries []client.Entry, forward bool) int64 {
	last := entries[0].Timestamp
	for _, entry := range entries {
		if (entry.Timestamp > last) == forward {
			last = entry.Timestamp
		}
	}
	return last
}

// logCheck is the state of checking the answer to one log search.
type logCheck struct {
	history        *History
	search         *Search
	returnedIDs    map[workload.LineID]bool
	lastTimestamps map[string]int64 // by stream
	current        client.Entry
	stream         string // the labels of current
	buffer         []byte
}

func (c *logCheck) checkEntry(entry client.Entry) *Violation {
	if !slices.Equal(entry.Labels, c.current.Labels) {
		c.stream = entry.Labels.String()
	}
	c.current = entry
	load := c.history.workload
	id, ok := load.ParseLineID(entry.Line)
	if !ok {
		return newViolation(UnexpectedLine, "%s has no line ID", c.describeEntry())
	}
	if c.returnedIDs[id] {
		return newViolation(DuplicateLine, "%s", c.describeEntry())
	}
	c.returnedIDs[id] = true
	if last, ok := c.lastTimestamps[c.stream]; ok && last != entry.Timestamp && (last < entry.Timestamp) != c.search.Forward {
		return newViolation(MisorderedLine, "%s follows timestamp %d", c.describeEntry(), last)
	}
	c.lastTimestamps[c.stream] = entry.Timestamp

	generatorIndex, _, lineIndex := id.Split()
	isCovered := generatorIndex == load.GeneratorIndex || c.search.CoversAllGenerators
	if !isCovered && generatorIndex < load.GeneratorCount && !c.search.IsOwnClusterOnly {
		return nil
	}
	record, ok := c.history.getRecord(id)
	if !ok || !isCovered || lineIndex >= load.LinesPerPush {
		return newViolation(UnexpectedLine, "%s was never sent", c.describeEntry())
	}
	if record.isRefused {
		return newViolation(UnexpectedLine, "%s was refused with 429", c.describeEntry())
	}
	return c.compareLine(entry, load.GetLine(record.Push, lineIndex))
}

func (c *logCheck) compareLine(entry client.Entry, line workload.Line) *Violation {
	load := c.history.workload
	if entry.Timestamp != line.Timestamp {
		return newViolation(AlteredLine, "%s was sent with timestamp %d", c.describeEntry(), line.Timestamp)
	}
	if c.buffer = load.AppendText(c.buffer[:0], line); string(c.buffer) != entry.Line {
		return newViolation(AlteredLine, "%s was sent as %q", c.describeEntry(), c.buffer)
	}
	if c.buffer = load.AppendLabels(c.buffer[:0], line); string(c.buffer) != c.stream {
		return newViolation(AlteredLine, "%s was sent with labels %s", c.describeEntry(), c.buffer)
	}
	if metadata := load.GetMetadata(line); !slices.Equal(metadata, decodeMetadata(entry)) {
		return newViolation(AlteredLine, "%s has the fields %s; it was sent with metadata %s", c.describeEntry(), entry.Fields, metadata)
	}
	if !c.search.selectsLine(line) {
		return newViolation(UnexpectedLine, "%s is not selected by the search", c.describeEntry())
	}
	return nil
}

// decodeMetadata returns the sorted structured metadata of entry, without detected_level.
func decodeMetadata(entry client.Entry) (metadata model.Labels) {
	// Fields that are absent or malformed give fewer pairs, which the comparison finds.
	fields, _ := fastjson.ParseBytes(entry.Fields)
	fields.GetObject("structuredMetadata").Visit(func(name []byte, value *fastjson.Value) {
		if string(name) != model.DetectedLevelLabel {
			metadata = append(metadata, model.Label{Name: string(name), Value: string(value.GetStringBytes())})
		}
	})
	metadata.Sort()
	return metadata
}

func (c *logCheck) describeEntry() string {
	return fmt.Sprintf("%q at %d in %s", c.current.Line, c.current.Timestamp, c.stream)
}

func (c *logCheck) checkCompleteness(mark Mark) *Violation {
	load := c.history.workload
	for _, record := range c.history.copyRecords(c.search) {
		if !record.isAcknowledgedBy(mark) {
			continue
		}
		for line := range c.history.selectLines(c.search, record.Push) {
			if !c.returnedIDs[line.ID] {
				return newViolation(MissingLine, "%q at %d in %s, of acknowledged push %d",
					load.AppendText(nil, line), line.Timestamp, load.AppendLabels(nil, line), record.Index)
			}
		}
	}
	return nil
}
