package workload

import "strings"

// template is text with placeholders, such as "took <latency>ms". valueWriters defines the placeholders.
type template []templatePart

type templatePart struct {
	prefix     string
	writeValue func(*textWriter) // nil in the last part
}

func compileTemplate(text string) (parts template) {
	for {
		prefix, rest, hasPlaceholder := strings.Cut(text, "<")
		if !hasPlaceholder {
			return append(parts, templatePart{prefix: text})
		}
		var name string
		name, text, _ = strings.Cut(rest, ">")
		if valueWriters[name] == nil {
			panic("workload: unknown placeholder " + name)
		}
		parts = append(parts, templatePart{prefix, valueWriters[name]})
	}
}

func compileTemplates(texts ...string) (templates []template) {
	for _, text := range texts {
		templates = append(templates, compileTemplate(text))
	}
	return templates
}

func (t *textWriter) writeTemplate(parts template) {
	for index := range parts {
		t.writeText(parts[index].prefix)
		if writeValue := parts[index].writeValue; writeValue != nil {
			writeValue(t)
		}
	}
}

// writeWithin writes separator and parts, and reports whether the text is still shorter than end. See roundToLength.
func (t *textWriter) writeWithin(separator string, parts template, end int) bool {
	start := len(t.text)
	if start >= end {
		return false
	}
	t.writeText(separator)
	t.writeTemplate(parts)
	return t.roundToLength(start, end)
}

// list is the part of a line whose length varies: an array, a query string, a statement or a stack trace.
type list struct {
	opening            template
	items              []template
	separator, closing string
}

func newList(opening, separator, closing string, items ...string) *list {
	return &list{compileTemplate(opening), compileTemplates(items...), separator, closing}
}

// writeList writes random items of l until the text has the length end on average.
func (t *textWriter) writeList(l *list, end int) {
	start := len(t.text)
	t.writeTemplate(l.opening)
	t.writeTemplate(l.items[0])
	t.writeText(l.closing)
	if !t.roundToLength(start, end) {
		return
	}
	t.text = t.text[:len(t.text)-len(l.closing)]
	for t.writeWithin(l.separator, l.items[t.source.drawSkewed(len(l.items))], end-len(l.closing)) {
	}
	t.writeText(l.closing)
}

// layout is one logging statement: the shape of the lines of one event in one service.
type layout struct {
	head template
	// A line has as many of fields as its length allows, and fills the rest with list, unless that is nil.
	fields []template
	list   *list
	// traceField and orderField are written if the line has that ID.
	traceField, orderField template
	closing                string
}

func (t *textWriter) writeLayout(l *layout, end int) {
	end -= len(l.closing)
	t.writeTemplate(l.head)
	if t.line.HasTraceID() {
		t.writeTemplate(l.traceField)
	}
	if t.line.HasOrderID() {
		t.writeTemplate(l.orderField)
	}
	hasRoom := len(t.text) < end
	for index := 0; hasRoom && index < len(l.fields); index++ {
		hasRoom = t.writeWithin("", l.fields[index], end)
	}
	if hasRoom && l.list != nil {
		start := len(t.text)
		t.writeList(l.list, end)
		t.moveToQueryString(start)
	}
	t.writeText(l.closing)
}

// moveToQueryString moves the text from start on to the placeholder <query>, if the line has one.
func (t *textWriter) moveToQueryString(start int) {
	if t.queryOffset == 0 {
		return
	}
	length := len(t.text)
	t.text = append(t.text, t.text[t.queryOffset:start]...)
	copy(t.text[t.queryOffset:], t.text[start:])
	t.text = t.text[:length]
}
