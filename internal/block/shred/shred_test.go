package shred

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// checkBlock compares every way to read block with its lines.
func checkBlock(t testing.TB, block *testBlock, encoder *Encoder, random *rand.Rand, searchCount int) {
	t.Helper()
	checkSource(t, block, &MemorySource{block.encodeWith(t, encoder), block.timestamps}, random, searchCount)
}

func checkSource(t testing.TB, block *testBlock, source Source, random *rand.Rand, searchCount int) {
	t.Helper()
	var reader Reader
	var decoded Strings
	require.NoError(t, block.openColumn(t, &reader, source).AppendAll(&decoded))
	rows := make([]uint32, block.lines.Len())
	for row := range rows {
		rows[row] = random.Uint32N(uint32(len(rows)))
	}
	require.NoError(t, block.openColumn(t, &reader, source).AppendRows(&decoded, rows))
	for index, row := range rows {
		if !bytes.Equal(decoded.Get(index), block.lines.Get(index)) || !bytes.Equal(decoded.Get(len(rows)+index), block.lines.Get(int(row))) {
			t.Fatalf("%s: rows %d and %d are %q and %q, expected %q and %q", block.name, index, row, decoded.Get(index),
				decoded.Get(len(rows)+index), block.lines.Get(index), block.lines.Get(int(row)))
		}
	}
	checkFewRows(t, block, block.openColumn(t, &reader, source), rows)
	column := block.openColumn(t, &reader, source)
	checkShapes(t, block, column)
	for index := 0; index < searchCount && len(rows) > 0; index++ {
		if index%4 == 0 {
			column = block.openColumn(t, &reader, source)
		}
		block.checkFilter(t, column, drawRequirement(block, random))
	}
	if len(rows) > 0 {
		list := []*textsearch.Literal{textsearch.NewLiteral("absent")}
		for range random.IntN(6 * minSketchedLiterals) {
			// A shorter text would select most rows.
			if text := drawText(block, random); len(text) > 5 {
				list = append(list, textsearch.NewLiteral(text))
			}
		}
		block.checkFilter(t, column, textsearch.NewClause(list...).Requirement())
	}
	checkSketch(t, block, column, rand.New(rand.NewPCG(uint64(len(block.lines.Data)), 0)))
}

// checkFewRows reads the first of rows in calls of growing size, so that the nodes are first decoded only in part.
func checkFewRows(t testing.TB, block *testBlock, column Column, rows []uint32) {
	t.Helper()
	for count := 1; count <= min(len(rows)/2, 27); count *= 3 {
		var decoded Strings
		require.NoError(t, column.AppendRows(&decoded, rows[count:2*count]))
		for index, row := range rows[count : 2*count] {
			if expected := block.lines.Get(int(row)); !bytes.Equal(decoded.Get(index), expected) {
				t.Fatalf("%s: row %d is %q, expected %q", block.name, row, decoded.Get(index), expected)
			}
		}
	}
}

var classPatterns = map[Class]func([]byte) bool{
	ClassAny:    func([]byte) bool { return true },
	ClassQuoted: regexp.MustCompile(`(?s)^([^"\\]|\\.)*$`).Match,
	ClassScalar: regexp.MustCompile(`^(true|false|null|-?(0|[1-9][0-9]*)(\.[0-9]+)?)$`).Match,
	ClassBare:   regexp.MustCompile(`^[^"\x00- ]+$`).Match,
	ClassProse:  regexp.MustCompile(`^[^"=]+$`).Match,
	ClassArray: func(value []byte) bool {
		return value[0] == '[' && value[len(value)-1] == ']' && json.Valid(stringPattern.ReplaceAll(value, []byte(`""`)))
	},
}

var stringPattern = regexp.MustCompile(`(?s)"([^"\\]|\\.)*"`)

