package ingester

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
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
	fault      diskFault
	// isStalled is the last result of checkStalls.
	isStalled                 atomic.Bool
	walProgress, fileProgress writeProgress
	readProgress              readProgress

	// removalMutex keeps a removal from overtaking the write of the same replica file. It precedes identityMutex.
	removalMutex sync.RWMutex
	removals     removalQueue
	// identityMutex guards the changes of identity after the start, and the writes of its file.
	identityMutex sync.Mutex
	identity      diskIdentity
	// owner is the content of the owner file, and hasIdentityFile reports whether the start found a valid identity file.
	owner           ownerFile
	hasIdentityFile bool
}

// diskIdentity is the content of the identity file.
type diskIdentity struct {
	replica.DiskIdentity
	// WALFingerprint is the result of readWALFingerprint at the last start.
	WALFingerprint string `cbor:",omitempty"`
	// ReplicaFiles names the state and notice files. Invariant: each of them exists, unless another program deleted it.
	ReplicaFiles []string `cbor:",omitempty"`
}

// stateFile is the content of a partition's state file.
type stateFile struct {
	Partition model.PartitionID
	State     replica.State
}

// OpenDisk creates and locks the data directory. It changes no existing file, since the start may yet be refused.
func OpenDisk(directory string) (*Disk, error) { return OpenDiskWithOwner(directory, "", "") }

// OpenDiskWithOwner is OpenDisk for a caller that has other proof of the owner after ErrUnknownOwner. clusterID and nodeID stand in
// for the owner file, so the replicas keep their records, and catch up from both peers.
func OpenDiskWithOwner(directory, clusterID string, nodeID model.NodeID) (*Disk, error) {
	return openDisk(directory, func(disk *Disk) error {
		if !disk.hasIdentityFile && disk.owner.ClusterID == "" && clusterID != "" {
			disk.identity.ClusterID, disk.identity.NodeID = clusterID, nodeID
		}
		return nil
	})
}

