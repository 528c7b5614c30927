package membership

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"ringlog/internal/envelope"
	"ringlog/internal/ring"
	"ringlog/internal/vfs"
	"ringlog/internal/wait"
)

const (
	lastTimeFileName    = "last-time"
	lastTimeFileVersion = 1
)

// lastTimeRecord is the state of a timeWatcher. Unrecorded is zero if it has no such step.
type lastTimeRecord struct {
	LastTime   int64
	Unrecorded ring.TimeCorrection
}

// restoreLastTime ignores a missing or damaged file. The lease and the other nodes then show a step.
func (s *Service) restoreLastTime() {
	if s.config.DataDirectory == "" {
		return
	}
	var record lastTimeRecord
	data, err := vfs.ReadChecked(vfs.OS{}, filepath.Join(s.config.DataDirectory, lastTimeFileName), lastTimeFileVersion)
	if _, decodeError := binary.Decode(data, binary.LittleEndian, &record); err != nil || decodeError != nil {
		return
	}
	if s.timeWatcher.lastTime = record.LastTime; record.Unrecorded != (ring.TimeCorrection{}) {
		s.timeWatcher.unrecorded = &record.Unrecorded
	}
}

// writeLastTime overwrites the file without a sync, which would delay the WAL. A power loss then leaves an earlier time, but
// a tail's position is a minute earlier too.
func (s *Service) writeLastTime() error {
	s.timeWatcher.mutex.Lock()
	record := lastTimeRecord{LastTime: s.timeWatcher.lastTime}
	if s.timeWatcher.unrecorded != nil {
		record.Unrecorded = *s.timeWatcher.unrecorded
	}
	s.timeWatcher.mutex.Unlock()
	data, _ := binary.Append(nil, binary.LittleEndian, record) // It fails only for a type of variable size.
	file, err := os.OpenFile(filepath.Join(s.config.DataDirectory, lastTimeFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(envelope.Format{Version: lastTimeFileVersion}.Wrap(data))
	return errors.Join(err, file.Close())
}

func (s *Service) runLastTimeWriter(ctx context.Context) {
	for hasFailed := false; s.config.DataDirectory != "" && wait.Sleep(ctx, timeSampleInterval); {
		err := s.writeLastTime()
		if err != nil && !hasFailed {
			s.config.Logger.Warn("cannot record the time in the data directory", "error", err)
		}
		hasFailed = err != nil
	}
}
