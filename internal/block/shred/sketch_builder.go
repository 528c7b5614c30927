package shred

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"ringlog/internal/block/frame"
)

const (
	// maxSketchValues bounds the grams and the IDs of a sketch. A column with more is mostly text that the encoder could not split.
	maxSketchValues = 512 << 10
	// A filter is halved while at most this percentage of its bits is set. A literal has several grams, but only one ID.
	gramFoldPercent, idFoldPercent = 35, 8
)

// stringEdges describes the fragments at both ends of some strings.
type stringEdges struct {
	first, last symbolSet
	mayBeEmpty  bool
}

// sketchBuilder is a call of BuildSketch.
type sketchBuilder struct {
	reader *Reader
	sketch *Sketch
	grams  []uint32
	ids    []*idNode
	// textBytes is the size of the text nodes so far. They are not read once it exceeds maxSketchValues.
	textBytes int
}

// BuildSketch reads the texts and the ID prefixes of c. The result is nil if those are too large.
func (c Column) BuildSketch() (*Sketch, error) {
	r := c.reader
	if len(r.directory) > maxSketchValues {
		return nil, r.err
	}
	b := sketchBuilder{reader: r, sketch: &Sketch{}, grams: r.sketchValues[:0]}
	b.addNode(c.root)
	if r.sketchValues = b.grams; r.err != nil || b.textBytes > maxSketchValues {
		return nil, r.err
	}
	b.sketch.grams = r.buildFilter(b.grams, gramFoldPercent)
	prefixes := r.sketchValues[:0]
	for _, n := range b.ids {
		if n.maxLength < b.sketch.maxLengths[n.getKind()] {
			continue
		}
		if len(prefixes)+n.count > maxSketchValues {
			return nil, r.err
		}
		for stored := r.loadChunk(n.storedPrefixes); len(stored) >= idPrefixBytes; stored = stored[idPrefixBytes:] {
			prefixes = append(prefixes, binary.LittleEndian.Uint32(stored))
		}
	}
	if b.sketch.idPrefixes = r.buildFilter(prefixes, idFoldPercent); r.err != nil {
		return nil, r.err
	}
	return b.sketch, nil
}

func (n *idNode) getKind() int {
	if n.flags&flagUUID != 0 {
		return kindUUID
	}
	return kindHexID
}

func (b *sketchBuilder) addNode(source node) stringEdges {
	resolved := b.reader.resolveNode(source)
	if b.reader.err != nil {
		return stringEdges{}
	}
	switch n := resolved.(type) {
	case *shapesNode:
		return b.addShapes(n)
	case *dictionaryNode:
		return b.addNode(n.entries.node)
	case *listNode:
		items := b.addNode(n.items.node)
		b.addFollowers(items.last, items.first)
		return items
	case *textNode:
		return b.addTexts(n)
	case *idNode:
		b.ids = append(b.ids, n)
		return b.addValues(n.getKind(), &n.leaf)
	case *numberNode:
		if n.clockSeparator != 0 {
			return b.addValues(kindClock, &n.leaf)
		}
		return b.addValues(kindNumber, &n.leaf)
	}
	b.reader.failf("a node has the type %T", resolved)
	return stringEdges{}
}

func (b *sketchBuilder) addValues(kind int, values *leaf) stringEdges {
	b.sketch.maxLengths[kind] = max(b.sketch.maxLengths[kind], values.maxLength)
	return stringEdges{1 << kind, 1 << kind, values.minLength == 0}
}

func (b *sketchBuilder) addTexts(n *textNode) (edges stringEdges) {
	if b.textBytes += max(n.packedBytes, int(n.stored.length)); b.textBytes > maxSketchValues || !n.load(b.reader) {
		return edges
	}
	for index := range n.count {
		edges.addAlternative(b.addText(n.strings.getString(index)))
	}
	b.reader.addWork(len(n.packed))
	return edges
}

func (b *sketchBuilder) addText(text []byte) stringEdges {
	if len(text) == 0 {
		return stringEdges{mayBeEmpty: true}
	}
	grams := b.grams
	for rest := text; len(rest) >= gramBytes; rest = rest[1:] {
		grams = append(grams, getGram(rest))
	}
	b.grams = grams
	return stringEdges{first: 1 << textSymbols[text[0]], last: 1 << textSymbols[text[len(text)-1]]}
}

func (b *sketchBuilder) addShapes(n *shapesNode) (edges stringEdges) {
	children := make([]stringEdges, len(n.children))
	for index := range children {
		children[index] = b.addNode(n.children[index].node)
	}
	pieces, followers := make([]stringEdges, len(n.pieces)), make([]symbolSet, len(n.pieces))
	for index := range pieces {
		p := &n.pieces[index]
		if pieces[index] = b.addText(p.Literal); p.child != nil {
			b.addFollowers(pieces[index].last, children[p.Field].first)
			pieces[index] = concatenateEdges(pieces[index], children[p.Field])
		}
	}
	for index := range n.shapes {
		suffix := stringEdges{mayBeEmpty: true}
		for _, pieceIndex := range slices.Backward(n.shapes[index].pieces) {
			followers[pieceIndex] |= suffix.first
			suffix = concatenateEdges(pieces[pieceIndex], suffix)
		}
		edges.addAlternative(suffix)
	}
	for index := range pieces {
		b.addFollowers(pieces[index].last, followers[index])
	}
	return edges
}

func (b *sketchBuilder) addFollowers(preceding, following symbolSet) {
	for ; preceding != 0; preceding &= preceding - 1 {
		b.sketch.followers[bits.TrailingZeros64(uint64(preceding))] |= following
	}
}

func (e *stringEdges) addAlternative(other stringEdges) {
	*e = stringEdges{e.first | other.first, e.last | other.last, e.mayBeEmpty || other.mayBeEmpty}
}

func concatenateEdges(left, right stringEdges) stringEdges {
	result := stringEdges{left.first, right.last, left.mayBeEmpty && right.mayBeEmpty}
	if left.mayBeEmpty {
		result.first |= right.first
	}
	if right.mayBeEmpty {
		result.last |= left.last
	}
	return result
}

// buildFilter fills a filter that suits distinct values, and then halves it while at most foldPercent of its bits are set.
func (r *Reader) buildFilter(values []uint32, foldPercent int) hashFilter {
	r.sketchFilter = frame.ResizeZeroed(r.sketchFilter, 1<<bits.Len(uint(len(values)*100/foldPercent/64)))
	filter := hashFilter(r.sketchFilter)
	for _, value := range values {
		index, mask := filter.locateValue(value)
		filter[index] |= mask
	}
	for r.addWork(len(values)); len(filter) > 1; filter = filter[:len(filter)/2] {
		setCount := 0
		for _, word := range filter {
			setCount += bits.OnesCount64(word)
		}
		if setCount*100 > foldPercent*64*len(filter) {
			break
		}
		for index, word := range filter[len(filter)/2:] {
			filter[index] |= word
		}
	}
	return slices.Clone(filter)
}
