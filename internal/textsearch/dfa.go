package textsearch

import (
	"encoding/binary"
	"maps"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"ringlog/internal/sched/checkpoint"
)

// maxClassWork bounds the tests of characters against instructions that find the classes of a dfa.
const maxClassWork = 1 << 19

// dfa is a deterministic automaton that tests whether a regular expression matches a substring, with one table
// lookup for each character. It builds only the states that its texts reach, so an expression may have any size.
type dfa struct {
	program      *syntax.Prog
	hasAssertion bool
	// Characters of one class are equivalent. The characters from bounds[i] up to bounds[i+1] have the class classes[i].
	bounds       []rune
	classes      []uint32
	asciiClasses [utf8.RuneSelf]uint32
	// representatives holds a character of each class, and then -1 for the class of the end of the text.
	representatives []rune
	// prefix starts every match.
	prefix *Literal

	// mutex guards idleCaches. A sync.Pool would build the states again for each CPU, and after garbage collections.
	mutex      sync.Mutex
	idleCaches []*stateCache
}

func newDFA(tree *syntax.Regexp) *dfa {
	program, _ := syntax.Compile(tree.Simplify()) // It never fails.
	d := &dfa{program: program, hasAssertion: hasAssertion(tree), prefix: NewLiteral("")}
	if !d.hasAssertion {
		prefix, _ := program.Prefix()
		d.prefix = NewLiteral(prefix)
	}
	d.assignClasses()
	return d
}

func (d *dfa) getClass(character rune) uint32 {
	index, isBound := slices.BinarySearch(d.bounds, character)
	if !isBound {
		index--
	}
	return d.classes[index]
}

// match reports whether the expression matches a substring of line. Its result is void once counter has an error.
func (d *dfa) match(line []byte, counter *checkpoint.Counter) bool {
	index := d.prefix.Index(line)
	if counter.AddWork(len(line)) != nil || index < 0 {
		return false
	}
	var cache *stateCache
	d.mutex.Lock()
	if last := len(d.idleCaches) - 1; last >= 0 {
		cache, d.idleCaches = d.idleCaches[last], d.idleCaches[:last]
	}
	d.mutex.Unlock()
	if cache == nil {
		cache = newStateCache(d)
	}
	isMatch := cache.matchText(line[index:], counter)
	d.mutex.Lock()
	d.idleCaches = append(d.idleCaches, cache)
	d.mutex.Unlock()
	return isMatch
}

func consumesCharacter(instruction *syntax.Inst) bool {
	return instruction.Op == syntax.InstRune || instruction.Op == syntax.InstRune1 ||
		instruction.Op == syntax.InstRuneAny || instruction.Op == syntax.InstRuneAnyNotNL
}

// listDistinctTests returns the instructions that consume a character, without most repetitions.
func (d *dfa) listDistinctTests() (tests []*syntax.Inst) {
	// The copies of a repeated class share their ranges.
	type testKey struct {
		ranges    *rune
		character rune
		flags     uint32
	}
	isListed := map[testKey]bool{}
	for index := range d.program.Inst {
		instruction := &d.program.Inst[index]
		if !consumesCharacter(instruction) || len(instruction.Rune) == 0 {
			continue
		}
		key := testKey{character: instruction.Rune[0], flags: instruction.Arg}
		if len(instruction.Rune) > 1 {
			key.ranges = &instruction.Rune[0]
		}
		if !isListed[key] {
			isListed[key], tests = true, append(tests, instruction)
		}
	}
	return tests
}

// assignClasses partitions the characters by what accepts them. If that is too much work, each range is a class.
func (d *dfa) assignClasses() {
	bounds, tests := map[rune]bool{0: true}, d.listDistinctTests()
	addRanges := func(ranges ...rune) {
		for pair := range slices.Chunk(ranges, 2) {
			bounds[pair[0]], bounds[pair[1]+1] = true, true
		}
	}
	addRanges('\n', '\n', '0', '9', 'A', 'Z', '_', '_', 'a', 'z')
	for _, instruction := range tests {
		if len(instruction.Rune) == 1 {
			character := instruction.Rune[0]
			addRanges(character, character)
			for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
				addRanges(other, other)
			}
		} else {
			addRanges(instruction.Rune...)
		}
	}
	d.bounds = slices.Sorted(maps.Keys(bounds))
	classes := map[string]uint32{}
	for _, character := range d.bounds {
		signature := binary.AppendUvarint(nil, uint64(character))
		if len(d.bounds)*len(tests) <= maxClassWork {
			signature = append(signature[:0], byte(d.reduceContext(character)))
			for index, instruction := range tests {
				if instruction.MatchRune(character) {
					signature = binary.AppendUvarint(signature, uint64(index))
				}
			}
		}
		if _, exists := classes[string(signature)]; !exists {
			classes[string(signature)] = uint32(len(d.representatives))
			d.representatives = append(d.representatives, character)
		}
		d.classes = append(d.classes, classes[string(signature)])
	}
	for character := range d.asciiClasses {
		d.asciiClasses[character] = d.getClass(rune(character))
	}
	d.representatives = append(d.representatives, -1)
}

// reduceContext maps characters that no assertion distinguishes to one value.
func (d *dfa) reduceContext(character rune) rune {
	switch {
	case !d.hasAssertion:
		return -1
	case character == '\n':
		return '\n'
	case syntax.IsWordChar(character):
		return 'a'
	}
	return ' '
}
