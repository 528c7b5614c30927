// Package linetemplate runs the Go templates of line_format and label_format, with bounded output and bounded work.
package linetemplate

import (
	"errors"
	"fmt"
	"text/template"
	"text/template/parse"
)

// The limits of one execution of a template.
const (
	MaxOutputBytes = 1 << 20
	// maxWork bounds the bytes that functions read and return, plus stepWork for each executed template element.
	maxWork  = 8 << 20
	stepWork = 256
	// maxNesting bounds the depth of blocks and parentheses.
	maxNesting = 100
)

// The names of the functions that instrument adds to a template.
const (
	chargeResultFunction    = "__result__"
	chargeIterationFunction = "__iteration__"
)

// Entry is the input of a template.
type Entry interface {
	GetLine() []byte
	GetTimestamp() int64
	// GetLabel returns an empty value for a missing label.
	GetLabel(name []byte) []byte
	CopyLabels(destination map[string]string)
	// DecodeJSON reads text as the json stage does. It returns a map[string]any, an []any, a string, a JSONNumber or a
	// bool, or nil for null and for invalid JSON.
	DecodeJSON(text []byte) any
}

// Inputs says which parts of an entry a template reads.
type Inputs struct {
	// Clock is true if it calls now.
	Timestamp, Clock bool
	Line, AllLabels  bool
	Labels           []string
}

// Template is a compiled template. Once it has an executor, it is immutable and safe for concurrent use.
type Template struct {
	// CurrentTime is the result of the function now, in Unix nanoseconds. With 0, now fails.
	CurrentTime int64

	tree         *parse.Tree
	inputs       Inputs
	getFunctions func(*Executor) template.FuncMap
	// parts is the whole template if isPlain is true, which means that it only concatenates text and labels.
	parts   []plainPart
	isPlain bool
	// elementCount is the number of elements that instrument has visited.
	elementCount int
}

type plainPart struct {
	// text is a label name if isLabel is true.
	text    []byte
	isLabel bool
}

// Compile parses a template.
func Compile(text string) (*Template, error) { return compile(text, (*Executor).getFunctions) }

func compile(text string, getFunctions func(*Executor) template.FuncMap) (*Template, error) {
	parsed, err := template.New("format").Funcs(getFunctions(new(Executor))).Parse(text)
	if err != nil {
		return nil, err
	}
	if len(parsed.Templates()) > 1 {
		return nil, errNestedTemplate
	}
	result := &Template{tree: parsed.Tree, getFunctions: getFunctions}
	result.parts, result.isPlain = getPlainParts(parsed.Root)
	return result, result.instrument(parsed.Root, 0)
}

var errNestedTemplate = errors.New("the actions define, block and template are not supported")

// Inputs returns what t reads.
func (t *Template) Inputs() Inputs { return t.inputs }

func getPlainParts(root *parse.ListNode) ([]plainPart, bool) {
	var parts []plainPart
	for _, node := range root.Nodes {
		if text, ok := node.(*parse.TextNode); ok {
			parts = append(parts, plainPart{text: text.Text})
			continue
		}
		action, ok := node.(*parse.ActionNode)
		if !ok || len(action.Pipe.Decl) > 0 || len(action.Pipe.Cmds) > 1 || len(action.Pipe.Cmds[0].Args) > 1 {
			return nil, false
		}
		field, ok := action.Pipe.Cmds[0].Args[0].(*parse.FieldNode)
		if !ok || len(field.Ident) > 1 {
			return nil, false
		}
		parts = append(parts, plainPart{text: []byte(field.Ident[0]), isLabel: true})
	}
	return parts, true
}

// instrument records the inputs of node, and makes each call and each loop iteration in it charge the work budget.
func (t *Template) instrument(node parse.Node, depth int) error {
	if t.elementCount++; depth > 2*maxNesting {
		return fmt.Errorf("the template is nested more than %d levels deep", maxNesting)
	}
	var children []parse.Node
	switch node := node.(type) {
	case *parse.TemplateNode:
		return errNestedTemplate
	case *parse.DotNode:
		t.inputs.AllLabels = true
	case *parse.FieldNode:
		t.inputs.Labels = append(t.inputs.Labels, node.Ident[0])
	case *parse.VariableNode:
		if node.Ident[0] == "$" {
			t.inputs.AllLabels = true
		}
	case *parse.IdentifierNode:
		t.inputs.Timestamp = t.inputs.Timestamp || node.Ident == "__timestamp__"
		t.inputs.Clock = t.inputs.Clock || node.Ident == "now"
		t.inputs.Line = t.inputs.Line || node.Ident == lineFunction
	case *parse.ListNode:
		if node != nil {
			children = node.Nodes
		}
	case *parse.ActionNode:
		children = []parse.Node{node.Pipe}
	case *parse.ChainNode:
		children = []parse.Node{node.Node}
	case *parse.IfNode:
		children = []parse.Node{node.Pipe, node.List, node.ElseList}
	case *parse.WithNode:
		children = []parse.Node{node.Pipe, node.List, node.ElseList}
	case *parse.RangeNode:
		children = []parse.Node{node.Pipe, node.List, node.ElseList}
		defer func(countBefore int) { t.chargeIterations(node, t.elementCount-countBefore) }(t.elementCount)
	case *parse.PipeNode:
		for _, command := range node.Cmds {
			children = append(children, command.Args...)
		}
		node.Cmds = chargeResults(node.Cmds)
	}
	for _, child := range children {
		if err := t.instrument(child, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func newCall(function string, arguments ...parse.Node) *parse.CommandNode {
	return &parse.CommandNode{NodeType: parse.NodeCommand, Args: append([]parse.Node{parse.NewIdentifier(function)}, arguments...)}
}

// chargeResults pipes the result of each command that takes arguments through chargeResultFunction.
func chargeResults(commands []*parse.CommandNode) []*parse.CommandNode {
	var result []*parse.CommandNode
	for index, command := range commands {
		if result = append(result, command); index > 0 || len(command.Args) > 1 {
			result = append(result, newCall(chargeResultFunction))
		}
	}
	return result
}

func (t *Template) chargeIterations(loop *parse.RangeNode, elementCount int) {
	count := &parse.NumberNode{NodeType: parse.NodeNumber, IsInt: true, Int64: int64(elementCount), Text: fmt.Sprint(elementCount)}
	pipe := &parse.PipeNode{NodeType: parse.NodePipe, Cmds: []*parse.CommandNode{newCall(chargeIterationFunction, count)}}
	loop.List.Nodes = append([]parse.Node{&parse.ActionNode{NodeType: parse.NodeAction, Pipe: pipe}}, loop.List.Nodes...)
}
