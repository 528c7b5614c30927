// Package wal is a node's write-ahead log: entries of a short key and a value, made durable by group commit, read
// back by location and released in any order. Opening a log reads each segment's index, not its values.
// docs/formats/wal.md describes the files.
package wal

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/vfs"
	"ringlog/internal/wait"
)

// Errors that callers test with errors.Is. Read also returns envelope.ErrCorrupt.
var (
	ErrReleased = errors.New("the WAL entry was released")
	ErrClosed   = errors.New("the WAL is closed")
)

// Config configures a Log.
type Config struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size at which a segment is sealed. In a large log that size grows, up to MaxSegmentBytes: a new segment
	// costs the commits several syncs, and only maxFreeFiles segments are kept for reuse.
	SegmentBytes, MaxSegmentBytes int
	// CommitInterval is the least time between two syncs while urgent appends are concurrent. A sync costs as much CPU as
	// writing about 200 KB, so waiting lets more entries share one. A lone writer is not delayed.
	CommitInterval time.Duration
	// RequiresInventory is false for a directory that may come from the first release, which wrote no inventory.
	RequiresInventory bool
	// ReportDamage, unless it is nil, is called before Open changes a file of a log that is not intact. Those changes hide
	// the damage from the next Open.
	ReportDamage func() error
	Logger       *slog.Logger
}

// Location is the address of a durable entry.
type Location = model.WALLocation

// segment is one file. Its number is the position of its first entry.
type segment struct {
	number uint64
	file   vfs.File
	// Log.mutex guards the other fields. Only the writer goroutine changes length, so it reads that without the lock.
	length uint32
	// liveCount is the number of entries that are not released. A sealed segment is removed when it reaches 0.
	liveCount int
	isSealed  bool
}

// Log is a write-ahead log. Its methods are safe for concurrent use.
type Log struct {
	syncTimes syncTimes
	config    Config
	// writerSignal wakes the goroutine that commits entries and removes segments.
	writerSignal wait.Signal
	// commitTimer wakes that goroutine at pending.deadline.
	commitTimer *time.Timer
	stopped     chan struct{}
	// writerTasks has that goroutine run a function after the commit of the queued entries.
	writerTasks chan func()

	// mutex guards the fields up to isClosed. Only the writer goroutine changes position, totalBytes, releasedSegments and
	// freeFiles, so it reads them without the lock.
	mutex   sync.Mutex
	pending batch
	// nextUrgentCommitTime is Config.CommitInterval after the last commit of several urgent entries.
	nextUrgentCommitTime time.Time
	segments             map[uint64]*segment
	// position is 1 plus the number of entries that were ever made durable.
	position                uint64
	totalBytes, commitCount int64
	// releasedSegments holds those that are no longer in segments, but whose files are not renamed yet.
	releasedSegments []*segment
	// freeFiles holds the released segments, oldest first.
	freeFiles []freeFile
	isClosed  bool

	// hasSkippedSegments is constant after Open.
	hasSkippedSegments bool

	writer writer
}

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%016x%s", number, suffix)
}

func (l *Log) getPath(number uint64, suffix string) string {
	return filepath.Join(l.config.Directory, formatFileName(number, suffix))
}

func (l *Log) getSegment(number uint64) *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[number]
}

// Read returns the value at location. It uses the capacity of buffer if that is at least location.Length.
func (l *Log) Read(location Location, buffer []byte) ([]byte, error) {
	source := l.getSegment(location.Segment)
	if source == nil {
		return nil, ErrReleased
	}
	entry := frame(slices.Grow(buffer[:0], int(location.Length))[:location.Length])
	_, err := source.file.ReadAt(entry, int64(location.Offset))
	switch {
	case err == nil && entry.isValid(location.Segment):
		return entry.value(), nil
	case l.getSegment(location.Segment) == nil:
		return nil, ErrReleased
	case err == nil || errors.Is(err, io.EOF):
		err = envelope.ErrCorrupt
	}
	return nil, fmt.Errorf("read %s at offset %d: %w", l.getPath(location.Segment, segmentSuffix), location.Offset, err)
}

// Release frees an entry. A segment is deleted or recycled when all its entries are released; until then, the next
// Open returns its released entries too.
func (l *Log) Release(location Location) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	owner := l.segments[location.Segment]
	owner.liveCount--
	if owner.liveCount == 0 {
		l.writerSignal.Notify()
	}
}

// Stats describes a log at one moment.
type Stats struct {
	// Position increases by one with each durable entry, across restarts.
	Position uint64
	// OldestPosition is at most the position of any entry that the next Open could return.
	OldestPosition uint64
	// Bytes is the total length of the segments.
	Bytes int64
	// ReusableBytes is the disk space of released segments that new ones will overwrite.
	ReusableBytes int64
	// CommitCount is the number of synced batches since Open.
	CommitCount int64
}

// GetStats returns the log's current statistics.
func (l *Log) GetStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := Stats{Position: l.position, OldestPosition: l.position, Bytes: l.totalBytes, CommitCount: l.commitCount}
	for number := range l.segments {
		stats.OldestPosition = min(stats.OldestPosition, number)
	}
	for _, released := range l.releasedSegments {
		stats.OldestPosition = min(stats.OldestPosition, released.number)
	}
	for _, file := range l.freeFiles {
		stats.ReusableBytes += int64(file.length)
	}
	return stats
}

// Close commits the queued entries and closes the files.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.writerSignal.Notify()
	<-l.stopped
	// Without the sync, the position remains a valid lower bound.
	if err := l.writer.positionFile.Sync(); err != nil {
		l.config.Logger.Warn("cannot sync the WAL position", "error", err)
	}
	return l.closeFiles()
}

func (l *Log) closeFiles() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var err error
	if l.writer.positionFile != nil {
		err = l.writer.positionFile.Close()
	}
	for _, open := range slices.AppendSeq(slices.Clone(l.releasedSegments), maps.Values(l.segments)) {
		err = errors.Join(err, open.file.Close())
	}
	return err
}
