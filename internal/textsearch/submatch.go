package textsearch

import (
	"bytes"
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/sched/checkpoint"
)

// An expression that parses a log line is mostly literals and repeated character classes, and needs little backtracking.
// Package regexp spends tens of nanoseconds on each byte of such a match. A SubmatchFinder consumes a repetition in one
// loop, and tries the alternatives in the same order, so it finds the same groups. It leaves to package regexp any line that
// is not ASCII, any repeated group, and any match that exceeds its budget. Its time is therefore linear too.
const (
	// maxDirectSize bounds the expression, and with it the depth of the recursion.
	maxDirectSize = 1024
	budgetPerByte = 8
)

// SubmatchFinder finds the groups of a Regexp. It serves one goroutine.
type SubmatchFinder struct {
	regexp *Regexp
	// matchFrom is nil if the expression is not supported.
	matchFrom continuation
	prefix    []byte

	line   []byte
	bounds []int
	budget int
}

// continuation reports whether the rest of an expression matches from position on.
type continuation func(position int) bool

// NewSubmatchFinder returns a finder of the groups of r.
func (r *Regexp) NewSubmatchFinder() *SubmatchFinder {
	prefix, _ := r.getExpression().LiteralPrefix()
	f := &SubmatchFinder{regexp: r, prefix: []byte(prefix), bounds: make([]int, 2*r.getExpression().NumSubexp()+2)}
	if r.tree != nil {
		f.matchFrom = f.compileBound(0, f.compileTree(r.tree, f.compileBound(1, func(int) bool { return true })))
	}
	return f
}

// FindSubmatchIndex is that of package regexp, with checkpoints as in Regexp.MatchWithCheckpoints. The result is valid until
// the next call.
func (f *SubmatchFinder) FindSubmatchIndex(line []byte, counter *checkpoint.Counter) []int {
	if f.matchFrom != nil && isASCII(line) && counter.AddWork(len(line)) == nil {
		if len(f.prefix) == 0 && !f.regexp.requirement.Match(line) {
			return nil
		}
		if bounds := f.findDirectly(line); f.budget >= 0 {
			return bounds
		}
	}
	if !f.regexp.MatchWithCheckpoints(line, counter) {
		return nil
	}
	return f.regexp.FindSubmatchIndex(line, counter)
}

// findDirectly returns a result that is void if f.budget is negative.
func (f *SubmatchFinder) findDirectly(line []byte) []int {
	f.line = line
	f.budget = budgetPerByte*len(line) + f.regexp.size
	for index := range f.bounds {
		f.bounds[index] = -1
	}
	for start := 0; start <= len(line) && f.spendBudget(1); start++ {
		offset := bytes.Index(line[start:], f.prefix)
		if offset < 0 {
			break
		}
		if start += offset; f.matchFrom(start) {
			return f.bounds
		}
	}
	return nil
}

func (f *SubmatchFinder) spendBudget(cost int) bool {
	f.budget -= cost
	return f.budget >= 0
}

func isASCII(text []byte) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	for _, character := range text {
		union |= uint64(character)
	}
	return union&0x8080808080808080 == 0
}

// compileTree returns the continuation that matches tree and then next. Like the other compile methods, it returns nil if
// next is nil, or for an unsupported operator.
func (f *SubmatchFinder) compileTree(tree *syntax.Regexp, next continuation) continuation {
	if next == nil {
		return nil
	}
	switch tree.Op {
	case syntax.OpEmptyMatch, syntax.OpConcat:
		for _, part := range slices.Backward(tree.Sub) {
			next = f.compileTree(part, next)
		}
		return next
	case syntax.OpCapture:
		return f.compileBound(2*tree.Cap, f.compileTree(tree.Sub[0], f.compileBound(2*tree.Cap+1, next)))
	case syntax.OpAlternate:
		return f.compileAlternatives(tree.Sub, next)
	case syntax.OpQuest:
		alternatives := []*syntax.Regexp{tree.Sub[0], {Op: syntax.OpEmptyMatch}}
		if tree.Flags&syntax.NonGreedy != 0 {
			slices.Reverse(alternatives)
		}
		return f.compileAlternatives(alternatives, next)
	case syntax.OpBeginText:
		return func(position int) bool { return position == 0 && next(position) }
	case syntax.OpEndText:
		return func(position int) bool { return position == len(f.line) && next(position) }
	case syntax.OpLiteral:
		return f.compileLiteral(tree, next)
	case syntax.OpStar:
		return f.compileRepetition(tree.Sub[0], 0, -1, tree.Flags, next)
	case syntax.OpPlus:
		return f.compileRepetition(tree.Sub[0], 1, -1, tree.Flags, next)
	case syntax.OpRepeat:
		return f.compileRepetition(tree.Sub[0], tree.Min, tree.Max, tree.Flags, next)
	default:
		return f.compileRepetition(tree, 1, 1, 0, next)
	}
}

