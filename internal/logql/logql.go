// Package logql parses and evaluates LogQL, and performs no I/O.
//
// Every node that takes part in a query calls Parse on the same text. For a log query, a Processor decides which
// entries are kept, and builds the final line and labels of those that are returned. For a metric query, each worker
// adds its runs to a Partial of each Leaf; one node merges the partials and calls MetricPlan.Evaluate.
//
// An error that the query's text or data causes has the class status.InvalidArgument.
package logql

import (
	"ringlog/internal/logql/metric"
	"ringlog/internal/logql/pipeline"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// The types of log queries. See package pipeline.
type (
	Pipeline  = pipeline.Pipeline
	Columns   = pipeline.Columns
	Processor = pipeline.Processor
	Entry     = pipeline.Entry
	Field     = pipeline.Field
)

// The types of metric queries. See package metric.
type (
	MetricPlan = metric.Plan
	Leaf       = metric.Leaf
	Steps      = metric.Steps
	Limits     = metric.Limits
	Partial    = metric.Partial
	Result     = metric.Result
	ResultType = metric.ResultType
	Series     = metric.Series
	Point      = metric.Point
)

// The types of a metric query's result.
const (
	ResultMatrix = metric.ResultMatrix
	ResultVector = metric.ResultVector
	ResultScalar = metric.ResultScalar
)

// Query is a compiled query. Apart from Pipeline.SetCurrentTime, it is immutable and safe for concurrent use.
// Exactly one of Log and Metric is not nil.
type Query struct {
	Log    *Pipeline
	Metric *MetricPlan
	tree   syntax.Expr
}

// Parse parses and compiles a query.
func Parse(text string) (*Query, error) { return parseQuery(text, syntax.MaxQueryBytes) }

// ParseCanonical is Parse for the result of Query.String, which may be longer than the client's text.
func ParseCanonical(text string) (*Query, error) { return parseQuery(text, syntax.MaxCanonicalBytes) }

func parseQuery(text string, maxBytes int) (*Query, error) {
	tree, err := syntax.ParseWithLimit(text, maxBytes)
	if err != nil {
		return nil, classifyError(err)
	}
	query := &Query{tree: tree}
	if log, isLog := tree.(*syntax.LogQuery); isLog {
		query.Log, err = pipeline.Compile(log)
	} else {
		query.Metric, err = metric.Compile(tree)
	}
	if err != nil {
		return nil, classifyError(err)
	}
	return query, nil
}

// String returns the canonical text of q.
func (q *Query) String() string { return syntax.Format(q.tree) }

// ParseSelector parses a selector without stages. Unlike one in a query, it may be {} or match every stream.
func ParseSelector(text string) (model.Selector, error) {
	return parseSelector(text, syntax.MaxQueryBytes)
}

// ParseCanonicalSelector is ParseSelector for a selector that a node has formatted.
func ParseCanonicalSelector(text string) (model.Selector, error) {
	return parseSelector(text, syntax.MaxCanonicalBytes)
}

func parseSelector(text string, maxBytes int) (model.Selector, error) {
	selector, err := syntax.ParseSelectorWithLimit(text, maxBytes)
	if err != nil {
		return nil, classifyError(err)
	}
	return selector, nil
}

func classifyError(err error) error { return &status.Error{Code: status.InvalidArgument, Cause: err} }

// ExtractFields returns the fields of a JSON or logfmt line, sorted by name. See pipeline.ExtractFields.
func ExtractFields(line []byte) (parser string, fields []Field) { return pipeline.ExtractFields(line) }

// EstimateLabelBytes approximates the memory of labels.
func EstimateLabelBytes(labels model.Labels) int { return pipeline.EstimateLabelBytes(labels) }

// ParseBytes parses a size such as "5 MiB", as label filters and unwrap do.
func ParseBytes(text string) (float64, error) { return syntax.ParseValue(syntax.TypeBytes, text) }
