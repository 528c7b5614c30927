package linetemplate

import (
	"fmt"
	"regexp"
	"text/template"
	"time"

	"ringlog/internal/sched/checkpoint"
)

var (
	errTooMuchOutput = fmt.Errorf("the template's output exceeds %d bytes", MaxOutputBytes)
	errTooMuchWork   = fmt.Errorf("the template exceeds its work limit of %d bytes for one entry", maxWork)
)

// Executor runs one template. It serves one goroutine.
type Executor struct {
	// Checkpoints, if not nil, counts the work within an execution. Its error ends the execution.
	Checkpoints *checkpoint.Counter

	source *Template
	// bound is the template with the functions of this executor. It is nil for a plain template.
	bound      *template.Template
	labelNames map[string][]byte
	labels     map[string]string
	locations  map[string]*time.Location

	// The state of the current execution.
	entry         Entry
	output        limitedBuffer
	remainingWork int
	// maxTextBytes bounds the length of the line, of the labels and of the results so far.
	maxTextBytes int
}

type sizedRegexp struct {
	*regexp.Regexp
	size int
}

type limitedBuffer struct {
	data  []byte
	limit int
}

func (b *limitedBuffer) Write(text []byte) (int, error) {
	if len(b.data)+len(text) > b.limit {
		return 0, errTooMuchOutput
	}
	b.data = append(b.data, text...)
	return len(text), nil
}

// NewExecutor returns an executor of t.
func (t *Template) NewExecutor() *Executor {
	executor := &Executor{source: t}
	if t.isPlain {
		return executor
	}
	executor.labels, executor.labelNames = map[string]string{}, map[string][]byte{}
	for _, name := range t.inputs.Labels {
		executor.labelNames[name] = []byte(name)
	}
	executor.bound = template.New(t.tree.Name).Option("missingkey=zero").Funcs(t.getFunctions(executor)).
		Funcs(template.FuncMap{
			chargeResultFunction: executor.chargeResult,
			chargeIterationFunction: func(elementCount int) string {
				executor.chargeEach(elementCount, stepWork)
				return ""
			},
		})
	executor.bound.Tree = t.tree
	return executor
}

// Append appends the output for entry to dst.
func (e *Executor) Append(dst []byte, entry Entry) ([]byte, error) {
	e.entry, e.output, e.remainingWork = entry, limitedBuffer{dst, len(dst) + MaxOutputBytes}, maxWork
	defer func() { e.output.data = nil }()
	run := e.interpret
	if e.source.isPlain {
		run = e.concatenate
	}
	if err := run(); err != nil {
		return nil, err
	}
	return e.output.data, nil
}

func (e *Executor) concatenate() error {
	for _, part := range e.source.parts {
		if part.isLabel {
			part.text = e.entry.GetLabel(part.text)
		}
		if _, err := e.output.Write(part.text); err != nil {
			return err
		}
	}
	return nil
}

func (e *Executor) interpret() error {
	clear(e.labels)
	if e.source.inputs.AllLabels {
		e.entry.CopyLabels(e.labels)
	} else {
		for name, nameBytes := range e.labelNames {
			e.labels[name] = string(e.entry.GetLabel(nameBytes))
		}
	}
	e.maxTextBytes = len(e.entry.GetLine())
	for _, value := range e.labels {
		e.maxTextBytes = max(e.maxTextBytes, len(value))
	}
	if sample, isSample := e.entry.(Sample); isSample {
		return e.bound.Execute(&e.output, alertData{Labels: e.labels, Value: sample.Value})
	}
	return e.bound.Execute(&e.output, e.labels)
}

// chargeEach spends count*size of the work budget. It panics if the budget is exhausted; text/template turns a panic
// in a function into the error of the execution.
func (e *Executor) chargeEach(count, size int) {
	if count < 0 {
		panic(fmt.Errorf("count %d is negative", count))
	}
	if size > 0 && count > e.remainingWork/size {
		panic(errTooMuchWork)
	}
	e.remainingWork -= count * size
	if err := e.Checkpoints.AddWork(count * size); err != nil {
		panic(err)
	}
}

func (e *Executor) charge(size int) { e.chargeEach(1, size) }

func (e *Executor) chargeResult(result any) any {
	// A function may have read a long argument for a short result.
	if err := e.Checkpoints.AddWork(e.maxTextBytes); err != nil {
		panic(err)
	}
	switch result := result.(type) {
	case string:
		e.maxTextBytes = max(e.maxTextBytes, len(result))
		e.charge(len(result))
	case []byte:
		e.charge(len(result))
	}
	return result
}
