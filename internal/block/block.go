// Package block is the storage format and the one merge routine of flush, compaction and queries.
//
// A block holds entries of many streams, sorted by key and then by model.CompareEntries. It consists of frames, each of
// which is checksummed and read by itself: a head with the keys, timestamps and levels, and others with the identities,
// the sizes, the lines and the metadata. Recent data is byte-compressed, which is cheap to write. The final form has
// typed columns (package shred), of which a search reads only those that can match.
//
// A record (AppendRecord) is the blocks of one push. An object (ObjectWriter) has one section of blocks for each
// tenant, and each section ends with an index (ParseIndex). A Scanner gives the selected rows of each block as columns
// (Rows). Merge reads any mix of records and sections, of either format version, as one sorted sequence without
// duplicates.
//
// The package performs no I/O: it takes bytes, a ReadFunc or a FetchFunc. An Index is safe for concurrent use; the other
// types are not. docs/formats/block.md and docs/formats/object.md specify the formats.
package block

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const (
	// DefaultBlockBytes is the default uncompressed size of a block.
	DefaultBlockBytes = 256 << 10
	// DefaultIndexBytes is the default of WriterOptions.IndexBytes.
	DefaultIndexBytes = 32 << 20
	// MaxBlockBytes is the limit on WriterOptions.BlockBytes.
	MaxBlockBytes = frame.MaxFieldBytes / 4
	// MaxEntryBytes is the limit on the sum of the lengths of an entry's stream key, line and metadata.
	MaxEntryBytes = frame.MaxFieldBytes / 2

	maxBlockEntries = 1 << 16
	// maxPooledBytes is the buffer size above which a builder or a decoded block is not reused.
	maxPooledBytes = 16 << 20
)

// ErrCorrupt is wrapped by every error that reports invalid stored data.
var ErrCorrupt = frame.ErrCorrupt

// ErrMemoryLimit is wrapped by the error of a merge whose sources together have too many stream keys. Half as many may fit.
var ErrMemoryLimit = errors.New("the merge exceeds its memory limit")

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// Codec selects the compression of the blocks that a writer creates. journal/decisions/block-codecs.md compares the codecs.
type Codec uint8

// The codecs. The numbers are stored in label indexes.
const (
	// CodecZstd compresses with the fastest level of zstd.
	CodecZstd Codec = iota
	// CodecMinLZ is the fastest to write and to scan. It suits data that is soon rewritten.
	CodecMinLZ
	// codecSplit was the densest codec of version 1. It is only read.
	codecSplit
	// CodecShred is the densest and the fastest to search. It stores lines and metadata as typed columns, and equals
	// CodecZstd in very small blocks.
	CodecShred
	codecCount
)

func (c Codec) getFrameCodec() frame.Codec {
	if c == CodecMinLZ {
		return frame.CodecFastMinLZ
	}
	return frame.CodecZstd
}

// Extent is a byte range of an object or a record.
type Extent struct {
	Offset int64 `cbor:"1,keyasint"`
	Length int64 `cbor:"2,keyasint"`
}

func (e Extent) getEnd() int64 { return e.Offset + e.Length }

// Info locates and summarizes one block.
type Info struct {
	// FirstKey and LastKey are the smallest and the largest stream key.
	FirstKey   model.StreamKey `cbor:"1,keyasint"`
	LastKey    model.StreamKey `cbor:"2,keyasint"`
	TimeRange  model.TimeRange `cbor:"3,keyasint"`
	EntryCount int64           `cbor:"4,keyasint"`
	// RawBytes is the sum of the lengths of the lines and structured metadata.
	RawBytes int64 `cbor:"5,keyasint"`
	// Codec is the codec of the writer of the block.
	Codec Codec `cbor:"6,keyasint"`
	// Frames holds the extent of each kind of frame. A block of version 1 has two: its head and its body.
	Frames []Extent `cbor:"7,keyasint"`
	// ChecksumSeed binds the checksums of Frames to the tenant and to this block.
	ChecksumSeed uint32 `cbor:"8,keyasint"`
}

// EstimateDecodedBytes returns the approximate size of the lines, the metadata and the stream keys of the block.
func (i *Info) EstimateDecodedBytes() int64 {
	if bytes.Equal(i.FirstKey, i.LastKey) {
		return i.RawBytes
	}
	keyBytes := int64(max(len(i.FirstKey), len(i.LastKey)))
	blockBytes := max(DefaultBlockBytes, getMinBlockBytes(int(keyBytes)))
	if i.Codec != FastOptions.Codec {
		blockBytes = FinalOptions.BlockBytes
	}
	return max(i.RawBytes, min(i.RawBytes+i.EntryCount*keyBytes, int64(blockBytes)))
}

// GetKeyBytes returns the memory of FirstKey and LastKey.
func (i *Info) GetKeyBytes() int64 { return int64(len(i.FirstKey) + len(i.LastKey)) }

// SumKeyBytes returns the sum of GetKeyBytes over blocks.
func SumKeyBytes(blocks []Info) (size int64) {
	for index := range blocks {
		size += blocks[index].GetKeyBytes()
	}
	return size
}

// GetService returns the service_name of the first stream, and whether all streams of the block have that value.
func (i *Info) GetService() (name []byte, isOnlyService bool) {
	name = getService(i.FirstKey)
	return name, bytes.Equal(name, getService(i.LastKey))
}

func getService(key model.StreamKey) []byte {
	service, _, _ := bytes.Cut(key, keySeparator)
	return service
}

// KeyRange holds the stream keys with From <= key < To. An empty To is unbounded, so the zero value holds all keys.
type KeyRange struct {
	From model.StreamKey `cbor:"1,keyasint"`
	To   model.StreamKey `cbor:"2,keyasint"`
}

// Overlaps reports whether r holds a key between first and last, both inclusive.
func (r KeyRange) Overlaps(first, last model.StreamKey) bool {
	return bytes.Compare(last, r.From) >= 0 && (len(r.To) == 0 || bytes.Compare(first, r.To) < 0)
}

// Contains reports whether key lies in r.
func (r KeyRange) Contains(key model.StreamKey) bool { return r.Overlaps(key, key) }

// push is what the entries of one push have in common. A head stores each push once.
type push struct {
	arrival     int64
	origin      uint64
	resendDelay int64
}

const (
	nanosecondsPerMicrosecond = 1000
	maxTimestampUnit          = 1_000_000_000
)

// mixMultiplier is odd, so it maps distinct values to distinct hashes, and it spreads them over the leading bits.
const mixMultiplier = 0x9E3779B97F4A7C15

// processHashSeed keeps users from choosing labels that collide in a hash table. No stored byte depends on it.
var processHashSeed = rand.Uint64()
