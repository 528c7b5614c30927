package wal

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"ringlog/internal/slowtest"
	"ringlog/internal/vfs"
	"ringlog/internal/vfs/vfstest"
)

func removeFiles(t *testing.T, fs vfs.FS, names ...string) {
	t.Helper()
	for _, name := range names {
		if err := fs.Remove("wal/" + name); err != nil {
			t.Fatal(err)
		}
	}
}

// openFilledLog returns a log of several segments, and the location of its last entry.
func openFilledLog(t *testing.T, fs vfs.FS) (log *Log, last Location) {
	log, _, _ = openLog(t, fs)
	for index := range 40 {
		key := fmt.Sprint("key-", index)
		last = appendKeys(t, log, key)[key]
	}
	return log, last
}

// checkReopenedLog reports whether the log is intact at its next start.
func checkReopenedLog(t *testing.T, fs vfs.FS, requiresInventory bool) bool {
	t.Helper()
	config := Config{FS: fs, Directory: "wal", RequiresInventory: requiresInventory, Logger: slog.New(slog.DiscardHandler)}
	log, isIntact, err := Open(config, func([]byte, Location) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	closeLog(t, log)
	return isIntact
}

func TestEveryMissingFileIsReported(t *testing.T) {
	for seed := range uint64(200) {
		fs := vfstest.NewMemory()
		log, _ := openFilledLog(t, fs)
		names, _ := fs.ListDirectory("wal")
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		removed := names[:[]int{0, 1, 1, 2, 5, len(names)}[seed%6]]
		removeFiles(t, fs, removed...)
		if err := log.CheckFiles(); errors.Is(err, vfs.ErrFileLost) != (len(removed) > 0) {
			t.Errorf("without %q, CheckFiles returns %v", removed, err)
		}
		closeLog(t, log)
		if isIntact := checkReopenedLog(t, fs, true); isIntact != (len(removed) == 0) {
			t.Errorf("without %q, isIntact is %t", removed, isIntact)
		}
		if !checkReopenedLog(t, fs, true) {
			t.Errorf("without %q, the second start is not intact either", removed)
		}
	}
}

func TestMissingSegmentOfTheFirstReleaseIsReported(t *testing.T) {
	for _, isLast := range []bool{false, true} {
		fs := vfstest.NewMemory()
		log, location := openFilledLog(t, fs)
		closeLog(t, log)
		if !isLast {
			location.Segment = 1
		}
		removeFiles(t, fs, inventoryName, positionName, formatFileName(location.Segment, segmentSuffix))
		if checkReopenedLog(t, fs, false) {
			t.Errorf("the log is intact without segment %d", location.Segment)
		}
	}
}

func TestDamagedLastCommitIsReportedAfterCloseAndPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		fs := vfstest.NewMemory()
		log, last := openFilledLog(t, fs)
		closeLog(t, log)
		fs = fs.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0)))
		flipByte(t, fs, log.getPath(last.Segment, segmentSuffix), last.Offset+last.Length-1)
		if checkReopenedLog(t, fs, true) {
			t.Errorf("seed %d: the log is intact without its last entry", seed)
		}
	}
}

func TestNothingIsCommittedToALostSegment(t *testing.T) {
	for name, damage := range map[string]func(path string, last Location) error{
		"deleted":   func(path string, _ Location) error { return os.Remove(path) },
		"truncated": func(path string, last Location) error { return os.Truncate(path, int64(last.Offset)) },
		"replaced": func(path string, _ Location) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 4096), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			log, _, _ := openLog(t, vfs.OS{})
			defer closeLog(t, log)
			appendKeys(t, log, "first")
			last := appendKeys(t, log, "last")["last"]
			if err := damage(log.getPath(last.Segment, segmentSuffix), last); err != nil {
				t.Fatal(err)
			}
			if err := log.CheckFiles(); !errors.Is(err, vfs.ErrFileLost) {
				t.Errorf("CheckFiles: expected ErrFileLost, actual %v", err)
			}
			if locations := appendKeys(t, log, "later"); len(locations) > 0 {
				t.Errorf("an entry was committed at %v", locations)
			}
			// The first log is not closed, as after SIGKILL.
			if checkReopenedLog(t, vfs.OS{}, true) {
				t.Error("the log is intact without its last entry")
			}
		})
	}
}

