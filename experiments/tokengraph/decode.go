package tokengraph

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
	"strconv"
)

// copyBytes is the size of the fixed-length copy that replaces a call of memmove for short texts.
const copyBytes = 32

// span is a range of Decoder.text.
type span struct{ start, end uint32 }

type decodedToken struct {
	literal span
	// column is nil if the token ends a line.
	column *[]span
	// successors holds the distinct successors. ranks selects one for each use, and is empty if there is only one.
	successors, ranks []int64
}

// Decoder holds reusable buffers. Its results are valid until its next call.
type Decoder struct {
	reader
	// text holds all decoded literals, values and lines.
	text, directory []byte
	spans           arena[span]
	timestamps      []int64
	offsets         []uint32
}

func (d *Decoder) openBlock(block []byte, timestamps []int64) {
	d.openSections(block)
	d.text = d.text[:0]
	d.spans.used = 0
	d.timestamps = timestamps
}

// Decode returns the lines of block. timestamps must be those that Encode received.
func (d *Decoder) Decode(block []byte, timestamps []int64) Lines {
	d.openBlock(block, timestamps)
	lines := d.readLines(len(timestamps))
	d.offsets = append(d.offsets[:0], 0)
	for _, line := range lines {
		d.offsets = append(d.offsets, line.end-lines[0].start)
	}
	return Lines{d.text[len(d.text)-int(d.offsets[len(lines)]):], d.offsets, timestamps}
}

// VisitField calls visit with each value of the named fields, and decodes no other column. The name of a JSON field is
// its path, such as ".http.status"; that of a logfmt field is its key. Values are not unescaped or mapped to rows.
func (d *Decoder) VisitField(block []byte, timestamps []int64, names []string, visit func([]byte)) {
	d.openBlock(block, timestamps)
	d.seekColumns(names, func() {
		for _, v := range d.readColumn() {
			visit(d.text[v.start:v.end])
		}
	})
}

// seekColumns positions d at the start of each column with one of names, and calls read.
func (d *Decoder) seekColumns(names []string, read func()) {
	d.directory = mustSucceed(zstdDecoder.DecodeAll(d.sections[sectionDirectory], d.directory[:0]))
	positions := d.sections
	for directory := cursor(d.directory); len(directory) > 0; {
		name := directory.readSlice()
		for index := range positions {
			if index != sectionDirectory {
				positions[index].readBytes(directory.readCount())
			}
		}
		if slices.Contains(names, string(name)) {
			d.sections = positions
			read()
		}
	}
}

// MayContainWord reports whether a line of block may contain the word that contains searches for. It searches the
// literals and the texts only, so the word must consist of letters, with one from g to z at both ends, and must not
// have 8 consecutive letters from a to f.
func (d *Decoder) MayContainWord(block []byte, contains func(text []byte) bool) bool {
	d.openBlock(block, nil)
	for texts := d.sections[sectionText]; len(texts) > 0; {
		d.text = mustSucceed(zstdDecoder.DecodeAll(texts.readSlice(), d.text))
	}
	return contains(d.header) || contains(d.text)
}

// MayContainID reports whether a line of block may contain id, which is a UUID or 32 lower-case hexadecimal digits. It
// also returns an upper bound on the bytes of block that it read.
func (d *Decoder) MayContainID(block []byte, timestamps []int64, id []byte) (mayContain bool, readBytes int) {
	var prefix [idPrefixBytes]byte
	decodeHex(prefix[:], id)
	input := cursor(block[1:])
	mayContain = bytes.Contains(input.readSlice(), prefix[:])
	if hasLooseID := block[0] != 0; mayContain || !hasLooseID {
		return mayContain, len(block) - len(input)
	}
	d.openBlock(block, timestamps)
	start := d.sections
	d.readCount() // The counts of tokens and of columns precede the literals.
	d.readCount()
	d.readText()
	d.sections = start
	d.seekColumns([]string{looseIDName}, func() { d.readValues() })
	return bytes.Contains(d.text, id), len(block)
}

