package model

import (
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strconv"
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
	pattern  *regexp.Regexp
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
	pattern, err := regexp.Compile(value)
	if err != nil {
		return Matcher{}, fmt.Errorf("invalid regular expression for label %s: %w", name, err)
	}
	// The leftmost-longest match spans the whole value whenever any match does.
	pattern.Longest()
	matcher.pattern = pattern
	return matcher, nil
}

// Matches reports whether the label value satisfies m.
func (m Matcher) Matches(value []byte) bool {
	if m.literals != nil {
		index := sort.Search(len(m.literals), func(index int) bool { return m.literals[index] >= string(value) })
		return (index < len(m.literals) && m.literals[index] == string(value)) == (m.Type == MatchRegexp)
	}
	if m.pattern == nil {
		return (string(value) == m.Value) == (m.Type == MatchEqual)
	}
	if prefix, _ := m.pattern.LiteralPrefix(); len(value) < len(prefix) || string(value[:len(prefix)]) != prefix {
		return false
	}
	span := m.pattern.FindIndex(value)
	return (span != nil && span[0] == 0 && span[1] == len(value)) == (m.Type == MatchRegexp)
}

func (m Matcher) String() string { return m.Name + m.Type.String() + strconv.Quote(m.Value) }

// Selector is a conjunction of matchers. An empty selector matches every stream.
type Selector []Matcher

// Matches reports whether the stream key satisfies every matcher.
func (s Selector) Matches(key StreamKey) bool {
	for i := range s {
		if !s[i].Matches(key.Get(s[i].Name)) {
			return false
		}
	}
	return true
}
