package ingester

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// The segment sizes of wal.Config.
const (
	segmentBytes    = 8 << 20
	maxSegmentBytes = 64 << 20
)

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

func newWALConfig(disk *Disk, logger *slog.Logger) wal.Config {
	return wal.Config{
		FS: vfs.OS{}, Directory: disk.getWALDirectory(), SegmentBytes: segmentBytes, MaxSegmentBytes: maxSegmentBytes,
		RequiresInventory: disk.hasInventories(), ReportDamage: disk.discardProof, Logger: logger,
	}
}

// loadDisk opens the WAL and reads all replica files into i.stored.
func (i *Ingester) loadDisk() error {
	disk, registration := i.config.Disk, i.config.Registration
	if err := disk.prepareStart(); err != nil {
		return err
	}
	if !disk.hasIdentityFile && disk.hasInventories() {
		i.config.Logger.Error("the identity file is missing or corrupt", "path", disk.getIdentityPath())
	}
	areFilesIntact, err := i.loadReplicaFiles()
	if err != nil {
		return err
	}
	wasOverwritten, err := i.detectOverwrite()
	if err == nil && wasOverwritten {
		i.config.Logger.Warn("another program has copied or changed the WAL's files, so the node catches up from both peers")
		err = disk.discardProof()
	}
	if err != nil {
		return err
	}
	var isWALIntact bool
	walConfig := newWALConfig(disk, i.config.Logger)
	walConfig.CommitInterval = i.config.CommitInterval
	i.log, isWALIntact, err = wal.Open(walConfig, func(key []byte, location wal.Location) error {
		partition, header, _, err := quorum.CutRecordKey(key)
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
	i.startPosition, i.hasRecoveredRecords = stats.Position, stats.Bytes > 0 && disk.identity.FlushedStartToken == ""
	isSame, err := disk.recordStart(replica.DiskStart{
		NodeID: i.config.NodeID, PreviousToken: registration.PreviousStartToken, IsIntact: areFilesIntact && isWALIntact && !wasOverwritten,
		Position: replica.GenerationPosition{Generation: registration.Generation, Position: stats.Position}, WitnessedPosition: registration.WALPosition,
		RPCName: i.config.RPCName,
	})
	if err != nil {
		return errors.Join(err, i.log.Close())
	}
	i.config.Logger.Info("opened the WAL", "bytes", stats.Bytes, "generation", registration.Generation, "same_disk", isSame)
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
	var loadedNames []string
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
			if err := os.Remove(path); err != nil {
				return false, err
			}
			continue
		default:
			continue
		}
		if err == nil {
			loadedNames = append(loadedNames, entry.Name())
		} else if errors.Is(err, envelope.ErrCorrupt) {
			i.config.Logger.Error("removing a corrupt replica file", "path", path)
			isIntact = false
			if err = disk.discardProof(); err == nil {
				err = os.Remove(path)
			}
		}
		if err != nil {
			return false, err
		}
	}
	for _, name := range disk.identity.ReplicaFiles {
		if _, isLoaded := slices.BinarySearch(loadedNames, name); !isLoaded {
			i.config.Logger.Error("a replica file is missing", "path", filepath.Join(disk.getReplicaDirectory(), name))
			isIntact = false
		}
	}
	if !isIntact {
		err = disk.discardProof()
	}
	disk.identity.ReplicaFiles = loadedNames
	return isIntact, err
}