// compileBound records the position as f.bounds[index].
func (f *SubmatchFinder) compileBound(index int, next continuation) continuation {
	if next == nil {
		return nil
	}
	return func(position int) bool {
		// No group repeats, so only the path that succeeds needs to set it.
		isMatch := f.spendBudget(1) && next(position)
		if isMatch {
			f.bounds[index] = position
		}
		return isMatch
	}
}

func (f *SubmatchFinder) compileAlternatives(trees []*syntax.Regexp, next continuation) continuation {
	alternatives := make([]continuation, len(trees))
	for index, tree := range trees {
		if alternatives[index] = f.compileTree(tree, next); alternatives[index] == nil {
			return nil
		}
	}
	return func(position int) bool {
		return slices.ContainsFunc(alternatives, func(alternative continuation) bool { return f.spendBudget(1) && alternative(position) })
	}
}

func (f *SubmatchFinder) compileLiteral(tree *syntax.Regexp, next continuation) continuation {
	if tree.Flags&syntax.FoldCase != 0 {
		for _, character := range slices.Backward(tree.Rune) {
			next = f.compileRepetition(&syntax.Regexp{Op: syntax.OpLiteral, Flags: tree.Flags, Rune: []rune{character}}, 1, 1, 0, next)
		}
		return next
	}
	text := []byte(string(tree.Rune))
	return func(position int) bool {
		return bytes.HasPrefix(f.line[position:], text) && f.spendBudget(1) && next(position+len(text))
	}
}

// compileRepetition matches from minCount to maxCount characters of class. A negative maxCount is no limit.
func (f *SubmatchFinder) compileRepetition(class *syntax.Regexp, minCount, maxCount int, flags syntax.Flags, next continuation) continuation {
	isMember := listMembers(class)
	if isMember == nil {
		return nil
	}
	isGreedy := flags&syntax.NonGreedy == 0
	return func(position int) bool {
		text, count := f.line[position:], 0
		if maxCount >= 0 && maxCount < len(text) {
			text = text[:maxCount]
		}
		for count < len(text) && isMember[text[count]] && (isGreedy || count < minCount) {
			count++
		}
		for f.budget -= count; count >= minCount && f.spendBudget(1); {
			switch {
			case next(position + count):
				return true
			case isGreedy:
				count--
			case count < len(text) && isMember[text[count]]:
				count++
			default:
				return false
			}
		}
		return false
	}
}

// listMembers returns whether class matches each ASCII byte, or nil unless class matches exactly one character.
func listMembers(class *syntax.Regexp) *[256]bool {
	var ranges []rune
	switch {
	case class.Op == syntax.OpCharClass:
		ranges = class.Rune
	case class.Op == syntax.OpAnyChar:
		ranges = []rune{0, unicode.MaxRune}
	case class.Op == syntax.OpAnyCharNotNL:
		ranges = []rune{0, '\n' - 1, '\n' + 1, unicode.MaxRune}
	case class.Op == syntax.OpLiteral && len(class.Rune) == 1:
		ranges = []rune{class.Rune[0], class.Rune[0]}
		for other := unicode.SimpleFold(ranges[0]); class.Flags&syntax.FoldCase != 0 && other != ranges[0]; other = unicode.SimpleFold(other) {
			ranges = append(ranges, other, other)
		}
	default:
		return nil
	}
	var isMember [256]bool
	for ; len(ranges) > 0; ranges = ranges[2:] {
		for character := ranges[0]; character <= ranges[1] && character < utf8.RuneSelf; character++ {
			isMember[character] = true
		}
	}
	return &isMember
}
