// Package logql parses and evaluates LogQL, and performs no I/O.
//
// Every node that takes part in a query compiles the same Canonical. For a log query, a Processor decides which
// entries are kept, and builds the final line and labels of those that are returned. For a metric query, each worker
// adds its runs to a Partial of each Leaf; one node merges the partials and calls MetricPlan.Evaluate.
//
// A query evaluates an entry several times, on several nodes, and relies on equal results. So no evaluation depends on the
// node or on its clock, which the linter enforces: the value of the template function now is an argument of the compilation.
//
// An error that the query's text or data causes has the class status.InvalidArgument.
package logql

import (
	"fmt"
	"slices"

	"ringlog/internal/labelpolicy"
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

// Query is a compiled query. It is immutable and safe for concurrent use. Exactly one of Log and Metric is not nil.
type Query struct {
	Log    *Pipeline
	Metric *MetricPlan
	// Exclusions is set by ParseRestricted. It is not part of Canonical: a query applies it as it does deletions.
	Exclusions model.Deletions
	tree       syntax.Expr
}

// Canonical determines the result of a query for each entry. It is the form of a query in messages and in the keys of caches.
type Canonical struct {
	Text string `cbor:"1,keyasint"`
	// CurrentTime is the value of now, in Unix nanoseconds. It is 0 if no template calls now.
	CurrentTime int64 `cbor:"2,keyasint,omitempty"`
}

// Parse parses and compiles a query. Its calls of now fail; see Query.WithCurrentTime.
func Parse(text string) (*Query, error) { return ParseRestricted(text, labelpolicy.Restriction{}) }

// ParseCanonical compiles a result of Query.GetCanonical, whose text may be longer than the client's.
func ParseCanonical(canonical Canonical) (*Query, error) {
	tree, err := syntax.ParseWithLimit(canonical.Text, syntax.MaxCanonicalBytes)
	if err != nil {
		return nil, classifyError(err)
	}
	return compileQuery(tree, canonical.CurrentTime)
}

func compileQuery(tree syntax.Expr, currentTime int64) (_ *Query, err error) {
	query := &Query{tree: tree}
	if log, isLog := tree.(*syntax.LogQuery); isLog {
		query.Log, err = pipeline.Compile(log)
	} else {
		query.Metric, err = metric.Compile(tree)
	}
	if err != nil {
		return nil, classifyError(err)
	}
	for _, compiled := range query.listPipelines() {
		compiled.SetCurrentTime(currentTime)
	}
	return query, nil
}

func (q *Query) listPipelines() (pipelines []*Pipeline) {
	if q.Log != nil {
		return []*Pipeline{q.Log}
	}
	for _, leaf := range q.Metric.Leaves() {
		pipelines = append(pipelines, leaf.Pipeline)
	}
	return pipelines
}

// CallsNow reports whether a template of q calls now.
func (q *Query) CallsNow() bool { return slices.ContainsFunc(q.listPipelines(), (*Pipeline).CallsNow) }

// WithCurrentTime returns q with currentTime, in Unix nanoseconds, as the value of now.
func (q *Query) WithCurrentTime(currentTime int64) *Query {
	if !q.CallsNow() {
		return q
	}
	compiled, err := compileQuery(q.tree, currentTime)
	if err != nil {
		panic(fmt.Errorf("the second compilation of a valid query failed: %w", err))
	}
	compiled.Exclusions = q.Exclusions
	return compiled
}

// PoolOperands returns the result of metric.PoolOperands for the metric query q, or nil if it has none. Workers get its text, so
// they need not agree on the rules.
func (q *Query) PoolOperands() *Query {
	tree := metric.PoolOperands(q.tree)
	if tree == q.tree || q.CallsNow() {
		return nil
	}
	// The new tree may exceed a limit, such as that on the depth.
	pooled, err := ParseCanonical(Canonical{Text: syntax.Format(tree)})
	if err != nil {
		return nil
	}
	pooled.Exclusions = q.Exclusions
	return pooled
}

// GetCanonical returns the form of q.WithCurrentTime(currentTime) that another node can compile.
func (q *Query) GetCanonical(currentTime int64) Canonical {
	if !q.CallsNow() {
		currentTime = 0
	}
	return Canonical{Text: q.String(), CurrentTime: currentTime}
}

// NewSelectorQuery returns the log query that keeps all entries of selector.
func NewSelectorQuery(selector model.Selector) Canonical {
	return Canonical{Text: syntax.Format(&syntax.LogQuery{Selector: selector})}
}

// GetWrittenSelector returns the selector of the log query q with all of its matchers, which Pipeline.Selector simplifies.
func (q *Query) GetWrittenSelector() model.Selector { return q.tree.(*syntax.LogQuery).Selector }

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
func ExtractFields(line []byte, storedNames ...string) (parser string, fields []Field) {
	return pipeline.ExtractFields(line, storedNames...)
}

// EstimateLabelBytes approximates the memory of labels.
func EstimateLabelBytes(labels model.Labels) int { return pipeline.EstimateLabelBytes(labels) }

// ParseBytes parses a size such as "5 MiB", as label filters and unwrap do.
func ParseBytes(text string) (float64, error) { return syntax.ParseValue(syntax.TypeBytes, text) }