func TestEntryRecoveredAfterAFailedSyncIsDurable(t *testing.T) {
	for seed := range uint64(20) {
		fs := vfstest.NewMemory()
		log, _, _ := openLog(t, fs)
		changeCount := 0
		fs.SetHook(func() error {
			changeCount++
			if isSync := changeCount == 2; isSync {
				return syscall.EIO
			}
			return nil
		})
		if len(appendKeys(t, log, "unsynced")) > 0 {
			t.Fatal("the commit succeeded without its sync")
		}
		closeLog(t, log)
		checkReopenedLog(t, fs, true)

		log, locations, _ := openLog(t, fs.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))))
		if _, err := log.Read(locations["unsynced"], nil); err != nil {
			t.Errorf("seed %d: the entry that the previous start recovered is unreadable: %v", seed, err)
		}
		closeLog(t, log)
	}
}

// A limit of docs/guarantees.md: the files equal those of a power loss before the last append.
func TestWALThatIsCutAfterAPowerLossCountsAsIntact(t *testing.T) {
	fs := vfstest.NewMemory()
	log, _, _ := openLog(t, fs)
	appendKeys(t, log, "first")
	position, err := fs.ReadFile(GetPositionPath("wal"))
	if err != nil {
		t.Fatal(err)
	}
	last := appendKeys(t, log, "second")["second"]
	closeLog(t, log)
	// The power loss undoes the unsynced write of the position.
	writeFile(t, fs, GetPositionPath("wal"), position)
	path := log.getPath(last.Segment, segmentSuffix)
	content, err := fs.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, fs, path, content[:last.Offset])
	if !checkReopenedLog(t, fs, true) {
		t.Error("the log does not count as intact")
	}
}

// unreadableFS fails each ReadFile of path with an I/O error.
type unreadableFS struct {
	vfs.FS
	path string
}

func (f unreadableFS) ReadFile(path string) ([]byte, error) {
	if path == f.path {
		return nil, syscall.EIO
	}
	return f.FS.ReadFile(path)
}

func TestUnreadableSegmentIsSkippedAndKept(t *testing.T) {
	slowtest.SkipIfShort(t)
	fs := vfstest.NewMemory()
	log, last := openFilledLog(t, fs)
	closeLog(t, log)
	log, entries, isIntact := openLog(t, unreadableFS{fs, log.getPath(last.Segment, segmentSuffix)})
	if _, isFound := entries["key-39"]; isIntact || isFound || !log.HasSkippedSegments() {
		t.Errorf("isIntact is %t and the last entry is found = %t, expected a skipped segment", isIntact, isFound)
	}
	appendKeys(t, log, "later")
	closeLog(t, log)
	log, entries, _ = openLog(t, fs)
	defer closeLog(t, log)
	if len(entries) != 41 {
		t.Errorf("once the segment is readable, the log has %d entries, expected 41", len(entries))
	}
}

func TestStartThatIsInterruptedAtAnyChangeKeepsTheLogIntact(t *testing.T) {
	for changeLimit, isInterrupted := 0, true; isInterrupted; changeLimit++ {
		fs := vfstest.NewMemory()
		log, _ := openFilledLog(t, fs)
		closeLog(t, log)
		changeCount := 0
		fs.SetHook(func() error {
			if changeCount++; changeCount > changeLimit {
				return errors.New("the process has ended")
			}
			return nil
		})
		config := Config{FS: fs, Directory: "wal", RequiresInventory: true, Logger: slog.New(slog.DiscardHandler)}
		log, _, err := Open(config, func([]byte, Location) error { return nil })
		if isInterrupted = err != nil; !isInterrupted {
			_ = log.Close() // The hook fails it.
		}
		fs.SetHook(func() error { return nil })
		if !checkReopenedLog(t, fs, true) {
			t.Fatalf("the log is not intact after a start that ended after %d changes", changeLimit)
		}
	}
}
