package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ringlog/internal/envelope"
	"ringlog/internal/vfs"
)

// Segments are released in any order, and the last one may end in a torn write. The segments alone therefore show
// neither that one is missing nor that the last was cut. Two files do:
//
//   - The inventory names each segment before it takes an entry. A segment in it must exist, or have been renamed to
//     a free file.
//   - The position file is overwritten after each commit, without a sync. It is exact after a crash of the process,
//     and a lower bound after a power loss.
const (
	inventoryName = "inventory"
	positionName  = "position"
	numberBytes   = 8
)

// GetPositionPath returns the file of the log in directory that each commit overwrites in place.
func GetPositionPath(directory string) string { return filepath.Join(directory, positionName) }

func containsName(sortedNames []string, name string) bool {
	_, isFound := slices.BinarySearch(sortedNames, name)
	return isFound
}

// writeInventory durably names the live segments and the new one at l.position, and makes the free files reusable.
func (l *Log) writeInventory() error {
	l.mutex.Lock()
	numbers := slices.Sorted(maps.Keys(l.segments))
	l.mutex.Unlock()
	var data []byte
	for _, number := range slices.Compact(append(numbers, l.position)) {
		data = littleEndian.AppendUint64(data, number)
	}
	if err := vfs.WriteChecked(l.config.FS, filepath.Join(l.config.Directory, inventoryName), formatVersion, data); err != nil {
		return err
	}
	var reusable []freeFile
	for _, file := range l.freeFiles {
		if file.length > 0 {
			reusable = append(reusable, freeFile{path: file.path, length: file.length})
		} else {
			_ = l.config.FS.Remove(file.path) // The file is empty, and the next Open removes it too.
		}
	}
	l.setFreeFiles(reusable)
	return nil
}

// createPositionFile overwrites a valid file in place, so that a crash never leaves it empty.
func (l *Log) createPositionFile() error {
	openFile := l.config.FS.Open
	if positions, _ := l.readNumbers(positionName); len(positions) != 1 {
		openFile = l.config.FS.Create
	}
	file, err := openFile(GetPositionPath(l.config.Directory))
	if err != nil {
		return err
	}
	l.writer.positionFile = file
	return errors.Join(l.writePosition(), file.Sync())
}

func (l *Log) writePosition() error {
	content := envelope.Format{Version: formatVersion}.Wrap(littleEndian.AppendUint64(nil, l.position))
	_, err := l.writer.positionFile.WriteAt(content, 0)
	return err
}

// readNumbers returns the numbers, at least one, of the inventory or of the position file.
func (l *Log) readNumbers(name string) ([]uint64, error) {
	data, err := vfs.ReadChecked(l.config.FS, filepath.Join(l.config.Directory, name), formatVersion)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 || len(data)%numberBytes != 0 {
		return nil, fmt.Errorf("%s has %d bytes of data: %w", name, len(data), envelope.ErrCorrupt)
	}
	var numbers []uint64
	for encoded := range slices.Chunk(data, numberBytes) {
		numbers = append(numbers, littleEndian.Uint64(encoded))
	}
	return numbers, nil
}

// checkInventory reports whether names holds every file that the directory must have, and returns a position that
// the log has reached.
func (l *Log) checkInventory(names []string) (minPosition uint64, isComplete bool, err error) {
	if !l.config.RequiresInventory && !containsName(names, inventoryName) {
		return 0, hasConsistentFiles(names), nil
	}
	numbers, inventoryErr := l.readNumbers(inventoryName)
	positions, positionErr := l.readNumbers(positionName)
	if err := errors.Join(inventoryErr, positionErr); errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt) {
		l.config.Logger.Error("a WAL file is missing or corrupt", "error", err)
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	for _, number := range numbers {
		if !containsName(names, formatFileName(number, segmentSuffix)) && !containsName(names, formatFileName(number, freeSuffix)) {
			l.config.Logger.Error("a WAL segment is missing", "path", l.getPath(number, segmentSuffix))
			return 0, false, nil
		}
	}
	return positions[0], true, nil
}

// hasConsistentFiles checks a directory without an inventory: each index has its segment, and the last segment, which
// has no index, exists.
func hasConsistentFiles(names []string) bool {
	hasLastSegment := false
	for _, name := range names {
		if stem, isSegment := strings.CutSuffix(name, segmentSuffix); isSegment {
			hasLastSegment = !containsName(names, stem+indexSuffix)
		}
		stem, isIndex := strings.CutSuffix(name, indexSuffix)
		if isIndex && !containsName(names, stem+segmentSuffix) && !containsName(names, stem+freeSuffix) {
			return false
		}
	}
	return hasLastSegment
}

// MayHaveEntries is false if directory is missing, or all its segments are empty.
func MayHaveEntries(directory string) bool { return mayHaveContent(directory, segmentSuffix) }

// MayHaveReleasedEntries is false if directory is missing, or all its free files are empty.
func MayHaveReleasedEntries(directory string) bool { return mayHaveContent(directory, freeSuffix) }

// TruncateFreeFiles empties the free files in directory, whose Log must not be open.
func TruncateFreeFiles(fileSystem vfs.FS, directory string) error {
	closed := Log{config: Config{FS: fileSystem, Directory: directory}}
	names, err := fileSystem.ListDirectory(directory)
	for _, name := range names {
		if strings.HasSuffix(name, freeSuffix) {
			err = errors.Join(err, closed.truncateFreeFile(filepath.Join(directory, name)))
		}
	}
	return err
}

func mayHaveContent(directory, suffix string) bool {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return strings.HasSuffix(entry.Name(), suffix) && (err != nil || info.Size() > 0)
	})
}

// CheckFiles returns vfs.ErrFileLost if the directory lacks a file that the next Open needs.
func (l *Log) CheckFiles() error {
	l.mutex.Lock()
	segments := make([]segment, 0, len(l.segments))
	for _, live := range l.segments {
		segments = append(segments, *live)
	}
	l.mutex.Unlock()

	for _, live := range segments {
		err := l.checkSegmentFiles(live)
		if isReleased := l.getSegment(live.number) == nil; err != nil && !isReleased {
			return err
		}
	}
	return vfs.RequireFiles(l.config.FS, l.config.Directory, inventoryName, positionName)
}

func (l *Log) checkSegmentFiles(live segment) error {
	if live.length == 0 {
		// The writer may replace the file of an empty segment.
		return vfs.RequireFiles(l.config.FS, l.config.Directory, formatFileName(live.number, segmentSuffix))
	}
	if live.isSealed {
		if err := vfs.RequireFiles(l.config.FS, l.config.Directory, formatFileName(live.number, indexSuffix)); err != nil {
			return err
		}
	}
	return l.config.FS.CheckFile(l.getPath(live.number, segmentSuffix), live.file, int64(live.length))
}
