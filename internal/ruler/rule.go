package ruler

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	prometheusmodel "github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"ringlog/internal/logql"
	"ringlog/internal/logql/linetemplate"
	"ringlog/internal/status"
)

const (
	// MaxGroupBytes limits the YAML text of a group.
	MaxGroupBytes = 256 << 10

	maxNameBytes = 255
	// maxTextBytes limits an expression or a template, and with that the memory of its compiled form.
	maxTextBytes     = 16 << 10
	maxTemplateCount = 64
	defaultInterval  = time.Minute
	minInterval      = time.Second
	maxInterval      = 30 * 24 * time.Hour
)

// Group is a list of rules that are evaluated in order, at one interval.
type Group struct {
	Name     string                   `yaml:"name" json:"name"`
	Interval prometheusmodel.Duration `yaml:"interval,omitempty" json:"interval,omitzero"`
	// QueryOffset moves the time of each query into the past, for lines that arrive late.
	QueryOffset prometheusmodel.Duration `yaml:"query_offset,omitempty" json:"query_offset,omitzero"`
	// Limit, if positive, is the number of series above which a rule fails.
	Limit int    `yaml:"limit,omitempty" json:"limit,omitzero"`
	Rules []Rule `yaml:"rules" json:"rules"`
}

// Rule has the keys of a Prometheus rule. Exactly one of Alert and Record is set.
type Rule struct {
	Alert         string                   `yaml:"alert,omitempty" json:"alert,omitzero"`
	Record        string                   `yaml:"record,omitempty" json:"record,omitzero"`
	Expression    string                   `yaml:"expr" json:"expr"`
	For           prometheusmodel.Duration `yaml:"for,omitempty" json:"for,omitzero"`
	KeepFiringFor prometheusmodel.Duration `yaml:"keep_firing_for,omitempty" json:"keep_firing_for,omitzero"`
	Labels        map[string]string        `yaml:"labels,omitempty" json:"labels,omitempty"`
	Annotations   map[string]string        `yaml:"annotations,omitempty" json:"annotations,omitempty"`
}

func (g Group) getInterval() time.Duration { return cmp.Or(time.Duration(g.Interval), defaultInterval) }

func (g Group) measureTextBytes() (size int) {
	for _, rule := range g.Rules {
		size += len(rule.Alert) + len(rule.Record) + len(rule.Expression) + measureTextBytes(rule.Labels) + measureTextBytes(rule.Annotations)
	}
	return size
}

func measureTextBytes(values map[string]string) (size int) {
	for name, value := range values {
		size += len(name) + len(value)
	}
	return size
}

func (r Rule) getName() string { return cmp.Or(r.Alert, r.Record) }

// ParseGroup decodes and validates one group in YAML. It calls checkpoint between rules.
func ParseGroup(text []byte, checkpoint func() error) (group Group, _ error) {
	decoder, err := newCheckedDecoder(text, MaxGroupBytes)
	if err == nil {
		err = decoder.Decode(&group)
	}
	if err != nil {
		return group, newGroupError("%.1000s; the body must be one group, with the keys name and rules", err)
	}
	if hasFurtherDocument(decoder) {
		return group, newGroupError("the body has several YAML documents; send one group in each request")
	}
	return group, group.validate(checkpoint)
}

func newGroupError(format string, arguments ...any) error {
	return status.Errorf(status.InvalidArgument, "invalid rule group: "+format, arguments...)
}

