package textsearch

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
)

// Regexp tests whether a regular expression matches a substring of a line. It runs the expression only on lines
// that literals cannot decide.
type Regexp struct {
	// getExpression serves only the search for groups.
	getExpression func() *regexp.Regexp
	// size approximates the instructions of the expression.
	size int
	// tree is nil if size exceeds maxDirectSize.
	tree        *syntax.Regexp
	getDFA      func() *dfa
	requirement Requirement
	// sufficient, if not nil, proves a match. A line that matches without it satisfies escapes.
	sufficient, escapes *Clause
	hasAssertion        bool
}

// CompileRegexp compiles the alternation of pattern and others, which have the syntax of package regexp. Only a single pattern
// has groups.
func CompileRegexp(pattern string, others ...string) (*Regexp, error) {
	tree := &syntax.Regexp{Op: syntax.OpAlternate}
	var analysis summarizer
	for _, alternative := range append([]string{pattern}, others...) {
		parsed, err := syntax.Parse(alternative, syntax.Perl)
		if err != nil {
			return nil, err
		}
		tree.Sub = append(tree.Sub, parsed)
		// A letter that ignores case is up to three characters of a class.
		analysis.spareClassRunes += 3 * strings.Count(alternative, "|")
	}
	if len(others) == 0 {
		tree = tree.Sub[0]
	}
	trimmed := trimOptionalEnds(tree)
	summary := analysis.summarize(trimmed, 0)
	compiled := &Regexp{
		getExpression: sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) }),
		size:          MeasureTree(tree),
		getDFA:        sync.OnceValue(func() *dfa { return newDFA(trimmed) }),
		requirement:   omitCommonClauses(summary.getRequirement()),
		hasAssertion:  hasAssertion(tree),
	}
	if compiled.size <= maxDirectSize {
		compiled.tree = tree
	}
	if summary.isSufficient() {
		literals, escapes := summary.compileTerms()
		if compiled.escapes = NewClause(escapes...); len(escapes) == 0 && len(compiled.requirement) == 1 {
			compiled.sufficient = compiled.requirement[0]
		} else {
			compiled.sufficient = NewClause(literals...)
		}
	}
	return compiled, nil
}

// omitCommonClauses removes a clause such as "ms" if the first one is rare, since a search for it would exclude few more lines.
func omitCommonClauses(requirement Requirement) Requirement {
	const maxRareCost, minCommonCost = 1e-3, 4e-3
	if len(requirement) < 2 || requirement[0].estimateCost() > maxRareCost {
		return requirement
	}
	return slices.DeleteFunc(requirement, func(clause *Clause) bool { return clause.estimateCost() > minCommonCost })
}

// CompileAnchoredRegexp is CompileRegexp for a pattern that must match the whole text.
func CompileAnchoredRegexp(pattern string) (*Regexp, error) {
	if _, err := syntax.Parse(pattern, syntax.Perl); err != nil {
		return nil, err
	}
	if compiled, err := CompileRegexp(`\A(?:` + pattern + `)\z`); err == nil {
		return compiled, nil
	}
	// The pattern ends inside \Q, which has quoted the closing parenthesis.
	return CompileRegexp(`\A(?:` + pattern + `\E)\z`)
}

// trimOptionalEnds removes leading and trailing parts such as .*, which do not affect whether a substring matches.
func trimOptionalEnds(tree *syntax.Regexp) *syntax.Regexp {
	parts := []*syntax.Regexp{tree}
	if tree.Op == syntax.OpConcat {
		parts = tree.Sub
	}
	isOptional := func(part *syntax.Regexp) bool { return part.Op == syntax.OpStar || part.Op == syntax.OpQuest }
	for len(parts) > 0 && isOptional(parts[0]) {
		parts = parts[1:]
	}
	for len(parts) > 0 && isOptional(parts[len(parts)-1]) {
		parts = parts[:len(parts)-1]
	}
	if len(parts) == 1 && (parts[0].Op == syntax.OpAlternate || parts[0].Op == syntax.OpCapture) {
		trimmed := *parts[0]
		trimmed.Sub = nil
		for _, child := range parts[0].Sub {
			trimmed.Sub = append(trimmed.Sub, trimOptionalEnds(child))
		}
		return &trimmed
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return &syntax.Regexp{Op: syntax.OpConcat, Sub: parts}
}

// Match reports whether r matches a substring of line.
func (r *Regexp) Match(line []byte) bool { return r.MatchWithCheckpoints(line, nil) }

// Requirement returns literals that every matching line contains.
func (r *Regexp) Requirement() Requirement { return r.requirement }

// IsLiteral reports whether r matches exactly the lines that contain a literal of the one clause of its requirement, apart
// from the lines that contain one of GetFoldEscapes.
func (r *Regexp) IsLiteral() bool { return r.sufficient != nil && len(r.requirement) == 1 }

// MatchesEverything returns true only if r matches every line, as .* does.
func (r *Regexp) MatchesEverything() bool { return r.sufficient.Match(nil) }

// GetFoldEscapes returns the characters outside ASCII, such as the Kelvin sign, that match a letter of a literal r.
func (r *Regexp) GetFoldEscapes() *Clause { return r.escapes }

// MayHaveAssertion returns false only if no match of r depends on the text around it, as one of ^ or \b does.
func (r *Regexp) MayHaveAssertion() bool { return r.hasAssertion }

func hasAssertion(tree *syntax.Regexp) bool {
	return syntax.OpBeginLine <= tree.Op && tree.Op <= syntax.OpNoWordBoundary || slices.ContainsFunc(tree.Sub, hasAssertion)
}
