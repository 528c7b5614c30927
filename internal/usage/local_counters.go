package usage

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/wait"
)

// A process copies each of its objects with counters to a file in Config.CounterDirectory, far more often than it can afford a PUT.
// The next process uploads the files to the same keys, so it counts nothing twice. No request waits for a file, and none is synced.

const (
	localSaveInterval = time.Second
	// dayNameSeparator replaces the slash of a key in the name of its file.
	dayNameSeparator = "_"
	temporarySuffix  = ".tmp"
)

func (s *Service) getCounterPath(key string) string {
	return filepath.Join(s.config.CounterDirectory, strings.Replace(strings.TrimPrefix(key, CounterPrefix), "/", dayNameSeparator, 1))
}

// runLocalCounters uploads the files of earlier processes and writes those of this one, until ctx ends.
func (s *Service) runLocalCounters(ctx context.Context) {
	earlierFiles, err := os.ReadDir(s.config.CounterDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot list the scanned and refused bytes of earlier processes", "error", err)
	}
	uploaded := make(chan struct{})
	defer func() { <-uploaded }()
	go func() {
		defer close(uploaded)
		for _, file := range earlierFiles {
			for s.uploadCounterFile(ctx, file.Name()) != nil && wait.Sleep(ctx, s.getSaveInterval()) {
				s.config.Logger.Warn("cannot save the scanned and refused bytes of an earlier process; retrying", "file", file.Name())
			}
		}
	}()
	changeCounts := map[string]uint64{}
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wait.Sleep(ctx, localSaveInterval)
		err := s.writeCounterFiles(changeCounts)
		if err != nil && !hasFailed {
			s.config.Logger.Warn("a crash would lose the latest scanned and refused bytes", "error", err)
		}
		hasFailed = err != nil
	}
}

// writeCounterFiles makes the files equal to the counters. changeCounts has the dailyCounters.changeCount of each file, by key.
func (s *Service) writeCounterFiles(changeCounts map[string]uint64) error {
	obsolete, changed := maps.Clone(changeCounts), []dailyCounters(nil)
	s.countersMutex.Lock()
	for _, daily := range s.countersByDay {
		if delete(obsolete, daily.key); daily.changeCount != changeCounts[daily.key] {
			changed = append(changed, dailyCounters{key: daily.key, sums: maps.Clone(daily.sums), changeCount: daily.changeCount})
		}
	}
	s.countersMutex.Unlock()
	for key := range obsolete {
		delete(changeCounts, key)
		_ = os.Remove(s.getCounterPath(key)) // The next process removes a file that stays.
	}
	for _, daily := range changed {
		data, err := countersCodec.Encode(daily.sums, 1)
		if err == nil {
			err = replaceFile(s.getCounterPath(daily.key), data)
		}
		if err != nil {
			return err
		}
		changeCounts[daily.key] = daily.changeCount
	}
	return nil
}

func replaceFile(path string, data []byte) error {
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := os.WriteFile(path+temporarySuffix, data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+temporarySuffix, path)
}

// uploadCounterFile raises the object of the file with name to the sums of that file, and removes the file. It returns only errors
// of the bucket.
func (s *Service) uploadCounterFile(ctx context.Context, name string) error {
	path, store := filepath.Join(s.config.CounterDirectory, name), s.config.Store.Bucket()
	key := CounterPrefix + strings.Replace(strings.TrimSuffix(name, temporarySuffix), dayNameSeparator, "/", 1)
	data, readError := os.ReadFile(path)
	if sums, _, err := countersCodec.Decode(data); readError == nil && err == nil {
		stored, err := readCounters(ctx, store, key)
		if err != nil && !errors.Is(err, document.ErrCorrupt) {
			return err
		}
		// The sums only grow, so either side has all counts of the other.
		isLater := func(tenant string) bool { return !stored[tenant].getMaximum(sums[tenant]).isEqual(stored[tenant]) }
		if slices.ContainsFunc(slices.Collect(maps.Keys(sums)), isLater) {
			if err := store.Put(ctx, key, data); err != nil {
				return err
			}
		}
	}
	_ = os.Remove(path) // The next process repeats the upload of a file that stays.
	return nil
}
