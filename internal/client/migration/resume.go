package migration

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// partialSuffix marks the file of an export that has not ended.
const partialSuffix = ".partial"

// WriteFile writes the export to a new file, which gets the name path when it is complete, and returns the number of lines. It
// continues the file of an interrupted call.
func (e Export) WriteFile(ctx context.Context, path string) (lineCount int64, _ error) {
	newCompressor, err := selectCompressor(path)
	if err != nil {
		return 0, err
	}
	begun, err := e.buildHeader(ctx)
	if err != nil {
		return 0, err
	}
	if info, err := os.Lstat(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	} else if err == nil && (!info.Mode().IsRegular() || info.Size() > 0) {
		return 0, fmt.Errorf("%s exists; delete it, or choose another name, or - for standard output", path)
	}
	file, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE|os.O_APPEND|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := lockPartialFile(file); err != nil {
		return 0, err
	}
	writer := exportWriter{Export: e, output: file, header: begun}
	start, err := writer.findCheckpoint(ctx, file)
	if err == nil {
		err = file.Truncate(start.byteCount)
	}
	if err != nil {
		return 0, fmt.Errorf("continue %s: %w", file.Name(), err)
	}
	err = writer.writeFrom(ctx, start)
	if errors.Is(err, errCountMismatch) {
		writer.lineCount, err = writer.verified.lineCount, errors.Join(err, file.Truncate(writer.verified.byteCount))
	}
	switch {
	case err != nil && writer.lineCount == 0:
		return 0, errors.Join(err, os.Remove(file.Name()))
	case err != nil:
		return writer.lineCount, fmt.Errorf("%w; repeat the command to continue %s", err, file.Name())
	}
	if newCompressor != nil {
		return writer.lineCount, compressFile(file, path, newCompressor)
	}
	if err := file.Sync(); err != nil {
		return writer.lineCount, err
	}
	return writer.lineCount, os.Rename(file.Name(), path)
}

// lockPartialFile fails if another export has the lock of file, or has renamed or deleted file since it was opened.
func lockPartialFile(file *os.File) error {
	// A file system without locks reports another error.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("another export is writing %s", file.Name())
	}
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Lstat(file.Name()); err != nil || !os.SameFile(opened, named) {
		return fmt.Errorf("another export has just ended %s", file.Name())
	}
	return nil
}

// findCheckpoint adopts the header of a partial file, and returns the prefix to keep. That ends before the millisecond of the last
// whole row, or before the window of that row if the server has more entries in it.
func (w *exportWriter) findCheckpoint(ctx context.Context, file io.Reader) (checkpoint, error) {
	reader := bufio.NewReaderSize(file, 64<<10)
	var parser rowParser
	text, err := reader.ReadBytes('\n')
	if errors.Is(err, io.EOF) && isHeaderPrefix(text) {
		return checkpoint{}, nil
	}
	first, parseError := parser.parseRow(text)
	if err != nil && !errors.Is(err, io.EOF) {
		return checkpoint{}, err
	} else if parseError != nil || first.header == nil || first.header.selection != w.header.selection {
		return checkpoint{}, errors.New("it was begun with another server, tenant, query or range; delete it, or choose another name")
	}
	w.header = *first.header
	kept := checkpoint{timestamp: w.header.Start.UnixNano(), byteCount: int64(len(text))}
	window, next := kept, kept
	for {
		text, err := reader.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return checkpoint{}, err
		}
		// A crash can leave a part of a row, or zeros in place of unsynced ones.
		entry, parseError := parser.parseRow(text)
		if err != nil || parseError != nil || len(entry.labels) == 0 || bytes.IndexByte(text, 0) >= 0 {
			break
		}
		if next.timestamp = w.header.getWindowStart(entry.timestamp); next.timestamp > window.timestamp {
			window, kept = next, next
		}
		if next.timestamp = entry.timestamp - entry.timestamp%int64(time.Millisecond); next.timestamp > kept.timestamp {
			kept = next
		}
		next.byteCount += int64(len(text))
		next.lineCount++
	}
	count, err := w.countEntries(ctx, window.timestamp, kept.timestamp)
	if count > kept.lineCount-window.lineCount {
		return window, err
	}
	return kept, err
}

func isHeaderPrefix(text []byte) bool {
	const start = `{"` + headerMember + `":`
	return strings.HasPrefix(start, string(text[:min(len(text), len(start))]))
}
