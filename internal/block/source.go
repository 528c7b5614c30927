package block

import (
	"fmt"
	"io"
)

// Source is a sorted sequence of blocks without duplicate entries: a record, or blocks of one section. It serves one
// call of Merge.
type Source interface {
	// open returns the number of blocks. The caller expects to read the given frames of each.
	open(expected frameSet) (int, error)
	// getInfo locates a block. For a record it has no keys, time range or counts.
	getInfo(index int) *Info
	// fetchFrames makes frames of a block available in one round trip.
	fetchFrames(index int, frames frameSet) error
	// getFrame returns a fetched frame, unverified. It is valid until fetchFrames is called for another block.
	getFrame(index int, kind frameKind) []byte
	describeBlock(index int) string
	// getSuccessor returns the source whose blocks follow the last block of this one, or nil.
	getSuccessor() (Source, error)
	close()
}

// ReadFunc fills dst with the bytes of an object from offset.
type ReadFunc func(offset int64, dst []byte) error

// NewBytesReader returns a ReadFunc for an object of which data is the part that starts at dataOffset.
func NewBytesReader(data []byte, dataOffset int64) ReadFunc {
	return func(offset int64, dst []byte) error {
		start := offset - dataOffset
		if start < 0 || start > int64(len(data)-len(dst)) {
			return fmt.Errorf("read of %d bytes at offset %d from %d bytes at offset %d: %w",
				len(dst), offset, len(data), dataOffset, io.ErrUnexpectedEOF)
		}
		copy(dst, data[start:])
		return nil
	}
}