func (g Group) validate(checkpoint func() error) error {
	switch nameErr := validateName("name", g.Name); {
	case nameErr != nil:
		return nameErr
	case len(g.Rules) == 0:
		return newGroupError("rules is empty")
	case len(g.Rules) > maxRuleCount || g.measureTextBytes() > MaxGroupBytes:
		return newGroupError("with its YAML aliases expanded, it may have at most %d rules and %d bytes", maxRuleCount, MaxGroupBytes)
	case g.getInterval() < minInterval || g.getInterval() > maxInterval:
		return newGroupError("interval is %s; the minimum is %s, and the maximum %s", g.Interval, minInterval, prometheusmodel.Duration(maxInterval))
	case time.Duration(g.QueryOffset) > maxInterval:
		return newGroupError("query_offset is %s; the maximum is %s", g.QueryOffset, prometheusmodel.Duration(maxInterval))
	case g.Limit < 0:
		return newGroupError("limit is %d; it must not be negative", g.Limit)
	}
	for index, rule := range g.Rules {
		if err := rule.validate(); err != nil {
			return status.Errorf(status.InvalidArgument, "rule %d (%.100q) of group %q: %w", index+1, rule.getName(), g.Name, err)
		}
		if err := checkpoint(); err != nil {
			return err
		}
	}
	return nil
}

// errSeriesLimit, unlike the other errors of a rule, ends its alerts, as in Prometheus.
var errSeriesLimit = errors.New("the group's limit")

func (g Group) checkSeriesCount(count int) error {
	if g.Limit > 0 && count > g.Limit {
		return fmt.Errorf("the rule has %d series; %w is %d", count, errSeriesLimit, g.Limit)
	}
	return nil
}

// hasFurtherDocument ignores empty documents, such as the one that a final "---" begins.
func hasFurtherDocument(decoder *yaml.Decoder) bool {
	for {
		var document *struct{}
		if err := decoder.Decode(&document); err != nil || document != nil {
			return !errors.Is(err, io.EOF)
		}
	}
}

func validateName(key, name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) {
		return status.Errorf(status.InvalidArgument, "%s must have 1 to %d bytes of UTF-8", key, maxNameBytes)
	}
	return nil
}

func (r Rule) validate() error {
	switch {
	case (r.Alert == "") == (r.Record == ""):
		return errors.New("exactly one of alert and record is required")
	case r.Record != "" && !prometheusmodel.LegacyValidation.IsValidMetricName(r.Record):
		return errors.New("record is not a valid metric name")
	case r.Record != "" && (r.For != 0 || r.KeepFiringFor != 0 || len(r.Annotations) > 0):
		return errors.New("a recording rule cannot have for, keep_firing_for or annotations")
	case len(r.Labels)+len(r.Annotations) > maxTemplateCount:
		return fmt.Errorf("it has %d labels and annotations; the limit is %d", len(r.Labels)+len(r.Annotations), maxTemplateCount)
	}
	if err := validateExpression(r.Expression); err != nil {
		return fmt.Errorf("expr: %w", err)
	}
	for _, texts := range []map[string]string{r.Labels, r.Annotations} {
		for name, text := range texts {
			if !prometheusmodel.LegacyValidation.IsValidLabelName(name) || name == prometheusmodel.MetricNameLabel {
				return fmt.Errorf("%.100q is not a valid name of a label or an annotation", name)
			}
			if err := validateText(text); err != nil {
				return fmt.Errorf("%.100s: %w", name, err)
			}
		}
		if _, err := compileTemplates(texts); err != nil && r.Alert != "" {
			return err
		}
	}
	return validateName("the rule's name", r.getName())
}

func validateText(text string) error {
	if len(text) > maxTextBytes {
		return fmt.Errorf("it has %d bytes; the limit is %d", len(text), maxTextBytes)
	}
	if !utf8.ValidString(text) {
		return errors.New("it is not valid UTF-8")
	}
	return nil
}

func validateExpression(expression string) error {
	if err := validateText(expression); err != nil {
		return err
	}
	query, err := logql.Parse(expression)
	if err == nil && query.Metric == nil {
		return errors.New("it is a log query; a rule needs a metric query, such as count_over_time")
	}
	return err
}

func compileTemplates(texts map[string]string) (map[string]*linetemplate.Executor, error) {
	executors := map[string]*linetemplate.Executor{}
	for name, text := range texts {
		compiled, err := linetemplate.CompileAlert(text)
		if err != nil {
			return nil, fmt.Errorf("the template of %s: %w", name, err)
		}
		executors[name] = compiled.NewExecutor()
	}
	return executors, nil
}