func (d *Decoder) readLines(lineCount int) []span {
	tokens := make([]decodedToken, d.readCount())
	columns := make([][]span, d.readCount())
	position := d.readText().start
	var pooled []*decodedToken
	var pooledCounts []int
	columnIndex := int64(0)
	for index := range tokens {
		current, descriptor := &tokens[index], d.readCount()
		current.literal = span{position, position + uint32(descriptor>>2)}
		position = current.literal.end
		if descriptor&3 == successorsNone {
			continue
		}
		columnIndex += d.readSigned()
		current.column = &columns[columnIndex]
		if descriptor&3 == successorsOwn {
			current.successors, current.ranks = d.readSuccessors(int64(index))
		} else {
			pooled = append(pooled, current)
			pooledCounts = append(pooledCounts, d.readCount())
		}
	}
	successors, ranks := d.readSuccessors(0)
	for i, current := range pooled {
		current.successors, current.ranks = successors, ranks[:pooledCounts[i]]
		ranks = ranks[pooledCounts[i]:]
	}
	for index := range columns {
		columns[index] = d.readColumn()
	}
	lines, text := d.spans.allocate(lineCount), d.text
	for row := range lines {
		start := len(text)
		for current := &tokens[0]; ; {
			rank := int64(0)
			if len(current.ranks) > 0 {
				rank = current.ranks[0]
				current.ranks = current.ranks[1:]
			}
			current = &tokens[current.successors[rank]]
			text = appendSpan(text, current.literal)
			if current.column == nil {
				break
			}
			text = appendSpan(text, (*current.column)[0])
			*current.column = (*current.column)[1:]
		}
		lines[row] = span{uint32(start), uint32(len(text))}
	}
	d.text = text
	return lines
}

func (d *Decoder) readSuccessors(previous int64) (distinct, ranks []int64) {
	distinct = d.numbers.allocate(d.readCount())
	for rank := range distinct {
		previous += d.readSigned()
		distinct[rank] = previous
	}
	if len(distinct) > 1 {
		ranks = d.readIntegers(d.readCount())
	}
	return distinct, ranks
}

// appendSpan appends a range of text to text.
func appendSpan(text []byte, s span) []byte {
	if length := len(text); s.end-s.start <= copyBytes && length+copyBytes <= cap(text) {
		chunk := [copyBytes]byte(text[s.start : s.start+copyBytes])
		*(*[copyBytes]byte)(text[length : length+copyBytes]) = chunk
		return text[:length+int(s.end-s.start)]
	}
	return append(text, text[s.start:s.end]...)
}

func (d *Decoder) readText() span {
	start := len(d.text)
	if length := d.readCount(); length < minSeparateTextBytes {
		d.text = append(d.text, d.sections[sectionHeader].readBytes(length)...)
	} else {
		d.text = mustSucceed(zstdDecoder.DecodeAll(d.sections[sectionText].readSlice(), d.text))
	}
	return span{uint32(start), uint32(len(d.text))}
}

func (d *Decoder) readValues() []span {
	values := d.spans.allocate(d.readCount())
	if len(values) == 0 {
		return nil
	}
	defer d.numbers.release(d.numbers.used)
	switch d.readCount() {
	case encodingText:
		lengths := d.readIntegers(len(values))
		position := d.readText().start
		for i, length := range lengths {
			values[i] = span{position, position + uint32(length)}
			position += uint32(length)
		}
	case encodingPattern:
		d.readPattern(values)
	case encodingNested:
		return d.readLines(len(values))
	}
	return values
}

func (d *Decoder) readColumn() []span {
	defer d.numbers.release(d.numbers.used)
	stored := d.readValues()
	repeatCount := d.readCount()
	if repeatCount == 0 {
		return stored
	}
	values := d.spans.allocate(len(stored) + repeatCount)
	if len(stored) == 1 {
		for i := range values {
			values[i] = stored[0]
		}
		return values
	}
	codes, seenCount := d.readIntegers(len(values)-d.readCount()), 0
	for i, code := range codes {
		switch code {
		case codeNew:
			values[i] = stored[seenCount]
			seenCount++
		case codeRepeat:
			values[i] = values[i-1]
		default:
			values[i] = stored[code-codeFirstIndex]
		}
	}
	copy(values[len(codes):], stored[seenCount:])
	return values
}

type decodedPart struct {
	kind            partKind
	width           int
	literal         span
	texts           []span
	numbers, widths []int64
	prefixes, ids   cursor
}

