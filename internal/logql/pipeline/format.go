package pipeline

import (
	"bytes"

	"ringlog/internal/logql/linetemplate"
	"ringlog/internal/logql/syntax"
)

// maxComputedBytes bounds the total output of the templates of a pipeline for one entry.
const maxComputedBytes = 4 * linetemplate.MaxOutputBytes

var errTooMuchOutput = newStageError(templateErrorKind, "the templates of the pipeline produce too much output")

const templateErrorKind = "TemplateFormatErr"

// templateInput presents a state to a template.
type templateInput state

func (t *templateInput) GetLine() []byte     { return t.line }
func (t *templateInput) GetTimestamp() int64 { return t.timestamp }

func (t *templateInput) GetLabel(name []byte) []byte {
	value, _ := (*state)(t).get(name)
	return value
}

func (t *templateInput) CopyLabels(destination map[string]string) {
	for _, current := range t.labels {
		if !current.isRemoved {
			destination[string(current.name)] = string(current.value)
		}
	}
}

func (*templateInput) DecodeJSON(text []byte) any {
	scanner := newJSONScanner(text)
	if value := readTemplateValue(&scanner); scanner.isValidAtEnd() {
		return value
	}
	return nil
}

// renderTemplate returns the output of a template, or sets the error labels and returns false.
func renderTemplate(executor *linetemplate.Executor, s *state) ([]byte, bool) {
	if s.getArenaBytes() > maxComputedBytes {
		s.setError(errTooMuchOutput)
		return nil, false
	}
	executor.Checkpoints = s.checkpoints
	extended, err := executor.Append(s.arena, (*templateInput)(s))
	if err != nil {
		s.setError(newStageError(templateErrorKind, err.Error()))
		return nil, false
	}
	return s.commit(extended), true
}

func (d *demand) addTemplateInputs(template *linetemplate.Template) {
	inputs := template.Inputs()
	d.allLabels = d.allLabels || inputs.AllLabels
	d.line = d.line || inputs.Line
	d.timestamp = d.timestamp || inputs.Timestamp
	d.variesByEntry = d.variesByEntry || inputs.Line || inputs.Timestamp || inputs.Clock
	for _, name := range inputs.Labels {
		d.addName(name)
	}
}

func compileLineFormat(text string) (compiledStage, error) {
	template, err := linetemplate.Compile(text)
	return compiledStage{
		templates: []*linetemplate.Template{template},
		newInstance: func(projection) stage {
			executor := template.NewExecutor()
			return func(s *state) bool {
				if line, ok := renderTemplate(executor, s); ok {
					s.line = line
				}
				return true
			}
		},
		addInputs: func(d *demand) {
			d.addTemplateInputs(template)
			d.variesByEntry = true // The length of the line is no longer that of the stored one.
		},
		formatsLine: true,
	}, err
}

// assignment is an instance of one assignment of label_format.
type assignment struct {
	target, source []byte
	// executor is nil for a rename.
	executor *linetemplate.Executor
}

func compileLabelFormat(node *syntax.LabelFormat) (compiledStage, error) {
	templates := make([]*linetemplate.Template, len(node.Assignments))
	for index, current := range node.Assignments {
		if current.IsTemplate {
			var err error
			if templates[index], err = linetemplate.Compile(current.Source); err != nil {
				return compiledStage{}, err
			}
		}
	}
	newInstance := func(projection) stage {
		assignments := make([]assignment, len(templates))
		for index, current := range node.Assignments {
			assignments[index] = assignment{target: []byte(current.Target), source: []byte(current.Source)}
			if current.IsTemplate {
				assignments[index].executor = templates[index].NewExecutor()
			}
		}
		return func(s *state) bool {
			for index := range assignments {
				assignments[index].apply(s)
			}
			return true
		}
	}
	addInputs := func(d *demand) {
		for index, current := range node.Assignments {
			if current.IsTemplate {
				d.addTemplateInputs(templates[index])
			} else {
				d.addName(current.Source)
			}
		}
	}
	return compiledStage{newInstance: newInstance, addInputs: addInputs, templates: templates}, nil
}

func (a *assignment) apply(s *state) {
	if a.executor != nil {
		if value, ok := renderTemplate(a.executor, s); ok {
			s.set(a.target, value)
		}
	} else if value, ok := s.get(a.source); ok {
		s.remove(a.source)
		s.set(a.target, value)
	}
}

// measureTerminalSequence returns the length of the CSI, OSC or charset sequence at the start of text, which follows an ESC, or 0 if
// there is none. It must agree with terminalSequencePattern of the web page.
func measureTerminalSequence(text []byte) int {
	isInRange := func(index int, low, high byte) bool {
		return index < len(text) && low <= text[index] && text[index] <= high
	}
	switch {
	case bytes.HasPrefix(text, []byte("[")):
		length := 1
		for isInRange(length, '0', '?') {
			length++
		}
		for isInRange(length, ' ', '/') {
			length++
		}
		if isInRange(length, '@', '~') {
			return length + 1
		}
	case bytes.HasPrefix(text, []byte("]")):
		if end := bytes.IndexAny(text, "\a\x1b"); end >= 0 && text[end] == '\a' {
			return end + 1
		} else if end >= 0 && bytes.HasPrefix(text[end+1:], []byte(`\`)) {
			return end + 2
		}
	case bytes.HasPrefix(text, []byte("(")) && isInRange(1, '0', 'B'):
		return 2
	}
	return 0
}

// decolorize removes the sequences of measureTerminalSequence from the line.
func decolorize(s *state) bool {
	introducer := []byte("\x1b")
	before, rest, found := bytes.Cut(s.line, introducer)
	if !found {
		return true
	}
	line := append(s.arena, before...)
	for found {
		length := measureTerminalSequence(rest)
		if length == 0 {
			line = append(line, introducer...)
		}
		before, rest, found = bytes.Cut(rest[length:], introducer)
		line = append(line, before...)
	}
	s.line = s.commit(line)
	return true
}
