package shred

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxSketchValues bounds the keys of each filter. A column with more is mostly text that the encoder could not split.
const maxSketchValues = 512 << 10

// SketchSections is what Column.BuildSketch may read.
const SketchSections SectionSet = 1<<SectionDirectory | 1<<SectionIDPrefixes | 1<<SectionText | 1<<SectionListText

// stringEdges describes the fragments at both ends of some strings.
type stringEdges struct {
	first, last symbolSet
	mayBeEmpty  bool
}

// sketchBuilder is a call of BuildSketch.
type sketchBuilder struct {
	reader *Reader
	sketch *Sketch
	// followers becomes Sketch.followers.
	followers [symbolCount]symbolSet
	grams     []uint32
	ids       []*idNode
	// textBytes is the size of the text nodes so far. They are not read once it exceeds maxSketchValues.
	textBytes int
}

// BuildSketch reads the texts and the ID prefixes of c. text is either empty or the concatenation of all strings of c,
// and then gives the sketch a phrase filter. The sketch omits each filter that would be too large.
func (c Column) BuildSketch(text []byte) (*Sketch, error) {
	r := c.reader
	b := sketchBuilder{reader: r, sketch: &Sketch{}, grams: r.sketchValues[:0]}
	if len(r.directory) <= maxSketchValues {
		b.addNode(c.root)
		if r.sketchValues = b.grams; b.textBytes <= maxSketchValues {
			b.finishFragments()
		}
	}
	if len(text) > 0 && r.addWork(len(text)) {
		// A window that spans two strings only adds a false positive.
		if r.sketchValues = appendNewWindowKeys(r.sketchValues[:0], text); len(r.sketchValues) <= maxSketchValues {
			b.sketch.phrases = r.buildFilter(r.sketchValues, phraseFormat)
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return b.sketch, nil
}

// finishFragments follows the visit of all nodes.
func (b *sketchBuilder) finishFragments() {
	r, sketch := b.reader, b.sketch
	sketch.followers = make([]byte, 0, symbolCount*symbolSetBytes)
	for _, followers := range b.followers {
		sketch.followers = binary.LittleEndian.AppendUint64(sketch.followers, uint64(followers))
	}
	sketch.grams = r.buildFilter(b.grams, gramFormat)
	prefixes := r.sketchValues[:0]
	for _, n := range b.ids {
		if n.maxLength < sketch.maxLengths[n.getKind()] {
			continue
		}
		if len(prefixes)+n.count > maxSketchValues {
			return
		}
		for stored := r.loadChunk(n.storedPrefixes); len(stored) >= idPrefixBytes; stored = stored[idPrefixBytes:] {
			prefixes = append(prefixes, binary.LittleEndian.Uint32(stored))
		}
	}
	sketch.idPrefixes = r.buildFilter(prefixes, idFormat)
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
	if len(text) >= gramBytes {
		grams = append(grams, getStartKey(text), getEndKey(text))
	}
	if len(text) <= maxWholeBytes {
		grams = append(grams, getWholeKey(text))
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
		b.followers[bits.TrailingZeros64(uint64(preceding))] |= following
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