func (d *Decoder) readPattern(values []span) {
	exceptions := d.readValues()
	isException := d.readIntegers(len(values))
	parts := make([]decodedPart, d.readCount())
	for i := range parts {
		parts[i] = d.readPart(len(values) - len(exceptions))
	}
	text, index := d.text, 0
	for row := range values {
		if isException[row] != 0 {
			values[row] = exceptions[row-index]
			continue
		}
		start := len(text)
		for i := range parts {
			switch p := &parts[i]; p.kind {
			case partLiteral:
				text = appendSpan(text, p.literal)
			case partText:
				text = appendSpan(text, p.texts[index])
			case partNumber:
				text = appendNumber(text, p.numbers[index], int(p.widths[index]))
			case partClock:
				text = appendClock(text, p.numbers[index], p.width)
			default:
				text = p.appendNextID(text)
			}
		}
		values[row] = span{uint32(start), uint32(len(text))}
		index++
	}
	d.text = text
}

func (d *Decoder) readPart(count int) decodedPart {
	p := decodedPart{kind: partKind(d.readCount()), width: d.readCount()}
	switch p.kind {
	case partLiteral:
		p.literal = d.readText()
	case partText:
		p.texts = d.readColumn()
	case partNumber:
		p.widths = d.readIntegers(count)
		p.numbers = d.readNumbers(count, p.width)
	case partClock:
		p.numbers = d.readNumbers(count, p.width)
	default:
		size := countIDBytes(p.kind, p.width)
		if size == idBytes {
			p.prefixes = d.sections[sectionIDPrefixes].readBytes(count * idPrefixBytes)
			size -= idPrefixBytes
		}
		p.ids = d.sections[sectionBody].readBytes(count * size)
	}
	return p
}

func (d *Decoder) readNumbers(count, width int) []int64 {
	predictor := d.readCount()
	numbers := d.readIntegers(count)
	switch predictor {
	case predictPrevious:
		previous := d.readSigned()
		for i, delta := range numbers {
			previous += decodeZigzag(delta)
			numbers[i] = previous
		}
	case predictTimestamp:
		row := int64(-1)
		for i, gap := range d.readIntegers(count) {
			row += gap
			numbers[i] += convertToClock(d.timestamps[row], width)
		}
	}
	return numbers
}

// digitGroups holds the four digits of each index, as values from 0 to 9, with the first digit in the low byte.
var digitGroups = func() (groups [10000]uint32) {
	for i := range groups {
		groups[i] = uint32(i/1000 | i/100%10<<8 | i/10%10<<16 | i%10<<24)
	}
	return groups
}()

// appendNumber appends number, padded with zeros to width.
func appendNumber(text []byte, number int64, width int) []byte {
	if number >= 1e8 || width > 8 {
		for ; width > 1 && number < powersOfTen[width-1]; width-- {
			text = append(text, '0')
		}
		return strconv.AppendInt(text, number, 10)
	}
	digits := uint64(digitGroups[number/1e4]) | uint64(digitGroups[number%1e4])<<32
	skipped := min(bits.TrailingZeros64(digits)/8, 7, 8-width)
	text = binary.LittleEndian.AppendUint64(text, (digits|0x3030303030303030)>>(8*skipped&63))
	return text[:len(text)-skipped]
}

func appendClock(text []byte, clock int64, width int) []byte {
	digitCount := max(0, width-clockLength-1)
	seconds := clock / powersOfTen[digitCount]
	text = append(appendNumber(text, seconds/3600, 2), ':')
	text = append(appendNumber(text, seconds/60%60, 2), ':')
	text = appendNumber(text, seconds%60, 2)
	if digitCount == 0 {
		return text
	}
	return appendNumber(append(text, '.'), clock%powersOfTen[digitCount], digitCount)
}

func (p *decodedPart) appendNextID(text []byte) []byte {
	if countIDBytes(p.kind, p.width) != idBytes {
		return hex.AppendEncode(text, p.ids.readBytes(p.width/2))
	}
	text = hex.AppendEncode(text, p.prefixes.readBytes(idPrefixBytes))
	if p.kind == partHex {
		return hex.AppendEncode(text, p.ids.readBytes(idBytes-idPrefixBytes))
	}
	for _, groupBytes := range [...]int{2, 2, 2, 6} {
		text = hex.AppendEncode(append(text, '-'), p.ids.readBytes(groupBytes))
	}
	return text
}
