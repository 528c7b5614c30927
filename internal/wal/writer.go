package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"ringlog/internal/vfs"
)

const (
	segmentSuffix = ".segment"
	indexSuffix   = ".index"
	freeSuffix    = ".free"

	// maxFreeFiles bounds the files kept for reuse. Overwriting a file halves the CPU cost of a sync.
	maxFreeFiles = 8
	// segmentCountTarget is the number of segments beyond which they grow, up to Config.MaxSegmentBytes.
	segmentCountTarget = 16
)

// writer is the state that only the writer goroutine uses.
type writer struct {
	// active receives the next commit. It is nil before the first commit and after sealing.
	active *segment
	// index describes the entries of active.
	index []byte
	// hasFailed is set when the bytes after active.length are unknown, so that the segment takes no more entries.
	hasFailed    bool
	positionFile vfs.File
	// erasedPosition is the position at the last erasure. No file of an earlier segment is reused.
	erasedPosition uint64
	// renameError is the failure of the last attempt to rename the segments in Log.releasedSegments, or nil.
	renameError error
}

// freeFile is a released segment that is kept for reuse. It has at least length bytes.
type freeFile struct {
	path   string
	length uint32
	// isInInventory is set while the durable inventory may name the segment. The file's name then records the release.
	isInInventory bool
}

func (l *Log) setFreeFiles(files []freeFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeFiles = files
}

func (l *Log) runWriter() {
	defer close(l.stopped)
	var current batch
	for {
		task := func() {}
		select {
		case <-l.writerSignal:
		case <-l.commitTimer.C:
		case task = <-l.writerTasks:
		}
		isClosed := l.swapPending(&current)

		l.removeReleasedSegments()
		if len(current.callbacks) > 0 {
			l.commit(current)
		}
		task()
		if isClosed {
			return
		}
		current.releaseBuffers()
	}
}

// commit makes a batch durable and calls its callbacks.
func (l *Log) commit(entries batch) {
	err := l.prepareSegment()
	if err == nil {
		err = l.writeChunks(entries.chunks)
	}
	if err != nil {
		for _, done := range entries.callbacks {
			done(Location{}, fmt.Errorf("write the WAL in %s: %w", l.config.Directory, err))
		}
		return
	}

	active := l.writer.active
	location := Location{Segment: active.number, Offset: active.length}
	l.mutex.Lock()
	active.length += uint32(entries.byteCount)
	active.liveCount += len(entries.callbacks)
	l.commitCount++
	l.position += uint64(len(entries.callbacks))
	l.totalBytes += int64(entries.byteCount)
	l.mutex.Unlock()
	_ = l.writePosition() // The previous position remains a valid lower bound.

	callbacks := entries.callbacks
	for entry := range iterateFrames(entries.chunks) {
		l.writer.index = appendIndexEntry(l.writer.index, entry)
		location.Length = uint32(entry.length())
		callbacks[0](location, nil)
		callbacks = callbacks[1:]
		location.Offset += location.Length
	}
}

func (l *Log) writeChunks(chunks [][]byte) error {
	active := l.writer.active
	for entry := range iterateFrames(chunks) {
		entry.finishHeader(active.number, active.length)
	}
	err := l.appendDurably(active, chunks)
	l.writer.hasFailed = err != nil
	return err
}

// appendDurably returns nil only if a restart would find chunks. The first check finds a truncation, which the write
// would hide, and the second a deletion, after which writes still succeed.
func (l *Log) appendDurably(active *segment, chunks [][]byte) error {
	path, offset := l.getPath(active.number, segmentSuffix), int64(active.length)
	if err := l.config.FS.CheckFile(path, active.file, offset); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if _, err := active.file.WriteAt(chunk, offset); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	defer l.syncTimes.addSample(time.Now())
	if err := active.file.Sync(); err != nil {
		return err
	}
	return l.config.FS.CheckFile(path, active.file, offset)
}

