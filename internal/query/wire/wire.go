// Package wire defines what the coordinator of a query and its workers send each other. Each kind of query declares its
// own procedures with these envelopes.
package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/minio/minlz"

	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/transport"
)

// Procedure is a kind of task. Its value is its method ID, from 400 to 499. A task is idempotent, so it can be hedged.
type Procedure[Parameters, Result any] uint16

// GetMethod returns the method that carries the procedure.
func (p Procedure[Parameters, Result]) GetMethod() transport.Method {
	return transport.Method{ID: uint16(p), Class: transport.ClassQuery}
}

// Header says to whom a task's resources are charged.
type Header struct {
	Tenant string `cbor:"1,keyasint"`
	// Priority orders the tasks of one tenant, lowest first.
	Priority int64 `cbor:"2,keyasint"`
	// IsHeavy selects the class sched.Scan instead of sched.Search.
	IsHeavy bool `cbor:"3,keyasint,omitempty"`
	// IsNarrow selects the class sched.Narrow. It is not gated: a worker that ignores it is only slower.
	IsNarrow bool `cbor:"11,keyasint,omitempty" since:"3"`
	// QueryBytes is the memory of the compiled query.
	QueryBytes int64 `cbor:"4,keyasint"`
	// Deletions selects the entries that the task omits. The sections with the indexes PurgedSections have none of those.
	Deletions      model.Deletions `cbor:"9,keyasint,omitempty"`
	PurgedSections []int           `cbor:"10,keyasint,omitempty"`
}

// Sources is the input of a task.
type Sources struct {
	// Sections serves only a cluster without SectionListFeature.
	Sections []*snapshot.Section `cbor:"1,keyasint,omitempty"`
	// Records are expected on the node that runs the task.
	Records []PartitionRecords `cbor:"2,keyasint,omitempty"`
	// SectionList is a result of EncodeSections, and replaces Sections.
	SectionList []byte `cbor:"3,keyasint,omitempty" since:"3"`
}

// PartitionRecords is records of one partition.
type PartitionRecords struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	// List is the output of a quorum.RecordListWriter.
	List []byte `cbor:"2,keyasint"`
}

// Request starts a task.
type Request[Parameters any] struct {
	Header     Header     `cbor:"1,keyasint"`
	Sources    Sources    `cbor:"2,keyasint"`
	Parameters Parameters `cbor:"3,keyasint"`
}

// Reply ends a task.
type Reply[Result any] struct {
	// Result covers all sources of the request except MissingRecords.
	Result     Result     `cbor:"1,keyasint"`
	Statistics Statistics `cbor:"2,keyasint"`
	// MissingRecords holds indexes in the concatenation of the request's record lists.
	MissingRecords []int `cbor:"3,keyasint,omitempty"`
	// Stale is set instead of Result if the bucket lacks an object.
	Stale *snapshot.StaleError `cbor:"4,keyasint,omitempty"`
}

// Statistics describes the work of one query or task.
type Statistics struct {
	// ProcessedLines counts the entries of the selected streams and time range that were scanned or counted. ProcessedBytes is
	// the size of their lines and metadata, except for those that the query skipped; see block.Stats.
	ProcessedBytes int64 `cbor:"1,keyasint,omitempty"`
	ProcessedLines int64 `cbor:"2,keyasint,omitempty"`
	// BucketRequests and BucketBytes count the range reads that no cache answered.
	BucketRequests int64 `cbor:"3,keyasint,omitempty"`
	BucketBytes    int64 `cbor:"4,keyasint,omitempty"`
	// QueueTime is the longest wait of a task for CPU slots, and ExecutionTime the duration of the whole query.
	QueueTime     time.Duration `cbor:"5,keyasint,omitempty"`
	ExecutionTime time.Duration `cbor:"6,keyasint,omitempty"`
	// TaskCount counts the requests to workers, and MessageBytes the size of those and of their replies.
	TaskCount    int64 `cbor:"7,keyasint,omitempty"`
	MessageBytes int64 `cbor:"8,keyasint,omitempty"`
}

// Add adds the statistics of a task.
func (s *Statistics) Add(added Statistics) {
	s.ProcessedBytes += added.ProcessedBytes
	s.ProcessedLines += added.ProcessedLines
	s.BucketRequests += added.BucketRequests
	s.BucketBytes += added.BucketBytes
	s.QueueTime = max(s.QueueTime, added.QueueTime)
	s.TaskCount += added.TaskCount
	s.MessageBytes += added.MessageBytes
}

// Each block follows its little-endian length. maxBlockOverheadBytes covers that and the growth of incompressible data.
const (
	blockLengthBytes      = 4
	maxBlockOverheadBytes = 16
)

// blockBytes fits in the CPU's cache. Blocks of 8 MiB take 1.7 times as long, and are 4% smaller.
const blockBytes = 256 << 10

// Encode returns a Request or a Reply as CBOR in MinLZ blocks. Sending a byte of log lines costs more than compressing it.
func Encode(message any) ([]byte, error) {
	var writer blockWriter
	err := transport.MarshalTo(&writer, message)
	return writer.encoded, err
}

// blockWriter compresses the data of each Write.
type blockWriter struct{ encoded []byte }

func (w *blockWriter) Write(data []byte) (int, error) {
	buffer := bufferpool.Get(min(len(data), blockBytes) + maxBlockOverheadBytes)
	defer bufferpool.Put(buffer)
	for chunk := range slices.Chunk(data, blockBytes) {
		compressed, err := minlz.Encode(buffer[:cap(buffer)], chunk, minlz.LevelFastestSIMD)
		if err != nil {
			return 0, err
		}
		w.encoded = append(binary.LittleEndian.AppendUint32(w.encoded, uint32(len(compressed))), compressed...)
	}
	return len(data), nil
}

// MeasureDecodedBytes returns the size of the CBOR that Decode would decompress.
func MeasureDecodedBytes(encoded []byte) (int64, error) {
	_, size, err := splitBlocks(encoded)
	return int64(size), err
}

func splitBlocks(encoded []byte) (blocks [][]byte, decodedBytes int, err error) {
	for rest := encoded; len(rest) > 0; {
		if len(rest) < blockLengthBytes || int64(binary.LittleEndian.Uint32(rest)) > int64(len(rest)-blockLengthBytes) {
			return nil, 0, fmt.Errorf("block %d of a query message is truncated at %d bytes", len(blocks), len(rest))
		}
		compressed := rest[blockLengthBytes:][:binary.LittleEndian.Uint32(rest)]
		blocks, rest = append(blocks, compressed), rest[blockLengthBytes+len(compressed):]
		length, err := minlz.DecodedLen(compressed)
		if err != nil {
			return nil, 0, err
		}
		decodedBytes += length
	}
	return blocks, decodedBytes, nil
}

// Decode is the inverse of Encode.
func Decode(encoded []byte, message any) error {
	blocks, size, err := splitBlocks(encoded)
	if err != nil {
		return err
	}
	data := make([]byte, 0, size)
	for _, compressed := range blocks {
		// The block is decoded in place, so append copies it onto itself.
		decoded, err := minlz.Decode(data[len(data):size], compressed)
		if err != nil {
			return err
		}
		data = append(data, decoded...)
	}
	return transport.Unmarshal(data, message)
}
