package shred

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
)

// maxInlineBytes is the length up to which a chunk is stored in the directory, and not in its section.
const maxInlineBytes = 32

// outputPosition is a state of the output, to which the encoder returns if a tree turns out larger than its text.
type outputPosition struct {
	directoryLength int
	sections        Sections
}

func (e *Encoder) savePosition() outputPosition { return outputPosition{len(e.directory), e.sections} }

func (e *Encoder) restorePosition(position outputPosition) {
	e.directory = e.directory[:position.directoryLength]
	e.sections = position.sections
}

// measureOutput returns the stored size of what has been written since start.
func (e *Encoder) measureOutput(start outputPosition) int {
	size := len(e.compressBytes(e.directory[start.directoryLength:]))
	for section := range e.sections {
		size += len(e.sections[section]) - len(start.sections[section])
	}
	return size
}

// compressBytes returns a byte string of package frame for each textChunkBytes of data, in e.coded.
func (e *Encoder) compressBytes(data []byte) []byte {
	e.fields.BeginFields(e.coded[:0], frame.CodecZstd)
	for chunk := range slices.Chunk(data, textChunkBytes) {
		if e.addWork(len(chunk)) {
			e.fields.WriteBytes(chunk)
		}
	}
	e.coded = e.fields.EndFields()
	return e.coded
}

func (e *Encoder) writeCount(count int) {
	e.directory = binary.AppendUvarint(e.directory, uint64(count))
}

func (e *Encoder) writeSlice(data []byte) {
	e.writeCount(len(data))
	e.directory = append(e.directory, data...)
}

// writeChunk appends data to section, and writes the reference to it.
func (e *Encoder) writeChunk(section Section, data []byte) {
	if len(data) <= maxInlineBytes {
		section = SectionDirectory
	}
	e.writeCount(len(data)*int(SectionCount) + int(section))
	if section == SectionDirectory {
		e.directory = append(e.directory, data...)
	} else {
		e.sections[section] = append(e.sections[section], data...)
	}
}