// getSegmentLimit returns the size at which the active segment is sealed.
func (l *Log) getSegmentLimit() int64 {
	return max(int64(l.config.SegmentBytes), min(l.totalBytes/segmentCountTarget, int64(l.config.MaxSegmentBytes)))
}

// prepareSegment makes l.writer.active a segment that can take a commit.
func (l *Log) prepareSegment() error {
	previous := l.writer.active
	if previous != nil && !l.writer.hasFailed && int64(previous.length) < l.getSegmentLimit() {
		return nil
	}
	if previous != nil && previous.length > 0 {
		// The index is durable before the next segment exists, so only the last segment can lack one.
		if err := vfs.WriteChecked(l.config.FS, l.getPath(previous.number, indexSuffix), formatVersion, l.writer.index); err != nil {
			return err
		}
	}
	l.writer.hasFailed = true
	file, err := l.createSegmentFile(l.getPath(l.position, segmentSuffix))
	if err != nil {
		return err
	}
	if err := l.writeInventory(); err != nil {
		return errors.Join(err, file.Close())
	}
	l.writer.active = &segment{number: l.position, file: file}
	l.writer.index = l.writer.index[:0]
	l.writer.hasFailed = false

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments[l.position] = l.writer.active
	if previous == nil {
		return nil
	}
	previous.isSealed = true
	if previous.length == 0 {
		// The new segment has the number of the empty one, and replaces it.
		return previous.file.Close()
	}
	return nil
}

func (l *Log) createSegmentFile(path string) (vfs.File, error) {
	open := l.config.FS.Create
	if len(l.freeFiles) > 0 && !l.freeFiles[0].isInInventory && !l.isErased(l.freeFiles[0]) {
		if err := l.config.FS.Rename(l.freeFiles[0].path, path); err == nil {
			open = l.config.FS.Open
		}
		l.setFreeFiles(l.freeFiles[1:])
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	if err := l.config.FS.SyncDirectory(l.config.Directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeReleasedSegments records each release by a rename, which also works on a full disk. The next call repeats one that fails.
func (l *Log) removeReleasedSegments() {
	l.mutex.Lock()
	for number, candidate := range l.segments {
		if candidate.isSealed && candidate.liveCount == 0 {
			l.releasedSegments = append(l.releasedSegments, candidate)
			delete(l.segments, number)
			l.totalBytes -= int64(candidate.length)
		}
	}
	l.mutex.Unlock()
	var remaining []*segment
	var renameError error
	for _, unused := range l.releasedSegments {
		err := l.config.FS.Rename(l.getPath(unused.number, segmentSuffix), l.getPath(unused.number, freeSuffix))
		if err == nil {
			err = l.addFreeFile(unused.number, unused.length)
		} else if !errors.Is(err, fs.ErrNotExist) {
			remaining, renameError = append(remaining, unused), err
			continue
		}
		if err := errors.Join(err, unused.file.Close()); err != nil {
			l.config.Logger.Warn("cannot remove a released WAL segment", "segment", unused.number, "error", err)
		}
	}
	if renameError != nil && l.writer.renameError == nil {
		l.config.Logger.Warn("the rename of a released WAL segment failed and will be repeated", "error", renameError)
	}
	l.writer.renameError = renameError
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releasedSegments = remaining
}

// addFreeFile follows the rename of the released segment number.
func (l *Log) addFreeFile(number uint64, length uint32) error {
	free := freeFile{path: l.getPath(number, freeSuffix), length: length, isInInventory: true}
	var err error
	if len(l.freeFiles) >= maxFreeFiles {
		free.length = 0
		err = l.truncateFreeFile(free.path)
	}
	l.setFreeFiles(append(l.freeFiles, free))
	return errors.Join(err, l.config.FS.Remove(l.getPath(number, indexSuffix)))
}

func (l *Log) truncateFreeFile(path string) error {
	// After a power loss, the file must not be empty under the name of a segment.
	if err := l.config.FS.SyncDirectory(l.config.Directory); err != nil {
		return err
	}
	file, err := l.config.FS.Create(path)
	if err != nil {
		return err
	}
	return file.Close()
}
