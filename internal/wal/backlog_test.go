package wal

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/vfs/vfstest"
)

func TestQueuedEntriesAreNotMovedAndSurviveARestart(t *testing.T) {
	fs := vfstest.NewMemory()
	log, _, _ := openLog(t, fs)
	resumed := make(chan struct{})
	log.writerTasks <- func() { <-resumed }
	values := map[string][]byte{}
	var firstByte *byte
	for index, size := range []int{1, minChunkBytes / 2, minChunkBytes / 2, 0, 3 * minChunkBytes, minChunkBytes - frameHeaderBytes - 1, 1} {
		key := fmt.Sprint(index)
		values[key] = bytes.Repeat([]byte(key), size)
		require.NoError(t, log.AppendWithDelay([]byte(key), values[key], time.Hour, func(location Location, _ error) {
			if actual, err := log.Read(location, nil); err != nil || !bytes.Equal(actual, values[key]) {
				t.Errorf("entry %s has %d bytes and the error %v; expected %d bytes", key, len(actual), err, size)
			}
		}))
		if firstByte != nil && firstByte != &log.pending.chunks[0][0] {
			t.Errorf("entry %s moved the queued entries", key)
		}
		firstByte = &log.pending.chunks[0][0]
	}
	close(resumed)
	closeLog(t, log)

	log, locations, _ := openLog(t, fs)
	defer closeLog(t, log)
	for key, expected := range values {
		if actual, err := log.Read(locations[key], nil); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("after a restart, entry %s has %d bytes and the error %v; expected %d bytes", key, len(actual), err, len(expected))
		}
	}
}

func TestSegmentsGrowWithTheLog(t *testing.T) {
	config := Config{FS: vfstest.NewMemory(), Directory: "wal", SegmentBytes: 500, MaxSegmentBytes: 2000, Logger: slog.New(slog.DiscardHandler)}
	log, _, err := Open(config, func([]byte, Location) error { return nil })
	require.NoError(t, err)
	defer closeLog(t, log)
	for _, step := range []struct{ logBytes, expectedBytes int }{{4000, config.SegmentBytes}, {50_000, config.MaxSegmentBytes}} {
		maxOffset := 0
		for log.GetStats().Bytes < int64(step.logBytes) {
			maxOffset = max(maxOffset, int(appendKeys(t, log, "key")["key"].Offset))
		}
		if maxOffset >= step.expectedBytes || maxOffset < step.expectedBytes-100 {
			t.Errorf("in a log of %d bytes, the highest offset is %d; expected just under %d", step.logBytes, maxOffset, step.expectedBytes)
		}
	}
}
