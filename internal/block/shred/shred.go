package shred

import "ringlog/internal/block/shred/lexer"

// MaxBytes is the limit on the total length of the values of a block, and MaxRows on the number of its rows.
const (
	MaxBytes = 128 << 20
	MaxRows  = 1 << 22
)

// Section identifies a part of a block that is stored and read by itself. Any section but the first may be empty.
type Section uint8

// The sections, from the most to the least often read. A list is the repetitive part of a value, such as an array, a
// query string or a stack trace.
const (
	SectionDirectory  Section = iota // the tree of nodes, with shapes, short texts and filters
	SectionCodes                     // shape indexes and dictionary codes outside lists
	SectionIDPrefixes                // the first bytes of each hexadecimal ID and UUID
	SectionText                      // long texts outside lists
	SectionNumbers                   // numbers outside lists
	SectionListText                  // long texts inside lists
	SectionIDSuffixes                // the other bytes of each ID
	SectionLists                     // shape indexes, dictionary codes and numbers inside lists
	SectionCount
)

// Sections holds the sections of a block.
type Sections [SectionCount][]byte

// SectionSet has the bit 1<<section for each of its sections.
type SectionSet uint16

const (
	// AllSections is what Column.AppendRows may read.
	AllSections SectionSet = 1<<SectionCount - 1
	// FieldSections is what Column.ReadShapes and ReadValues read for a field of words or numbers.
	FieldSections SectionSet = 1<<SectionDirectory | 1<<SectionCodes | 1<<SectionNumbers
)

// Has reports whether s contains section.
func (s SectionSet) Has(section Section) bool { return s&(1<<section) != 0 }

// Source provides the stored data of one block. A Reader calls each method only when it needs the result, and keeps
// that until its next Open. An error fails all calls until then, and is returned unchanged.
type Source interface {
	// ReadSection returns a section whose checksum the source has verified.
	ReadSection(section Section) ([]byte, error)
	// IsVersion2 reports whether the block has the layout of version 2. It follows the read of the directory.
	IsVersion2() bool
	// ReadRange returns a verified range of a section other than the directory, without spare capacity. It returns nil if
	// reading the whole section is better.
	ReadRange(section Section, offset, length int) ([]byte, error)
	// ReadTimestamps returns the timestamps that Encoder.Reset received.
	ReadTimestamps() ([]int64, error)
}

// MemorySource is the Source of a block in memory.
type MemorySource struct {
	Sections   Sections
	Timestamps []int64
}

// ReadSection implements Source.
func (s *MemorySource) ReadSection(section Section) ([]byte, error) { return s.Sections[section], nil }

// IsVersion2 implements Source.
func (s *MemorySource) IsVersion2() bool { return false }

// ReadRange implements Source.
func (s *MemorySource) ReadRange(Section, int, int) ([]byte, error) { return nil, nil }

// ReadTimestamps implements Source.
func (s *MemorySource) ReadTimestamps() ([]int64, error) { return s.Timestamps, nil }

// Strings is a list of byte strings. String i is Data[Offsets[i]:Offsets[i+1]]. The zero value is empty.
type Strings struct {
	Data    []byte
	Offsets []uint32
}

// Len returns the number of strings.
func (s *Strings) Len() int { return max(len(s.Offsets)-1, 0) }

// Get returns the string at index. It aliases s.
func (s *Strings) Get(index int) []byte { return s.Data[s.Offsets[index]:s.Offsets[index+1]] }

// Reset removes all strings and keeps the memory.
func (s *Strings) Reset() {
	s.Data = s.Data[:0]
	s.Offsets = s.Offsets[:0]
}

// Append adds a copy of value.
func (s *Strings) Append(value []byte) {
	s.Data = append(s.Data, value...)
	s.endString()
}

// endString adds the bytes that were appended to s.Data as a string.
func (s *Strings) endString() {
	if len(s.Offsets) == 0 {
		s.Offsets = append(s.Offsets, 0)
	}
	s.Offsets = append(s.Offsets, uint32(len(s.Data)))
}

// Class is what the encoder guarantees about every value of a Piece.
type Class uint8

const (
	// ClassNone means that the piece has no value.
	ClassNone Class = iota
	// ClassAny guarantees nothing.
	ClassAny
	// ClassQuoted is the content of a string, possibly empty: if each backslash escapes the next byte, it has no
	// unescaped double quote and no incomplete escape.
	ClassQuoted
	// ClassScalar matches true|false|null|-?(0|[1-9][0-9]*)(\.[0-9]+)?.
	ClassScalar
	// ClassBare is not empty, and has no double quote and no byte up to the space.
	ClassBare
	// ClassProse is not empty, and has no double quote and no equals sign.
	ClassProse
	// ClassArray is a JSON array by RFC 8259, at most MaxArrayDepth deep, whose strings have ClassQuoted.
	ClassArray
)

// MaxArrayDepth bounds the nesting of the containers in a value of ClassArray.
const MaxArrayDepth = lexer.MaxArrayDepth

// Piece is a constant text, followed by a value of Field unless Class is ClassNone.
type Piece struct {
	Literal []byte
	Class   Class
	// Field is the argument of Column.ReadField. It occurs at most once in a shape.
	Field int
}

// Shapes describes the rows of a column: a row of shape s is the concatenation of Pieces[p] for each p in Shapes[s].
// Keys, and values that are equal in all rows of a shape, are part of the literals. A parser that treats all values of
// each Class alike at their positions thus needs to run only once for each shape.
type Shapes struct {
	Pieces []Piece
	Shapes [][]uint32
}

// Values holds the source text of some rows: that of the i-th is Dictionary.Get(Indexes[i]). The dictionary may have
// duplicates and unused strings.
type Values struct {
	Dictionary Strings
	Indexes    []uint32
	// indexesByCode is a buffer: for each code of a node, one more than its index in Dictionary, or 0.
	indexesByCode []uint32
}