// openDisk calls resolveOwner under the directory's lock, before it checks the owner.
func openDisk(directory string, resolveOwner func(*Disk) error) (*Disk, error) {
	disk := &Disk{directory: directory, startToken: rand.Text()}
	if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
		return nil, err
	}
	var err error
	if disk.lockFile, err = os.OpenFile(filepath.Join(directory, "lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return nil, err
	}
	if err := unix.Flock(int(disk.lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		owner, _ := ReadDiskIdentity(directory) // It serves only the message.
		return nil, errors.Join(fmt.Errorf("data directory %s is in use by another process (node ID %q): %w", directory, owner.NodeID, err), disk.Close())
	}
	if err := disk.readIdentity(); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	if err := resolveOwner(disk); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	if err := disk.checkOrigin(); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

// ReadDiskIdentity returns what directory records, without locking or creating it.
func ReadDiskIdentity(directory string) (replica.DiskIdentity, error) {
	disk := &Disk{directory: directory}
	err := disk.readIdentity()
	return disk.identity.DiskIdentity, err
}

// GetIdentity returns what the directory records. Until New is called, that describes the previous start.
func (d *Disk) GetIdentity() replica.DiskIdentity {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.identity.DiskIdentity
}

// ReadLastPublishedNotices returns replica.State.LastPublishedNotices of each partition whose state file is intact.
func (d *Disk) ReadLastPublishedNotices() (map[model.PartitionID]model.IDSet, error) {
	entries, err := os.ReadDir(d.getReplicaDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	notices := map[model.PartitionID]model.IDSet{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != stateSuffix {
			continue
		}
		var file stateFile
		if err := d.readFile(filepath.Join(d.getReplicaDirectory(), entry.Name()), &file); err == nil {
			notices[file.Partition] = file.State.LastPublishedNotices
		} else if !errors.Is(err, envelope.ErrCorrupt) {
			return nil, err
		}
	}
	return notices, nil
}

// StartToken returns the random token of this start, for ring.Register.
func (d *Disk) StartToken() string { return d.startToken }

// Close unlocks the data directory.
func (d *Disk) Close() error { return d.lockFile.Close() }

func (d *Disk) getWALDirectory() string     { return filepath.Join(d.directory, "wal") }
func (d *Disk) getReplicaDirectory() string { return filepath.Join(d.directory, "replicas") }
func (d *Disk) getIdentityPath() string     { return filepath.Join(d.directory, "identity") }
func (d *Disk) getReservePath() string      { return filepath.Join(d.directory, "reserve") }

// getStartReservePath names a second reserve, which only a start gives up.
func (d *Disk) getStartReservePath() string { return filepath.Join(d.directory, "start-reserve") }

// getMarkerPath names an empty file that is never modified, so that its vfs.GetFileIdentity is constant.
func (d *Disk) getMarkerPath() string { return filepath.Join(d.getWALDirectory(), "marker") }

func (d *Disk) getStatePath(partition model.PartitionID) string {
	return filepath.Join(d.getReplicaDirectory(), fmt.Sprint(partition, stateSuffix))
}

func (d *Disk) getNoticePath(partition model.PartitionID, id model.ID) string {
	return filepath.Join(d.getReplicaDirectory(), fmt.Sprintf("%d-%s%s", partition, id, noticeSuffix))
}

// prepareStart creates what a new directory lacks.
func (d *Disk) prepareStart() error {
	// A start writes a few small files, even on a full disk. The reserves are created again when there is room.
	if err := errors.Join(removeIfPresent(d.getReservePath()), removeIfPresent(d.getStartReservePath())); err != nil {
		return err
	}
	for _, path := range []string{d.getWALDirectory(), d.getReplicaDirectory()} {
		if err := (vfs.OS{}).MakeDirectory(path); err != nil {
			return err
		}
	}
	marker, err := os.OpenFile(d.getMarkerPath(), os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return marker.Close()
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// hasInventories is false for a new directory and for one of the first release, which did not record its files.
func (d *Disk) hasInventories() bool { return d.identity.NodeID != "" }

// recordStart completes start and stores it; see replica.DiskIdentity.RecordStart.
func (d *Disk) recordStart(start replica.DiskStart) (isSame bool, err error) {
	start.Token = d.startToken
	if start.WALIdentity, err = vfs.GetFileIdentity(d.getMarkerPath()); err != nil {
		return false, err
	}
	if !d.hasInventories() {
		// The first release identified the WAL by its directory.
		directoryIdentity, err := vfs.GetFileIdentity(d.getWALDirectory())
		if err != nil {
			return false, err
		}
		if d.identity.WALIdentity == directoryIdentity {
			d.identity.WALIdentity = start.WALIdentity
		}
	}
	if d.identity.WALFingerprint, err = d.readWALFingerprint(); err != nil {
		return false, err
	}
	isSame = d.identity.RecordStart(start)
	return isSame, d.writeFile(d.getIdentityPath(), d.identity)
}

// bindCluster ties the disk to the first cluster that uses it. It precedes the start of any replica.
func (d *Disk) bindCluster(clusterID string) error {
	if err := d.identity.CheckOwner(clusterID, ""); err != nil {
		return fmt.Errorf("data directory %s %w", d.directory, err)
	}
	if d.identity.ClusterID == clusterID && d.identity.FlushedStartToken == "" {
		return nil
	}
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	d.identity.ClusterID, d.identity.FlushedStartToken = clusterID, ""
	return d.writeFile(d.getIdentityPath(), d.identity)
}

func (d *Disk) getFreeBytes() (int64, error) { return vfs.GetFreeBytes(d.directory) }

// createReserves creates the reserve files that are missing or short, if freeBytes allow it. On a full disk, the reserve for
// the next start gets half of what this one has left.
func (d *Disk) createReserves(freeBytes int64) error {
	if freeBytes > minFreeDiskBytes {
		return errors.Join(createFileOfSize(d.getStartReservePath(), reserveFileBytes), createFileOfSize(d.getReservePath(), reserveFileBytes))
	}
	if _, err := os.Stat(d.getStartReservePath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return createFileOfSize(d.getStartReservePath(), min(reserveFileBytes, freeBytes/2))
}

func createFileOfSize(path string, size int64) error {
	if info, err := os.Stat(path); err == nil && info.Size() >= size {
		return nil
	}
	return os.WriteFile(path, make([]byte, size), 0o600)
}

func (d *Disk) writeFile(path string, value any) error {
	data, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	d.fileProgress.startedCount.Add(1)
	defer d.fileProgress.finishedCount.Add(1)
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
