package textsearch

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// maxSeparateLiterals is the number of similar literals up to which a pass for each is faster than one of a literalSet.
const maxSeparateLiterals = 8

// maxSetLiteralBytes bounds the comparisons of a literalSet for each byte of a text. The search for one literal is linear at any length.
const maxSetLiteralBytes = 512

// Clause holds for a text that contains at least one of its literals, of which it may have any number. The nil clause has none.
type Clause struct {
	literals  []*Literal
	getPasses func() passes
}

// passes divides the literals of a clause among the searches for them.
type passes struct {
	literals []*Literal
	sets     []*literalSet
}

// NewClause returns nil if there is no literal.
func NewClause(literals ...*Literal) *Clause {
	if len(literals) == 0 {
		return nil
	}
	if len(literals) > 1 {
		type literalKey struct {
			text        string
			ignoresCase bool
		}
		isListed := make(map[literalKey]bool, len(literals))
		literals = slices.DeleteFunc(slices.Clone(literals), func(literal *Literal) (isRepeated bool) {
			key := literalKey{string(literal.text), literal.ignoresCase}
			isRepeated, isListed[key] = isListed[key], true
			return isRepeated
		})
	}
	return &Clause{literals, sync.OnceValue(func() passes { return planPasses(literals) })}
}

// planPasses groups literals by their length, because the shortest literal of a set limits its speed and its selectivity.
func planPasses(literals []*Literal) (result passes) {
	var exact, folded [maxWindowBytes + 2][]*Literal
	for _, literal := range literals {
		if len(literal.text) > maxSetLiteralBytes {
			result.literals = append(result.literals, literal)
			continue
		}
		groups, index := &exact, min(len(literal.text), maxWindowBytes)
		if literal.ignoresCase {
			groups = &folded
		}
		if len(literal.text) >= maxWindowBytes+maxStride-1 {
			index++
		}
		groups[index] = append(groups[index], literal)
	}
	for _, group := range slices.Concat(exact[:], folded[:]) {
		if len(group) > maxSeparateLiterals {
			result.sets = append(result.sets, newLiteralSet(group))
		} else {
			result.literals = append(result.literals, group...)
		}
	}
	return result
}

// GetLiterals returns the distinct literals of c. The caller must not modify the result.
func (c *Clause) GetLiterals() []*Literal {
	if c == nil {
		return nil
	}
	return c.literals
}

// Match reports whether c holds for line.
func (c *Clause) Match(line []byte) bool {
	if c == nil {
		return false
	}
	planned := passes{literals: c.literals}
	if len(c.literals) > maxSeparateLiterals {
		planned = c.getPasses()
	}
	for _, literal := range planned.literals {
		if literal.Match(line) {
			return true
		}
	}
	return planned.matchSets(line)
}

func (p passes) matchSets(line []byte) bool {
	return slices.ContainsFunc(p.sets, func(set *literalSet) bool { return set.Match(line) })
}

// Requirement returns the requirement of a line for which c holds.
func (c *Clause) Requirement() Requirement {
	if c == nil || slices.ContainsFunc(c.literals, func(literal *Literal) bool { return len(literal.text) == 0 }) {
		return nil
	}
	return Requirement{c}
}

// estimateCost returns a figure that grows with the passes of c and with the share of lines that it lets through.
func (c *Clause) estimateCost() float64 {
	const passCost = 1e-4
	cost := passCost * float64(min(len(c.literals), maxSeparateLiterals))
	for _, literal := range c.literals {
		bitCount := 0.0
		for _, character := range literal.text {
			bitCount += 1 + float64(getRarity(character))/32
		}
		cost += math.Exp2(-bitCount)
	}
	return cost
}

// Requirement is a list of clauses that all hold for every matching line, the most selective first. An empty
// requirement says nothing about a line.
type Requirement []*Clause

// RequireAll returns the requirement of a line that satisfies all of requirements.
func RequireAll(requirements ...Requirement) Requirement {
	const maxClauses = 3
	type rankedClause struct {
		clause *Clause
		cost   float64
	}
	var ranked []rankedClause
	for _, clause := range slices.Concat(requirements...) {
		ranked = append(ranked, rankedClause{clause, clause.estimateCost()})
	}
	slices.SortStableFunc(ranked, func(a, b rankedClause) int { return cmp.Compare(a.cost, b.cost) })
	var result Requirement
	for _, item := range ranked[:min(len(ranked), maxClauses)] {
		result = append(result, item.clause)
	}
	return result
}

// RequireAny returns the requirement of a line that satisfies at least one of requirements.
func RequireAny(requirements ...Requirement) Requirement {
	if len(requirements) == 1 {
		return requirements[0]
	}
	var literals []*Literal
	for _, requirement := range requirements {
		if len(requirement) == 0 {
			return nil
		}
		literals = append(literals, requirement[0].literals...)
	}
	return NewClause(literals...).Requirement()
}

// Requirement returns the requirement of a line that contains l.
func (l *Literal) Requirement() Requirement { return NewClause(l).Requirement() }

// Match reports whether every clause holds for line.
func (r Requirement) Match(line []byte) bool {
	for _, clause := range r {
		if !clause.Match(line) {
			return false
		}
	}
	return true
}
