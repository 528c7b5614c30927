package wal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringlog/internal/wait"
)

// A released entry stays on the disk: in its segment until that is released, then in a free file, and then in the unwritten
// end of the segment that reuses the file. An erasure ends all three. It starts a segment in a new file, and every file
// that is older than that segment is truncated instead of reused.

const erasurePollInterval = 50 * time.Millisecond

// runOnWriter runs task between two commits.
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

// Erase returns when no file has an entry that was durable at the call. It calls release, which must lead to the release of
// those entries.
func (l *Log) Erase(ctx context.Context, release func(context.Context) error) error {
	if err := l.runOnWriter(ctx, l.startErasure); err != nil {
		return err
	}
	err := release(ctx)
	for isErased := false; err == nil && !isErased; {
		if !wait.Sleep(ctx, erasurePollInterval) {
			return fmt.Errorf("the WAL in %s still has an older segment, which may be damaged: %w", l.config.Directory, context.Cause(ctx))
		}
		err = l.runOnWriter(ctx, func() (err error) {
			if err := l.truncateErasedFiles(); err != nil {
				return err
			}
			isErased, err = l.isErasureComplete()
			return err
		})
	}
	return err
}

func (l *Log) startErasure() error {
	l.writer.erasedPosition = l.position
	l.writer.hasFailed = true // The bytes after the end of the active segment are unknown.
	return l.prepareSegment()
}

// isErased reports whether the free file must not be reused. The names of files sort by number.
func (l *Log) isErased(file freeFile) bool { return file.path < l.getPath(l.writer.erasedPosition, "") }

func (l *Log) truncateErasedFiles() error {
	files := slices.Clone(l.freeFiles)
	defer l.setFreeFiles(files)
	for index, file := range files {
		if file.length > 0 && l.isErased(file) {
			if err := l.truncateFreeFile(file.path); err != nil {
				return err
			}
			files[index].length = 0
		}
	}
	return nil
}

// isErasureComplete lists the directory, because a released segment keeps its name if the rename fails.
func (l *Log) isErasureComplete() (bool, error) {
	names, err := l.config.FS.ListDirectory(l.config.Directory)
	return !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, segmentSuffix) && name < formatFileName(l.writer.erasedPosition, "")
	}), err
}
