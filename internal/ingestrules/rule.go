package ingestrules

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

const (
	maxRuleCount = 32
	// maxTextBytes limits a query and a pattern, and maxCompiledBytes the memory of each when it is compiled.
	maxTextBytes     = 2048
	maxCompiledBytes = 128 << 10
	// allStreams replaces the selector {}, which a query may not have. Every stream has that label, whose value may
	// contain a line break.
	allStreams = `{` + model.ServiceNameLabel + `=~"(?s).+"}`
)

// Action is what a rule does to the entries that its query selects.
type Action string

// The actions.
const (
	Drop   Action = "drop"
	Sample Action = "sample"
	Redact Action = "redact"
)

// Rule is one element of the tenant limit ingestion_rules.
type Rule struct {
	// Name identifies the rule in the usage. Its default follows from Action, Query and Pattern.
	Name   string `json:"name,omitempty"`
	Action Action `json:"action"`
	Query  string `json:"query"`
	// Ratio is the fraction of the selected entries that Sample keeps.
	Ratio       *float64 `json:"ratio,omitempty"`
	Pattern     string   `json:"pattern,omitempty"`
	Replacement *string  `json:"replacement,omitempty"`
}

type compiledRule struct {
	Rule
	query *logql.Query
	// pattern is nil unless the action is Redact.
	pattern *pattern
}

// Set is the compiled rules of a tenant. It is immutable and safe for concurrent use.
type Set struct {
	rules        []compiledRule
	hasRedaction bool
}

// Compile compiles a JSON list of rules. An error names the rule and the cause.
func Compile(encoded []byte) (*Set, error) {
	var elements []json.RawMessage
	if json.Unmarshal(encoded, &elements) != nil {
		return nil, errors.New(`expected a list of rules, such as [{action: drop, query: '{app="shop"} |= "healthz"'}]`)
	}
	if len(elements) == 0 || len(elements) > maxRuleCount {
		return nil, fmt.Errorf("the list has %d rules; it must have 1 to %d, or be unset", len(elements), maxRuleCount)
	}
	set := &Set{rules: make([]compiledRule, len(elements))}
	for index, element := range elements {
		rule := &set.rules[index]
		err := decodeRule(element, &rule.Rule)
		description := fmt.Sprintf("rule %d", index+1)
		if rule.Name != "" {
			description += fmt.Sprintf(" (%.64q)", rule.Name)
		}
		if err == nil {
			err = rule.compile()
		}
		hasSameName := func(other compiledRule) bool { return other.Name == rule.Name }
		if otherIndex := slices.IndexFunc(set.rules[:index], hasSameName); err == nil && otherIndex >= 0 {
			err = fmt.Errorf("rule %d also has the name %q; remove one rule, or set different names", otherIndex+1, rule.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", description, err)
		}
		set.hasRedaction = set.hasRedaction || rule.pattern != nil
	}
	return set, nil
}

// ListRules returns the rules in their order. Each has a name.
func (s *Set) ListRules() (rules []Rule) {
	for _, rule := range s.rules {
		rules = append(rules, rule.Rule)
	}
	return rules
}

func decodeRule(encoded []byte, rule *Rule) error {
	const keys = "name, action, query, ratio, pattern and replacement"
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(rule)
	switch typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); {
	case err == nil:
		return nil
	case !isTypeError:
		return fmt.Errorf("unknown key %.100s; the keys are %s", strings.TrimPrefix(err.Error(), "json: unknown field "), keys)
	case typeError.Field == "":
		return fmt.Errorf("expected a mapping with the keys %s", keys)
	case typeError.Field == "ratio":
		return errors.New("ratio must be a number, such as 0.1")
	default:
		return fmt.Errorf("%s must be a string; enclose it in single quotes", typeError.Field)
	}
}

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]{0,63}$`)

func (r *compiledRule) compile() (err error) {
	if r.Name == "" {
		r.Name = fmt.Sprintf("%s-%08x", r.Action, uint32(xxh3.HashString(r.Query+"\x00"+r.Pattern)))
	}
	switch {
	case r.Action != Drop && r.Action != Sample && r.Action != Redact:
		return fmt.Errorf("action is %.40q; expected %s, %s or %s", r.Action, Drop, Sample, Redact)
	case !namePattern.MatchString(r.Name):
		return fmt.Errorf("name must match %s", namePattern)
	case r.Action != Sample && r.Ratio != nil:
		return fmt.Errorf("ratio requires the action %s", Sample)
	case r.Action == Sample && (r.Ratio == nil || *r.Ratio <= 0 || *r.Ratio > 1):
		return errors.New("ratio, the fraction of the lines to keep, must be above 0 and at most 1")
	case r.Action != Redact && (r.Pattern != "" || r.Replacement != nil):
		return fmt.Errorf("pattern and replacement require the action %s", Redact)
	}
	if r.query, err = compileQuery(r.Query, r.Action); err != nil {
		return fmt.Errorf("query: %w", err)
	}
	if r.Action == Redact {
		r.pattern, err = compilePattern(r.Pattern, r.Replacement)
	}
	return err
}

var emptySelectorPattern = regexp.MustCompile(`^\s*\{\s*\}`)

func compileQuery(text string, action Action) (*logql.Query, error) {
	if text == "" {
		return nil, errors.New("the key is missing; {} selects all streams")
	}
	if len(text) > maxTextBytes || syntax.EstimateMemory(text) > maxCompiledBytes {
		return nil, fmt.Errorf("it exceeds the limit of %d bytes, or of %d bytes when compiled", maxTextBytes, maxCompiledBytes)
	}
	canonical, err := logql.ParseSelectingQuery(emptySelectorPattern.ReplaceAllLiteralString(text, allStreams))
	if err != nil {
		return nil, err
	}
	// A line that the query cannot parse may have the text to redact, and may not be one to drop.
	return logql.ParseWithErrorHandling(canonical, action == Redact)
}
