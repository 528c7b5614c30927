package block

import (
	"cmp"
	"slices"
	"sync"

	"ringlog/internal/block/frame"
)

const (
	// maxGapBytes is the largest unneeded range that is read to join two needed ranges into one request.
	maxGapBytes = 128 << 10
	// maxJoinedBytes is the limit on a request that joins ranges.
	maxJoinedBytes = 8 << 20
)

// Ref is a block and the object that holds it.
type Ref struct {
	// Object is passed to the FetchFunc, and names the object in errors.
	Object string
	Info   *Info
}

// Read asks for the len(Data) bytes of Object that start at Offset.
type Read struct {
	Object string
	Offset int64
	Data   []byte
}

// FetchFunc fills the Data of all reads, in one round trip if it can. There is one read for each frame, sorted by object
// and offset, so the function should join nearby ones. It must not keep reads or their Data after it returns.
type FetchFunc func(reads []Read) error

func sortReads(reads []Read) {
	slices.SortFunc(reads, func(a, b Read) int {
		return cmp.Or(cmp.Compare(a.Object, b.Object), cmp.Compare(a.Offset, b.Offset))
	})
}

var joinBuffers = sync.Pool{New: func() any { return new([]byte) }}

// NewFetchFunc returns a FetchFunc that joins nearby reads, and makes them one after another.
func NewFetchFunc(openObject func(object string) ReadFunc) FetchFunc {
	return newJoiningFetchFunc(openObject, maxJoinedBytes)
}

func newJoiningFetchFunc(openObject func(object string) ReadFunc, maxBytes int64) FetchFunc {
	return func(reads []Read) error {
		for len(reads) > 0 {
			count, length := countJoinedReads(reads, maxBytes)
			if err := readJoined(openObject(reads[0].Object), reads[:count], length); err != nil {
				return err
			}
			reads = reads[count:]
		}
		return nil
	}
}

// countJoinedReads returns how many of reads fit in one request, at least 1, and its length. A request of more than
// maxBytes grows only by adjacent reads.
func countJoinedReads(reads []Read, maxBytes int64) (count int, length int64) {
	first := reads[0]
	length = int64(len(first.Data))
	for count = 1; count < len(reads); count++ {
		next := reads[count]
		start := next.Offset - first.Offset
		end := start + int64(len(next.Data))
		if next.Object != first.Object || start-length > maxGapBytes || end > maxBytes && (start > length || end > maxJoinedBytes) {
			break
		}
		length = max(length, end)
	}
	return count, length
}

func readJoined(read ReadFunc, reads []Read, length int64) error {
	offset := reads[0].Offset
	if len(reads) == 1 {
		return read(offset, reads[0].Data)
	}
	buffer := joinBuffers.Get().(*[]byte)
	defer joinBuffers.Put(buffer)
	*buffer = frame.Resize(*buffer, int(length))
	if err := read(offset, *buffer); err != nil {
		return err
	}
	for _, part := range reads {
		copy(part.Data, (*buffer)[part.Offset-offset:])
	}
	return nil
}
