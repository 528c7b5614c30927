package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/vfs"
	"ringlog/internal/wait"
)

// Open opens or creates a log, and calls visit for each entry, oldest first. key is valid only during the call.
//
// A torn tail is dropped. isIntact is false if entries that were durable may be missing, as in an empty directory.
// Corruption of a value in a segment that has an index is reported by Read.
func Open(config Config, visit func(key []byte, location Location) error) (log *Log, isIntact bool, err error) {
	log = &Log{
		config: config, writerSignal: wait.NewSignal(), stopped: make(chan struct{}), writerTasks: make(chan func()),
		segments: map[uint64]*segment{}, position: 1, commitTimer: time.NewTimer(math.MaxInt64),
	}
	if isIntact, err = log.recoverSegments(visit); err != nil {
		return nil, false, errors.Join(fmt.Errorf("open the WAL in %s: %w", config.Directory, err), log.closeFiles())
	}
	log.writerSignal.Notify()
	go log.runWriter()
	return log, isIntact, nil
}

func (l *Log) recoverSegments(visit func([]byte, Location) error) (isIntact bool, err error) {
	if err := l.config.FS.MakeDirectory(l.config.Directory); err != nil {
		return false, err
	}
	names, err := l.config.FS.ListDirectory(l.config.Directory)
	if err != nil {
		return false, err
	}
	minPosition, isIntact, err := l.checkInventory(names)
	if err == nil && !isIntact {
		err = l.reportDamage()
	}
	if err != nil {
		return false, err
	}
	numbers, err := l.selectSegments(names)
	if err != nil {
		return false, err
	}
	for _, number := range numbers {
		file, err := l.config.FS.Open(l.getPath(number, segmentSuffix))
		if err != nil {
			return false, err
		}
		l.segments[number] = &segment{number: number, file: file, isSealed: true}
	}
	for group := range slices.Chunk(numbers, parallelIndexReads) {
		for i, stored := range l.readIndexFiles(group) {
			recovered, isLast := l.segments[group[i]], group[i] == numbers[len(numbers)-1]
			index, isComplete, err := l.recoverIndex(recovered, stored, isLast)
			if errors.Is(err, errUnreadable) {
				err = l.skipSegment(recovered, minPosition, err)
			} else if err == nil {
				err = l.restoreEntries(recovered, index, visit)
			}
			if err != nil {
				return false, err
			}
			isIntact = isIntact && isComplete
		}
	}
	if l.position < minPosition {
		l.config.Logger.Error("the end of the WAL is missing or corrupt", "position", l.position, "expected_position", minPosition)
		isIntact = false
		if err := l.reportDamage(); err != nil {
			return false, err
		}
	}
	if err := l.createPositionFile(); err != nil {
		return false, err
	}
	// The name of the new segment preserves the position when the recovered segments are removed.
	if empty := l.segments[l.position]; empty != nil {
		l.writer.active, l.writer.hasFailed = empty, true
	}
	return isIntact, l.prepareSegment()
}

// errUnreadable marks a lasting I/O error in a segment or its index.
var errUnreadable = errors.New("the WAL segment is unreadable")

const (
	maxReadAttempts = 4
	readRetryDelay  = 250 * time.Millisecond
)

