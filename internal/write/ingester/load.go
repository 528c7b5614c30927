package ingester

import (
	"errors"
	"os"
	"path/filepath"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// segmentBytes is wal.Config.SegmentBytes.
const segmentBytes = 8 << 20

// storedReplica is what the disk holds for one partition.
type storedReplica struct {
	state   replica.State
	notices []*replica.Notice
	records []*replica.Record
}

func (i *Ingester) getStored(partition model.PartitionID) *storedReplica {
	if i.stored[partition] == nil {
		i.stored[partition] = &storedReplica{}
	}
	return i.stored[partition]
}

// loadDisk opens the WAL and reads all replica files into i.stored.
func (i *Ingester) loadDisk() error {
	areFilesIntact, err := i.loadReplicaFiles()
	if err != nil {
		return err
	}
	config := wal.Config{
		FS: vfs.OS{}, Directory: i.config.Disk.getWALDirectory(), SegmentBytes: segmentBytes,
		CommitInterval: i.config.CommitInterval, Logger: i.config.Logger,
	}
	var isWALIntact bool
	i.log, isWALIntact, err = wal.Open(config, func(key []byte, location wal.Location) error {
		partition, header, _, err := cutRecordKey(key)
		if err == nil {
			stored := i.getStored(partition)
			stored.records = append(stored.records, &replica.Record{Header: header, Location: location})
		}
		return err
	})
	if err != nil {
		return err
	}
	stats := i.log.GetStats()
	isSame, err := i.config.Disk.recordStart(i.config.Registration, stats.Position, areFilesIntact && isWALIntact)
	if err != nil {
		return errors.Join(err, i.log.Close())
	}
	i.config.Logger.Info("opened the WAL", "bytes", stats.Bytes, "generation", i.config.Registration.Generation, "same_disk", isSame)
	return nil
}

// loadReplicaFiles reads the state and notice files. It removes corrupt ones, whose content the peers restore.
func (i *Ingester) loadReplicaFiles() (isIntact bool, err error) {
	disk := i.config.Disk
	entries, err := os.ReadDir(disk.getReplicaDirectory())
	if err != nil {
		return false, err
	}
	isIntact = true
	for _, entry := range entries {
		path := filepath.Join(disk.getReplicaDirectory(), entry.Name())
		switch filepath.Ext(path) {
		case stateSuffix:
			var file stateFile
			if err = disk.readFile(path, &file); err == nil {
				i.getStored(file.Partition).state = file.State
			}
		case noticeSuffix:
			var notice replica.Notice
			if err = disk.readFile(path, &notice); err == nil {
				stored := i.getStored(notice.Object.Partition)
				stored.notices = append(stored.notices, &notice)
			}
		case vfs.TemporarySuffix:
			err = os.Remove(path)
		}
		if errors.Is(err, envelope.ErrCorrupt) {
			i.config.Logger.Error("removing a corrupt replica file", "path", path)
			isIntact, err = false, os.Remove(path)
		}
		if err != nil {
			return false, err
		}
	}
	return isIntact, nil
}
