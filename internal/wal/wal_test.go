package wal

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"ringlog/internal/envelope"
	"ringlog/internal/slowtest"
	"ringlog/internal/vfs"
	"ringlog/internal/vfs/vfstest"
)

func getValue(key string) []byte {
	return bytes.Repeat([]byte(key), 1+len(key)*int(key[len(key)-1])%23)
}

// openLog opens the log in fs, and returns the location of each key.
func openLog(t testing.TB, fs vfs.FS) (*Log, map[string]Location, bool) {
	t.Helper()
	locations := map[string]Location{}
	log, isIntact, err := Open(Config{FS: fs, Directory: "wal", SegmentBytes: 1000, Logger: slog.New(slog.DiscardHandler)},
		func(key []byte, location Location) error {
			locations[string(key)] = location
			return nil
		})
	if err != nil {
		t.Fatal(err)
	}
	return log, locations, isIntact
}

// appendKeys appends one entry for each key at once, and returns the locations of those that became durable.
func appendKeys(t testing.TB, log *Log, keys ...string) map[string]Location {
	t.Helper()
	locations := map[string]Location{}
	var group sync.WaitGroup
	for _, key := range keys {
		group.Add(1)
		err := log.Append([]byte(key), getValue(key), func(location Location, err error) {
			if err == nil {
				locations[key] = location
			}
			group.Done()
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	group.Wait()
	return locations
}

func closeLog(t testing.TB, log *Log) {
	t.Helper()
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}

func flipByte(t *testing.T, fs vfs.FS, path string, offset uint32) {
	t.Helper()
	content, _ := fs.ReadFile(path)
	file, _ := fs.Open(path)
	if _, err := file.WriteAt([]byte{^content[offset]}, int64(offset)); err != nil {
		t.Fatal(err)
	}
}

func TestDurableEntriesSurviveErrorsAndPowerLoss(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfstest.NewMemory()
		var liveKeys []string
		var position uint64
		for restart := range 5 {
			log, locations, isIntact := openLog(t, fs)
			if actual := log.GetStats().Position; isIntact != (restart > 0) || actual < position {
				t.Fatalf("seed %d: isIntact = %v, position = %d, expected at least %d", seed, isIntact, actual, position)
			}
			for _, key := range liveKeys {
				if _, ok := locations[key]; !ok {
					t.Fatalf("seed %d: durable entry %s is missing after restart %d", seed, key, restart)
				}
			}
			for key, location := range locations {
				if value, err := log.Read(location, nil); err != nil || !bytes.Equal(value, getValue(key)) {
					t.Fatalf("seed %d: Read(%s) = %q, %v", seed, key, value, err)
				}
			}
			liveKeys = slices.Sorted(maps.Keys(locations))

			// One change fails, and later every change fails, as if the power was cut.
			changeCount, failingChange, lastChange := 0, random.IntN(60), random.IntN(80)
			fs.SetHook(func() error {
				if changeCount++; changeCount == failingChange || changeCount > lastChange {
					return syscall.EIO
				}
				return nil
			})
			for step := range 20 {
				prefix := fmt.Sprintf("%d-%d-", restart, step)
				appended := appendKeys(t, log, []string{prefix + "a", prefix + "b", prefix + "c"}[:1+random.IntN(3)]...)
				maps.Copy(locations, appended)
				liveKeys = append(liveKeys, slices.Sorted(maps.Keys(appended))...)
				for len(liveKeys) > 0 && random.IntN(3) > 0 {
					log.Release(locations[liveKeys[0]])
					liveKeys = liveKeys[1:]
				}
			}
			position = log.GetStats().Position
			closeLog(t, log)
			fs = fs.CloneAfterPowerLoss(random)
		}
	}
}

func TestOpenDistinguishesTornTailFromCorruption(t *testing.T) {
	for corruptKey, expected := range map[string]struct {
		keys     []string
		isIntact bool
	}{"c": {[]string{"a", "b"}, true}, "b": {[]string{"a"}, false}, "a": {nil, false}} {
		fs := vfstest.NewMemory()
		log, locations, _ := openLog(t, fs)
		// A crash during the last commit leaves the position of the previous one.
		var previousPosition []byte
		for _, key := range []string{"a", "b", "c"} {
			previousPosition, _ = fs.ReadFile("wal/position")
			maps.Copy(locations, appendKeys(t, log, key))
		}
		closeLog(t, log)
		writeFile(t, fs, "wal/position", previousPosition)
		flipByte(t, fs, log.getPath(1, segmentSuffix), locations[corruptKey].Offset+frameHeaderBytes)

		log, locations, isIntact := openLog(t, fs)
		if actual := slices.Sorted(maps.Keys(locations)); !slices.Equal(actual, expected.keys) || isIntact != expected.isIntact {
			t.Errorf("entry %s corrupt: keys = %v, isIntact = %v, expected %v", corruptKey, actual, isIntact, expected)
		}
		closeLog(t, log)
	}
}

func TestReadReportsCorruptionInSealedSegment(t *testing.T) {
	fs := vfstest.NewMemory()
	log, _, _ := openLog(t, fs)
	appendKeys(t, log, "a", "b")
	closeLog(t, log)
	log, locations, _ := openLog(t, fs)
	defer closeLog(t, log)
	flipByte(t, fs, log.getPath(1, segmentSuffix), locations["a"].Offset+frameHeaderBytes+1)

	if _, err := log.Read(locations["a"], nil); !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), "0001.segment") {
		t.Errorf("Read of the corrupt entry: error = %v, expected ErrCorrupt with the path", err)
	}
	if value, err := log.Read(locations["b"], nil); err != nil || !bytes.Equal(value, getValue("b")) {
		t.Errorf("Read of the next entry = %q, %v", value, err)
	}
}

