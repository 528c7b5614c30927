package block

import (
	"fmt"
	"io"
)

// Source is a sorted sequence of blocks without duplicate entries: a record, or blocks of one section. It serves one
// call of Merge or VisitStreams.
type Source interface {
	// open returns the number of blocks.
	open() (int, error)
	// getInfo returns the summary of a block, or nil if it is known only from the head.
	getInfo(index int) *Info
	// readHead and readBody return a frame, which is valid until the next read. readAhead predicts that the bodies
	// of the next blocks will be read too.
	readHead(index int) ([]byte, error)
	readBody(index int, readAhead bool) ([]byte, error)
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