// checkShapes rebuilds the lines from their shapes and fields, and checks the class of each value.
func checkShapes(t testing.TB, block *testBlock, column Column) {
	t.Helper()
	shapes, err := column.ReadShapes()
	require.NoError(t, err)
	rowShapes, err := column.ReadRowShapes()
	require.NoError(t, err)
	rowsByField := map[int][]uint32{}
	for row, shapeIndex := range rowShapes {
		for _, index := range shapes.Shapes[shapeIndex] {
			if piece := shapes.Pieces[index]; piece.Class != ClassNone {
				rowsByField[piece.Field] = append(rowsByField[piece.Field], uint32(row))
			}
		}
	}
	valuesByField := map[int]*Values{}
	for field, rows := range rowsByField {
		if len(slices.Compact(slices.Clone(rows))) != len(rows) {
			t.Fatalf("%s: field %d occurs twice in a shape", block.name, field)
		}
		valuesByField[field] = new(Values)
		require.NoError(t, column.ReadField(valuesByField[field], field, rows))
		checkField(t, column, field, rows, valuesByField[field])
	}
	for row := range block.lines.Len() {
		var line []byte
		for _, index := range shapes.Shapes[rowShapes[row]] {
			piece := shapes.Pieces[index]
			line = append(line, piece.Literal...)
			if piece.Class == ClassNone {
				continue
			}
			values := valuesByField[piece.Field]
			value := values.Dictionary.Get(int(values.Indexes[0]))
			values.Indexes = values.Indexes[1:]
			if !classPatterns[piece.Class](value) {
				t.Fatalf("%s: %q does not have class %d", block.name, value, piece.Class)
			}
			line = append(line, value...)
		}
		if !bytes.Equal(line, block.lines.Get(row)) {
			t.Fatalf("%s: the pieces of row %d are %q, expected %q", block.name, row, line, block.lines.Get(row))
		}
	}
}

// checkField compares ReadNumbers and ExcludesValues with values, which is the result of ReadField.
func checkField(t testing.TB, column Column, field int, rows []uint32, values *Values) {
	t.Helper()
	numbers, hasNumbers, err := column.ReadNumbers(nil, field, rows)
	require.NoError(t, err)
	example := values.Dictionary.Get(int(values.Indexes[len(rows)/2]))
	text := string(example[len(example)*(field%3)/3:]) + strings.Repeat("0", field%2)
	literal, minLength := textsearch.NewLiteral(cmp.Or(text, "x")), len(example)*(field%4/2)
	isExcluded, err := column.ExcludesValues(field, minLength, textsearch.NewClause(literal))
	require.NoError(t, err)
	for position := range rows {
		value := values.Dictionary.Get(int(values.Indexes[position]))
		if isExcluded && (literal.Match(value) || len(value) < minLength) {
			t.Fatalf("the literal %q and lengths below %d are excluded despite the value %q", literal.Text(), minLength, value)
		}
		if !hasNumbers {
			continue
		}
		if expected, err := strconv.ParseFloat(string(value), 64); err != nil || numbers[position] != expected {
			t.Fatalf("the value %q is read as the number %v", value, numbers[position])
		}
	}
}

// drawText returns a substring of a line, which it may change slightly or continue with that of another line.
func drawText(block *testBlock, random *rand.Rand) string {
	line := block.lines.Get(random.IntN(block.lines.Len()))
	start := random.IntN(min(len(line), 100<<random.IntN(6)) + 1)
	text := bytes.Clone(line[start:min(len(line), start+1+random.IntN(3<<random.IntN(6)))])
	if len(text) == 0 {
		return "x"
	}
	switch position := random.IntN(len(text)); random.IntN(8) {
	case 0:
		text[position] ^= 1 << random.IntN(6)
	case 1:
		other := block.lines.Get(random.IntN(block.lines.Len()))
		copy(text[position:], other[min(len(other), start+position):])
	}
	return string(text)
}

func drawRequirement(block *testBlock, random *rand.Rand) textsearch.Requirement {
	first, second := textsearch.NewLiteral(drawText(block, random)), textsearch.NewLiteral(drawText(block, random))
	switch random.IntN(8) {
	case 0:
		return textsearch.NewClause(first, second).Requirement()
	case 1:
		return textsearch.Requirement{textsearch.NewClause(first), textsearch.NewClause(second)}
	case 2, 3:
		if folded, err := textsearch.CompileRegexp("(?i)" + regexp.QuoteMeta(string(first.Text()))); err == nil && len(folded.Requirement()) > 0 {
			return folded.Requirement()
		}
	}
	return first.Requirement()
}

func TestGeneratedLines(t *testing.T) {
	for _, size := range []int{20 << 10, 400 << 10} {
		for _, block := range generateBlocks(t, size, "varied-long", "varied-bulk", "wide") {
			t.Run(fmt.Sprint(block.name, "/", size), func(t *testing.T) {
				t.Parallel()
				checkBlock(t, block, new(Encoder), rand.New(rand.NewPCG(1, uint64(size))), 300)
			})
		}
	}
}

