package model

import (
	"fmt"
	"slices"
	"sort"
	"strconv"

	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/textsearch"
)

// MatchType is the operator of a Matcher.
type MatchType uint8

// The operators =, !=, =~ and !~.
const (
	MatchEqual MatchType = iota
	MatchNotEqual
	MatchRegexp
	MatchNotRegexp
)

func (t MatchType) String() string { return [...]string{"=", "!=", "=~", "!~"}[t] }

// Matcher is a condition on one label. A missing label has the value "". Create one with NewMatcher.
type Matcher struct {
	Type  MatchType
	Name  string
	Value string
	// A regular expression has either pattern, or its sorted alternatives in literals.
	pattern  *textsearch.Regexp
	literals []string
}

// NewMatcher returns a matcher. A regular expression must match the whole label value.
func NewMatcher(matchType MatchType, name, value string) (Matcher, error) {
	matcher := Matcher{Type: matchType, Name: name, Value: value}
	if matchType == MatchEqual || matchType == MatchNotEqual {
		return matcher, nil
	}
	matcher.literals = SplitLiteralList(value)
	if matcher.literals != nil {
		slices.Sort(matcher.literals)
		return matcher, nil
	}
	pattern, err := textsearch.CompileAnchoredRegexp(value)
	if err != nil {
		return Matcher{}, fmt.Errorf("invalid regular expression for label %s: %w", name, err)
	}
	matcher.pattern = pattern
	return matcher, nil
}

// NewListMatcher returns a matcher of the label values that are, or are not, among values. It has no Value, so it cannot be formatted.
func NewListMatcher(name string, isNegated bool, values []string) Matcher {
	matcher := Matcher{Type: MatchRegexp, Name: name, literals: slices.Sorted(slices.Values(values))}
	if isNegated {
		matcher.Type = MatchNotRegexp
	}
	return matcher
}

// IsNegated reports whether m has the operator != or !~.
func (m Matcher) IsNegated() bool { return m.Type == MatchNotEqual || m.Type == MatchNotRegexp }

// GetLiterals returns all values that m accepts or, if it is negated, rejects, in order. It returns nil if m is not such a list.
func (m Matcher) GetLiterals() []string {
	if m.Type == MatchEqual || m.Type == MatchNotEqual {
		return []string{m.Value}
	}
	return m.literals
}

// MatchesEverything returns true only if every value satisfies m. A plain .* rejects a value with a line break, and
// stored delete requests and retention rules depend on that.
func (m Matcher) MatchesEverything() bool {
	return m.Type == MatchRegexp && (m.Value == "(?s).*" || m.Value == "(?s:.*)")
}

// Matches reports whether the label value satisfies m.
func (m Matcher) Matches(value []byte) bool { return m.MatchesWithCheckpoints(value, nil) }

// MatchesWithCheckpoints is Matches, but yields through counter. Its result is void once counter has an error.
func (m Matcher) MatchesWithCheckpoints(value []byte, counter *checkpoint.Counter) bool {
	if counter.AddWork(1+len(value)) != nil {
		return false
	}
	if m.literals != nil {
		index := sort.Search(len(m.literals), func(index int) bool { return m.literals[index] >= string(value) })
		return (index < len(m.literals) && m.literals[index] == string(value)) == (m.Type == MatchRegexp)
	}
	if m.pattern == nil {
		return (string(value) == m.Value) == (m.Type == MatchEqual)
	}
	return m.pattern.MatchWithCheckpoints(value, counter) == (m.Type == MatchRegexp)
}

func (m Matcher) String() string { return m.Name + m.Type.String() + strconv.Quote(m.Value) }

// Selector is a conjunction of matchers. An empty selector matches every stream.
type Selector []Matcher

// Matches reports whether the stream key satisfies every matcher.
func (s Selector) Matches(key StreamKey) bool { return s.MatchesWithCheckpoints(key, nil) }

// MatchesWithCheckpoints is Matches, with checkpoints as in Matcher.MatchesWithCheckpoints.
func (s Selector) MatchesWithCheckpoints(key StreamKey, counter *checkpoint.Counter) bool {
	for i := range s {
		if !s[i].MatchesWithCheckpoints(key.Get(s[i].Name), counter) {
			return false
		}
	}
	return true
}

// Simplify returns an equivalent selector without the matchers that every value satisfies, and with an equality for each regular
// expression of one value. Only equalities narrow the keys to read.
func (s Selector) Simplify() (simplified Selector) {
	for _, matcher := range s {
		if matcher.Type == MatchRegexp && len(matcher.literals) == 1 {
			matcher = Matcher{Type: MatchEqual, Name: matcher.Name, Value: matcher.literals[0]}
		}
		if !matcher.MatchesEverything() {
			simplified = append(simplified, matcher)
		}
	}
	return simplified
}

// With returns the selector that has the matchers of s, and those of other that s lacks.
func (s Selector) With(other Selector) Selector { return slices.Concat(s, other.Without(s)) }

// Without returns the matchers of s that other lacks.
func (s Selector) Without(other Selector) Selector {
	return slices.DeleteFunc(slices.Clone(s), func(a Matcher) bool {
		return slices.ContainsFunc(other, func(b Matcher) bool {
			return a.Type == b.Type && a.Name == b.Name && a.Value == b.Value
		})
	})
}