// retryRead repeats read while it fails with an I/O error. It then adds errUnreadable to the error.
func retryRead(read func() error) error {
	for attempt := 1; ; attempt++ {
		if err := read(); !errors.Is(err, syscall.EIO) {
			return err
		} else if attempt == maxReadAttempts {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		time.Sleep(readRetryDelay)
	}
}

// skipSegment omits an unreadable segment from the log. Its files stay, and the next Open tries them again.
func (l *Log) skipSegment(skipped *segment, minPosition uint64, cause error) error {
	l.config.Logger.Error("skipping a WAL segment; restart the node once it is readable, or delete it to give up its records", "error", cause)
	l.hasSkippedSegments = true
	l.position = max(l.position, skipped.number+1, minPosition)
	delete(l.segments, skipped.number)
	return errors.Join(l.reportDamage(), skipped.file.Close())
}

// HasSkippedSegments reports whether Open has omitted a segment because of I/O errors. The log was then not intact.
func (l *Log) HasSkippedSegments() bool { return l.hasSkippedSegments }

func (l *Log) reportDamage() error {
	if l.config.ReportDamage == nil {
		return nil
	}
	return l.config.ReportDamage()
}

// restoreEntries visits each entry of the valid index, and counts it as a live entry of recovered.
func (l *Log) restoreEntries(recovered *segment, index []byte, visit func([]byte, Location) error) error {
	for {
		length, key, rest, ok := cutIndexEntry(index)
		if !ok {
			break
		}
		if err := visit(key, Location{Segment: recovered.number, Offset: recovered.length, Length: length}); err != nil {
			return err
		}
		recovered.liveCount++
		recovered.length += length
		index = rest
	}
	l.position = recovered.number + uint64(recovered.liveCount)
	l.totalBytes += int64(recovered.length)
	return nil
}

// selectSegments returns the numbers of the segments in names, and removes every numbered file that belongs to none.
// It only empties a free file, whose name records a release until the next inventory is written.
func (l *Log) selectSegments(names []string) ([]uint64, error) {
	var numbers []uint64
	for _, name := range names {
		stem, suffix, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(stem, 16, 64)
		if err != nil {
			continue
		}
		switch path := filepath.Join(l.config.Directory, name); {
		case "."+suffix == segmentSuffix:
			numbers = append(numbers, number)
		case "."+suffix == freeSuffix:
			l.freeFiles = append(l.freeFiles, freeFile{path: path, isInInventory: true})
			err = l.truncateFreeFile(path)
		case "."+suffix != indexSuffix || !containsName(names, stem+segmentSuffix):
			err = l.config.FS.Remove(path)
		}
		if err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// parallelIndexReads is the number of index files that Open reads at once. After a reboot, each is a disk access.
const parallelIndexReads = 64

// indexFile is the outcome of reading a segment's index file.
type indexFile struct {
	index []byte
	err   error
}

func (l *Log) readIndexFiles(numbers []uint64) []indexFile {
	files := make([]indexFile, len(numbers))
	var reads sync.WaitGroup
	for i, number := range numbers {
		reads.Go(func() {
			files[i].err = retryRead(func() (err error) {
				if files[i].index, err = vfs.ReadChecked(l.config.FS, l.getPath(number, indexSuffix), formatVersion); err != nil {
					return err
				}
				return checkIndex(files[i].index, l.segments[number].file)
			})
		})
	}
	reads.Wait()
	return files
}

// recoverIndex returns the index of a segment. If stored is not valid, it scans the segment and writes an index file.
func (l *Log) recoverIndex(recovered *segment, stored indexFile, isLast bool) (index []byte, isComplete bool, err error) {
	indexPath, path := l.getPath(recovered.number, indexSuffix), l.getPath(recovered.number, segmentSuffix)
	isMissing := errors.Is(stored.err, fs.ErrNotExist)
	if !isMissing && !errors.Is(stored.err, envelope.ErrCorrupt) {
		return stored.index, stored.err == nil, stored.err
	}

	var content []byte
	if err := retryRead(func() (err error) {
		content, err = l.config.FS.ReadFile(path)
		return err
	}); err != nil {
		return nil, false, err
	}
	index, lastCommitOffset, offset, err := buildIndex(content, recovered.number)
	if err != nil {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	isComplete = isLast && isMissing && !wasSynced(content, recovered.number, offset)
	if !isComplete {
		l.config.Logger.Error("WAL segment is corrupt; entries after the offset are dropped", "path", path, "offset", offset)
		if err := l.reportDamage(); err != nil {
			return nil, false, err
		}
	}
	if offset == 0 {
		if isMissing {
			return nil, isComplete, nil
		}
		// A new segment may get this number, and must not inherit the index.
		return nil, false, l.config.FS.Remove(indexPath)
	}
	// After a process crash, the last commit may be only in the page cache. If its sync failed, Linux has marked those
	// pages as clean, and writes them only if they are written again.
	if _, err := recovered.file.WriteAt(content[lastCommitOffset:offset], int64(lastCommitOffset)); err != nil {
		return nil, false, err
	}
	if err := recovered.file.Sync(); err != nil {
		return nil, false, err
	}
	return index, isComplete, vfs.WriteChecked(l.config.FS, indexPath, formatVersion, index)
}