// fragments are the parts of random templates. A verb stands for a random value.
var fragments = []string{`{"a":`, `,"b":`, `,"b": `, `"`, `"`, `\"`, `\`, `\n`, `}`, `[`, `]`, `[%n,%n]`, `[{"k":"%w"},%n]`, `},{`, ` a=`, ` key=`, `=`,
	` `, ` `, `, `, `&`, ` AND `, "\n", "\x00", "\xff", "é", `.`, `:`, `-`, `T`, `true`, `null`, `a`, `aa`, `0`, `(`, `)`,
	`%n`, `%n`, `%n.%n`, `%n.%n.%n.%n`, `%p`, `%l`, `%w`, `%w`, `"%w"`, `%r`, `%x`, `%X`, `%h`, `%u`, `%U`, `%c`, `%f`, `08T%c,%p`, `%e`, `%i`}

func appendRandomValue(line []byte, verb byte, row int, random *rand.Rand) []byte {
	const uuidFormat = "%08x-%04x-%04x-%04x-%012x"
	bits, timestamp := random.Uint64(), startTimestamp+int64(row)*1e6
	switch verb {
	case 'n':
		return fmt.Append(line, bits%(1<<random.IntN(20)))
	case 'p':
		return fmt.Appendf(line, "%0*d", 2+random.IntN(2), bits%200)
	case 'l':
		return fmt.Append(line, bits>>random.IntN(8))
	case 'i':
		return fmt.Append(line, 99_999_900+row*3)
	case 'w':
		return append(line, []string{"", "a", "aa", "ab", "Ab", "get", "a a", "12ms", "error"}[bits%9]...)
	case 'L':
		return append(line, strings.Repeat("x", 64*((row+1)%4))...)
	case 'r':
		return append(line, strings.Map(func(digit rune) rune { return digit + 20 }, fmt.Sprint(bits))...)
	case 'x', 'X':
		return fmt.Appendf(line, "%016"+string(verb), bits)
	case 'h':
		return fmt.Appendf(line, "%010x", bits>>24)
	case 'u', 'U':
		format := strings.ReplaceAll(uuidFormat, "x", string(verb+'x'-'u'))
		return fmt.Appendf(line, format, bits>>32, bits&0xffff, bits>>16&0xffff, row&0xffff, random.Uint64()>>16)
	case 'c':
		return fmt.Appendf(line, "%02d:%02d:%02d", bits%100, bits>>8%61, bits>>16%61)
	case 'f':
		return fmt.Appendf(line, "%02d:%02d:%02d.%06d", timestamp/3600e9%24, timestamp/60e9%60, timestamp/1e9%60, timestamp/1e3%1e6+int64(bits%3))
	}
	return fmt.Append(line, timestamp/1e3-int64(bits%5))
}

func expandTemplate(template string, row int, random *rand.Rand) (line []byte) {
	for position := 0; position < len(template); position++ {
		if template[position] == '%' {
			position++
			line = appendRandomValue(line, template[position], row, random)
		} else {
			line = append(line, template[position])
		}
	}
	return line
}

// generateRandomBlock returns lines from a few random templates, whose ends may repeat or be cut off.
func generateRandomBlock(name string, random *rand.Rand) *testBlock {
	templates := make([][2]string, 1+random.IntN(5))
	for index := range 2 * len(templates) {
		for range random.IntN(1 + random.IntN(12)) {
			templates[index/2][index%2] += fragments[random.IntN(len(fragments))]
		}
	}
	lines := make([][]byte, random.IntN(8<<random.IntN(9)))
	maxRepeats := 1 << random.IntN(6)
	for row := range lines {
		parts := templates[random.IntN(1+random.IntN(len(templates)))]
		lines[row] = expandTemplate(parts[0]+strings.Repeat(parts[1], random.IntN(maxRepeats)), row, random)
		if random.IntN(50) == 0 {
			lines[row] = lines[row][:random.IntN(len(lines[row])+1)]
		}
	}
	return newTestBlock(name, lines)
}

func FuzzRandomTemplates(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	var encoder Encoder
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(2, seed))
		checkBlock(t, generateRandomBlock(fmt.Sprint("seed ", seed), random), &encoder, random, 60)
	})
}

// FuzzLines repeats each line with other digits, so that short inputs reach all types of nodes.
func FuzzLines(f *testing.F) {
	f.Add([]byte("{\"a\":[1,{\"b\":\"c\\\"\"}],\"d\":-0.5}\rt=2027-01-08T04:22:01.5Z id=0123abcd x=[a, b]\n\tat c"), "1,{")
	var encoder Encoder
	f.Fuzz(func(t *testing.T, data []byte, text string) {
		var lines [][]byte
		for digit := range byte(20) {
			lines = append(lines, bytes.Split(bytes.ReplaceAll(data, []byte("1"), []byte{'0' + digit%10}), []byte("\r"))...)
		}
		block := newTestBlock("input", lines)
		checkBlock(t, block, &encoder, rand.New(rand.NewPCG(3, 3)), 8)
		column := block.openColumn(t, new(Reader), &MemorySource{block.encodeWith(t, &encoder), block.timestamps})
		block.checkFilter(t, column, textsearch.Requirement{textsearch.NewClause(textsearch.NewLiteral(text))})
	})
}
