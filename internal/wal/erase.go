package wal

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringlog/internal/wait"
)

// A released entry stays on the disk: in its segment until that is released, then in a free file, and then in the unwritten
// end of the segment that reuses the file. An erasure ends all three. It starts a segment in a new file, and every file
// that is older than that segment is truncated instead of reused.

const erasurePollInterval = 50 * time.Millisecond

var errOlderSegment = errors.New("the WAL still has an older segment, which may be damaged")

// runOnWriter runs task after the commit of the queued entries, and before the next commit.
func (l *Log) runOnWriter(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	select {
	case l.writerTasks <- func() { result <- task() }:
		return <-result
	case <-l.stopped:
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitForCommit returns when the callbacks of all entries that were queued at the call have run.
func (l *Log) WaitForCommit(ctx context.Context) error {
	return l.runOnWriter(ctx, func() error { return nil })
}

// Erase returns when no file has an entry that was durable or queued at the call. It calls release, which must lead to the release
// of those entries.
func (l *Log) Erase(ctx context.Context, release func(context.Context) error) error {
	var firstKeptName string
	if err := l.runOnWriter(ctx, func() error {
		firstKeptName = formatFileName(l.position, "")
		return l.startErasure()
	}); err != nil {
		return err
	}
	if err := release(ctx); err != nil {
		return err
	}
	isTruncated := map[string]bool{}
	for {
		err := l.runOnWriter(ctx, func() error { return l.eraseOlderFiles(firstKeptName, isTruncated) })
		if !errors.Is(err, errOlderSegment) {
			return err
		}
		if !wait.Sleep(ctx, erasurePollInterval) {
			return errors.Join(err, context.Cause(ctx))
		}
	}
}

func (l *Log) startErasure() error {
	l.writer.erasedPosition = l.position
	l.writer.hasFailed = true // The bytes after the end of the active segment are unknown.
	return l.prepareSegment()
}

// isErased reports whether the free file must not be reused. The names of files sort by number.
func (l *Log) isErased(file freeFile) bool { return file.path < l.getPath(l.writer.erasedPosition, "") }

// eraseOlderFiles truncates the free files before firstKeptName that are not in isTruncated, and adds them to it. It returns
// errOlderSegment if a segment remains. It lists the directory, because l.freeFiles omits a file after a failed operation.
func (l *Log) eraseOlderFiles(firstKeptName string, isTruncated map[string]bool) error {
	names, err := l.config.FS.ListDirectory(l.config.Directory)
	if err != nil {
		return err
	}
	files := slices.Clone(l.freeFiles)
	defer l.setFreeFiles(files)
	for _, name := range names {
		switch path := filepath.Join(l.config.Directory, name); {
		case name >= firstKeptName:
		case strings.HasSuffix(name, segmentSuffix):
			err = errors.Join(fmt.Errorf("%w: %s", errOlderSegment, path), l.writer.renameError)
		case strings.HasSuffix(name, freeSuffix) && !isTruncated[name]:
			if err := l.truncateFreeFile(path); err != nil {
				return err
			}
			isTruncated[name] = true
			if index := slices.IndexFunc(files, func(file freeFile) bool { return file.path == path }); index >= 0 {
				files[index].length = 0
			}
		}
	}
	return err
}
