package ingester

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/vfs"
)

const (
	// diskFormatVersion is the version of the identity, state and notice files.
	diskFormatVersion = 1
	// reserveFileBytes is the space that is given up when the disk is full, so that notices can still be stored and
	// the WAL can shrink.
	reserveFileBytes = 4 << 20

	stateSuffix  = ".state"
	noticeSuffix = ".notice"
)

// Disk is an ingester's data directory, locked against other processes. docs/formats/wal.md describes its files.
type Disk struct {
	directory  string
	lockFile   *os.File
	startToken string
	identity   diskIdentity
}

// diskIdentity is the content of the identity file.
type diskIdentity struct {
	ClusterID string
	// StartToken is the token of the last start that used this disk. The bucket holds that of the node's last start.
	StartToken string
	// WALIdentity is the inode number and birth time of the WAL's directory.
	WALIdentity string
	Proof       replica.Disk
}

// stateFile is the content of a partition's state file.
type stateFile struct {
	Partition model.PartitionID
	State     replica.State
}

// OpenDisk creates and locks the data directory.
func OpenDisk(directory string) (*Disk, error) {
	disk := &Disk{directory: directory, startToken: rand.Text()}
	for _, path := range []string{directory, disk.getWALDirectory(), disk.getReplicaDirectory()} {
		if err := (vfs.OS{}).MakeDirectory(path); err != nil {
			return nil, err
		}
	}
	var err error
	if disk.lockFile, err = os.OpenFile(filepath.Join(directory, "lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return nil, err
	}
	if err := unix.Flock(int(disk.lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s is in use by another process: %w", directory, err), disk.Close())
	}
	// A start writes a few small files, even on a full disk. The reserve is created again when there is room.
	if err := os.Remove(disk.getReservePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(err, disk.Close())
	}
	err = disk.readFile(disk.getIdentityPath(), &disk.identity)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, envelope.ErrCorrupt) {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// StartToken returns the random token of this start, for ring.Register.
func (d *Disk) StartToken() string { return d.startToken }

// Close unlocks the data directory.
func (d *Disk) Close() error { return d.lockFile.Close() }

func (d *Disk) getWALDirectory() string     { return filepath.Join(d.directory, "wal") }
func (d *Disk) getReplicaDirectory() string { return filepath.Join(d.directory, "replicas") }
func (d *Disk) getIdentityPath() string     { return filepath.Join(d.directory, "identity") }
func (d *Disk) getReservePath() string      { return filepath.Join(d.directory, "reserve") }

func (d *Disk) getStatePath(partition model.PartitionID) string {
	return filepath.Join(d.getReplicaDirectory(), fmt.Sprint(partition, stateSuffix))
}

func (d *Disk) getNoticePath(partition model.PartitionID, id model.ID) string {
	return filepath.Join(d.getReplicaDirectory(), fmt.Sprintf("%d-%s%s", partition, id, noticeSuffix))
}

// recordStart stores the identity for this start, and reports whether the disk is provably the one, with all its
// data, on which the node last ran. After a crash between registration and this call, the next start finds it is not.
func (d *Disk) recordStart(registration ring.Registration, walPosition uint64, isIntact bool) (isSame bool, err error) {
	walIdentity, err := vfs.GetFileIdentity(d.getWALDirectory())
	if err != nil {
		return false, err
	}
	identity := &d.identity
	isSame = isIntact && identity.WALIdentity == walIdentity && identity.StartToken == registration.PreviousStartToken
	identity.Proof = identity.Proof.AddStart(replica.GenerationPosition{Generation: registration.Generation, Position: walPosition}, isSame, d.startToken)
	identity.StartToken, identity.WALIdentity = d.startToken, walIdentity
	return isSame, d.writeFile(d.getIdentityPath(), identity)
}

// bindCluster ties the disk to the first cluster that uses it.
func (d *Disk) bindCluster(clusterID string) error {
	switch d.identity.ClusterID {
	case clusterID:
		return nil
	case "":
		d.identity.ClusterID = clusterID
		return d.writeFile(d.getIdentityPath(), d.identity)
	}
	return fmt.Errorf("data directory %s belongs to cluster %s, but the bucket belongs to cluster %s",
		d.directory, d.identity.ClusterID, clusterID)
}

func (d *Disk) getFreeBytes() (int64, error) {
	var info unix.Statfs_t
	err := unix.Statfs(d.directory, &info)
	return int64(info.Bavail * uint64(info.Bsize)), err
}

// createReserve creates the reserve file if it is missing.
func (d *Disk) createReserve() error {
	if _, err := os.Stat(d.getReservePath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.WriteFile(d.getReservePath(), make([]byte, reserveFileBytes), 0o600)
}

func (d *Disk) writeFile(path string, value any) error {
	data, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	err = vfs.WriteChecked(vfs.OS{}, path, diskFormatVersion, data)
	if errors.Is(err, unix.ENOSPC) && os.Remove(d.getReservePath()) == nil {
		return vfs.WriteChecked(vfs.OS{}, path, diskFormatVersion, data)
	}
	return err
}

func (d *Disk) readFile(path string, value any) error {
	data, err := vfs.ReadChecked(vfs.OS{}, path, diskFormatVersion)
	if err != nil {
		return err
	}
	if err := envelope.UnmarshalCBOR(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
