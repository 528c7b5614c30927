package textsearch

import (
	"io"
	"regexp/syntax"
	"unicode/utf8"

	"ringlog/internal/sched/checkpoint"
)

// maxUninterruptedWork bounds the product of an expression's size and a line's length that package regexp gets in one call.
// Its time can be proportional to that product, which reaches minutes.
const maxUninterruptedWork = 1 << 18

// MatchWithCheckpoints is Match, but yields through counter within a line. Its result is void once counter has an error.
func (r *Regexp) MatchWithCheckpoints(line []byte, counter *checkpoint.Counter) bool {
	if r.sufficient != nil {
		return r.sufficient.Match(line) || r.escapes.Match(line) && r.getDFA().match(line, counter)
	}
	return r.requirement.Match(line) && r.getDFA().match(line, counter)
}

// FindSubmatchIndex is that of package regexp, with checkpoints as in MatchWithCheckpoints.
func (r *Regexp) FindSubmatchIndex(line []byte, counter *checkpoint.Counter) []int {
	// Each step of a thread copies its groups.
	workPerByte := r.size * (1 + r.getExpression().NumSubexp()/16)
	if work := workPerByte * len(line); work <= maxUninterruptedWork && counter.AddWork(work) == nil {
		return r.getExpression().FindSubmatchIndex(line)
	}
	return r.getExpression().FindReaderSubmatchIndex(&countingReader{line, workPerByte, counter})
}

// countingReader reads text, and ends early once counter has an error.
type countingReader struct {
	text             []byte
	workPerCharacter int
	counter          *checkpoint.Counter
}

func (r *countingReader) ReadRune() (character rune, size int, err error) {
	if len(r.text) == 0 || r.counter.AddWork(r.workPerCharacter) != nil {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRune(r.text)
	r.text = r.text[size:]
	return character, size, nil
}

// MeasureTree approximates the instructions to which tree compiles.
func MeasureTree(tree *syntax.Regexp) int {
	size := 1
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, child := range tree.Sub {
		size += MeasureTree(child)
	}
	if tree.Op == syntax.OpRepeat {
		size *= max(tree.Min, tree.Max, 1)
	}
	return size
}
