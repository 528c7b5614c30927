package textsearch

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"ringlog/internal/sched/checkpoint"
)

// The states of an expression take at most about minStateBytes, plus stateBytesPerInstruction for each of its instructions.
const (
	minStateBytes            = 128 << 10
	stateBytesPerInstruction = 128
)

// A state is the index of its first transition. Those below stateStart have none.
const (
	stateUnknown = iota
	stateMatched
	stateDead
	stateStart
)

// stateCache holds the states of a dfa that have been reached, and drops all when it is full. It serves one goroutine at a time.
//
// A state of the subset construction is described by its key: one byte with the previous character as reduceContext gives it,
// which is -1 at the start of the text, and then the instructions that follow that character, as ascending little-endian uint32.
type stateCache struct {
	*dfa
	transitions []uint32
	// keys is in the order of the states, and states is its inverse.
	keys   []string
	states map[string]uint32
	// startSteps holds the results of advanceThreads for a match that starts at a character. In a list, those take most of the work.
	startSteps map[[2]rune]step
	usedBytes  int

	// visits[i] == visit if the running call of advanceThreads has reached instruction i.
	visits                []uint64
	visit                 uint64
	pending, instructions []uint32
	key                   []byte
}

// step is the effect of a character on some threads.
type step struct {
	isMatch      bool
	instructions []uint32
}

func newStateCache(d *dfa) *stateCache {
	c := &stateCache{dfa: d, states: map[string]uint32{}, startSteps: map[[2]rune]step{}, visits: make([]uint64, len(d.program.Inst))}
	c.clearStates()
	return c
}

func (c *stateCache) clearStates() {
	c.transitions, c.keys, c.usedBytes = append(c.transitions[:0], make([]uint32, stateStart)...), c.keys[:0], 0
	clear(c.states)
	clear(c.startSteps)
	c.getState([]byte{0xff})
}

func (c *stateCache) getState(key []byte) uint32 {
	const stateOverheadBytes = 48
	state, exists := c.states[string(key)]
	if !exists {
		state, c.keys = uint32(len(c.transitions)), append(c.keys, string(key))
		c.states[c.keys[len(c.keys)-1]] = state
		c.transitions = append(c.transitions, make([]uint32, len(c.representatives))...)
		c.usedBytes += len(key) + 4*len(c.representatives) + stateOverheadBytes
	}
	return state
}

func (c *stateCache) matchText(text []byte, counter *checkpoint.Counter) bool {
	state, transitions, asciiClasses := uint32(stateStart), c.transitions, &c.asciiClasses
	for index := 0; ; {
		var class uint32
		switch {
		case index >= len(text):
			class = uint32(len(c.representatives) - 1)
		case text[index] < utf8.RuneSelf:
			class = asciiClasses[text[index]]
			index++
		default:
			character, size := utf8.DecodeRune(text[index:])
			class = c.getClass(character)
			index += size
		}
		next := transitions[state+class]
		if next < stateStart {
			if next == stateUnknown {
				next = c.addTransition(state, class, counter)
				transitions = c.transitions
			}
			if next < stateStart || counter.Err() != nil {
				return next == stateMatched
			}
		}
		state = next
	}
}

// addTransition returns the state after state reads a character of class. It may invalidate all other states.
func (c *stateCache) addTransition(state, class uint32, counter *checkpoint.Counter) (next uint32) {
	key, character := c.keys[int(state-stateStart)/len(c.representatives)], c.representatives[class]
	previous := rune(int8(key[0]))
	// A new match may start at every position.
	started, isKnown := c.startSteps[[2]rune{previous, character}]
	if !isKnown {
		c.pending = append(c.pending[:0], uint32(c.program.Start))
		started = c.advanceThreads(nil, previous, character, counter)
		c.startSteps[[2]rune{previous, character}], c.usedBytes = started, c.usedBytes+4*cap(started.instructions)
	}
	c.pending = c.pending[:0]
	for rest := key[1:]; len(rest) > 0; rest = rest[4:] {
		c.pending = append(c.pending, binary.LittleEndian.Uint32([]byte(rest[:4])))
	}
	continued := c.advanceThreads(append(c.instructions[:0], started.instructions...), previous, character, counter)
	c.instructions = continued.instructions
	switch {
	case started.isMatch || continued.isMatch:
		next = stateMatched
	case character < 0 || len(c.instructions) == 0 && c.program.StartCond()&syntax.EmptyBeginText != 0:
		next = stateDead
	default:
		slices.Sort(c.instructions)
		c.key = append(c.key[:0], byte(c.reduceContext(character)))
		for _, instruction := range slices.Compact(c.instructions) {
			c.key = binary.LittleEndian.AppendUint32(c.key, instruction)
		}
		_ = counter.AddWork(len(c.key) + len(c.representatives)) // matchText tests the error.
		if c.usedBytes > minStateBytes+stateBytesPerInstruction*len(c.visits) {
			c.clearStates()
			return c.getState(c.key)
		}
		next = c.getState(c.key)
	}
	c.transitions[state+class] = next
	return next
}

// advanceThreads appends the instructions that follow character in the threads of c.pending to next.
func (c *stateCache) advanceThreads(next []uint32, previous, character rune, counter *checkpoint.Counter) step {
	c.visit++
	context, work := syntax.EmptyOpContext(previous, character), 0
	defer func() { _ = counter.AddWork(work) }() // matchText tests the error.
	for ; len(c.pending) > 0; work++ {
		index := c.pending[len(c.pending)-1]
		if c.pending = c.pending[:len(c.pending)-1]; c.visits[index] == c.visit {
			continue
		}
		c.visits[index] = c.visit
		switch instruction := &c.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return step{true, next}
		case syntax.InstAlt, syntax.InstAltMatch:
			c.pending = append(c.pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			c.pending = append(c.pending, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^context == 0 {
				c.pending = append(c.pending, instruction.Out)
			}
		default:
			if consumesCharacter(instruction) && instruction.MatchRune(character) {
				next = append(next, instruction.Out)
			}
		}
	}
	return step{false, next}
}