func TestReleasedSegmentsFreeTheirSpace(t *testing.T) {
	fs := vfstest.NewMemory()
	log, locations, _ := openLog(t, fs)
	for i := range 500 {
		maps.Copy(locations, appendKeys(t, log, fmt.Sprint("key", i)))
	}
	for _, location := range locations {
		log.Release(location)
	}
	closeLog(t, log)
	names, _ := fs.ListDirectory("wal")
	names = slices.DeleteFunc(names, func(name string) bool {
		content, _ := fs.ReadFile("wal/" + name)
		return len(content) == 0
	})
	if len(names) != maxFreeFiles+3 {
		t.Errorf("files with content = %v, expected the inventory, the position, the active segment and %d free files", names, maxFreeFiles)
	}
	if expected, actual := int64(maxFreeFiles*log.config.SegmentBytes), log.GetStats().ReusableBytes; actual < expected {
		t.Errorf("ReusableBytes = %d, expected at least %d", actual, expected)
	}
	if _, err := log.Read(locations["key0"], nil); !errors.Is(err, ErrReleased) {
		t.Errorf("Read of a released entry: error = %v, expected ErrReleased", err)
	}
}

func TestTruncatedSealedSegmentIsReportedAtOpen(t *testing.T) {
	const path = "wal/0000000000000001.segment"
	for _, keptCount := range []int{0, 1} {
		fs := vfstest.NewMemory()
		log, _, _ := openLog(t, fs)
		written := appendKeys(t, log, "key0", "key1")
		closeLog(t, log)
		// The second start seals the segment. The empty one that it creates is removed, so that the number is reused.
		log, _, _ = openLog(t, fs)
		closeLog(t, log)
		content, err := fs.ReadFile(path)
		if err := errors.Join(err, fs.Remove("wal/0000000000000003.segment")); err != nil {
			t.Fatal(err)
		}
		writeFile(t, fs, path, content[:keptCount*int(written["key0"].Length)+1])

		log, locations, isIntact := openLog(t, fs)
		if isIntact || len(locations) != keptCount {
			t.Errorf("isIntact = %t with %d entries, expected false with %d", isIntact, len(locations), keptCount)
		}
		maps.Copy(locations, appendKeys(t, log, "later0", "later1", "later2"))
		closeLog(t, log)
		log, actual, isIntact := openLog(t, fs)
		closeLog(t, log)
		if !isIntact || !maps.Equal(locations, actual) {
			t.Errorf("the next start has isIntact = %t and entries %v, expected true and %v", isIntact, actual, locations)
		}
	}
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	t.Helper()
	file, err := fs.Create(path)
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// FuzzIndex gives the index a valid checksum, which FuzzOpen cannot find.
func FuzzIndex(f *testing.F) {
	valid := frame(appendFrame(nil, []byte("key"), []byte("value")))
	valid.finishHeader(1, 0)
	f.Add([]byte(valid), appendIndexEntry(nil, valid))
	f.Add([]byte(slices.Concat(valid, valid)), appendIndexEntry(appendIndexEntry(nil, valid), valid))
	f.Fuzz(func(t *testing.T, content, index []byte) {
		fs := vfstest.NewMemory()
		writeFile(t, fs, "wal/0000000000000001.segment", content)
		if err := vfs.WriteChecked(fs, "wal/0000000000000001.index", formatVersion, index); err != nil {
			t.Fatal(err)
		}
		log, locations, _ := openLog(t, fs)
		defer closeLog(t, log)
		for _, location := range locations {
			end := int(location.Offset) + int(location.Length)
			if end > len(content) {
				t.Fatalf("location %+v exceeds the segment of %d bytes", location, len(content))
			}
			value, err := log.Read(location, nil)
			if err != nil && !errors.Is(err, envelope.ErrCorrupt) || !bytes.Contains(content[location.Offset:end], value) {
				t.Fatalf("location %+v has the value %q and the error %v; expected its bytes or ErrCorrupt", location, value, err)
			}
		}
	})
}

func FuzzOpen(f *testing.F) {
	valid := frame(appendFrame(nil, []byte("key"), []byte("value")))
	valid.finishHeader(1, 0)
	f.Add([]byte(valid), appendIndexEntry(nil, valid))
	f.Add(append(slices.Clone([]byte(valid)), valid[:30]...), []byte{})
	f.Fuzz(func(t *testing.T, content, index []byte) {
		fs := vfstest.NewMemory()
		for path, data := range map[string][]byte{"wal/0000000000000001.segment": content, "wal/0000000000000001.index": index} {
			if len(data) > 0 {
				writeFile(t, fs, path, data)
			}
		}
		// An intact index of another format version comes from another release, and must be refused.
		_, indexErr := envelope.Format{Version: formatVersion}.Unwrap(index)
		if hasOtherVersion := indexErr != nil && !errors.Is(indexErr, envelope.ErrCorrupt); hasOtherVersion && len(content) > 0 {
			if _, _, actual := Open(Config{FS: fs, Directory: "wal", Logger: slog.New(slog.DiscardHandler)}, nil); !strings.Contains(fmt.Sprint(actual), indexErr.Error()) {
				t.Fatalf("Open: error = %v, expected %v", actual, indexErr)
			}
			return
		}
		log, locations, _ := openLog(t, fs)
		defer closeLog(t, log)
		for key, location := range locations {
			if value, err := log.Read(location, nil); err != nil || !bytes.Contains(content, append([]byte(key), value...)) {
				t.Fatalf("recovered entry %q = %q, %v; the segment does not contain it", key, value, err)
			}
		}
	})
}
