package ingester

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ringlog/internal/status"
	"ringlog/internal/vfs"
	"ringlog/internal/wait"
	"ringlog/internal/wal"
)

// diskCheckInterval is the time between the checks for lost files, and between the attempts to use a faulty disk.
const diskCheckInterval = time.Second

// exhaustionErrors show a full disk or an overloaded process. Those hit many nodes at once, so treating them as faults
// would spread an outage.
var exhaustionErrors = []error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE, unix.ENOMEM}

// diskFault is the state of a disk that has failed a write or lost a file.
//
// During a fault the replicas store no record and send no summary, so their peers treat the node as dead. They still
// flush, since the WAL's open files may be the last copy of a record. Their changes to the disk are deferred, in order,
// and reported as successful. That is safe because no peer learns of them: after a crash, the disk is as it was when
// the fault began, or has a prefix of the changes. The fault ends when all of them are applied, which to the peers is
// the end of a network partition. A lost file cannot be restored, so that fault lasts until the next start (I6).
type diskFault struct {
	mutex sync.Mutex
	err   error
	// Invariant: deferredChanges is empty if err is nil.
	deferredChanges []func() error
}

// GetFault returns nil unless the disk has failed a write, stalled a write or a read, or lost a file.
func (d *Disk) GetFault() error {
	d.fault.mutex.Lock()
	defer d.fault.mutex.Unlock()
	return d.fault.err
}

// reportError starts a fault if err, the result of a disk operation, shows one.
func (d *Disk) reportError(err error) {
	if err == nil || isExhaustion(err) {
		return
	}
	d.fault.mutex.Lock()
	defer d.fault.mutex.Unlock()
	switch {
	case errors.Is(d.fault.err, vfs.ErrFileLost):
	case errors.Is(err, vfs.ErrFileLost):
		d.fault.err = status.Errorf(status.Unavailable, "data directory %s has lost a file, so the node must be restarted: %w", d.directory, err)
	case d.fault.err == nil && errors.Is(err, errStalledRead):
		d.fault.err = status.Errorf(status.Unavailable, "data directory %s is not readable: %w", d.directory, err)
	case d.fault.err == nil:
		d.fault.err = status.Errorf(status.Unavailable, "data directory %s is not writable: %w", d.directory, err)
	}
}

func isExhaustion(err error) bool {
	return slices.ContainsFunc(exhaustionErrors, func(target error) bool { return errors.Is(err, target) })
}

// applyChange calls change, which must be idempotent. During a fault, it defers the call and returns nil.
func (d *Disk) applyChange(change func() error) error {
	if d.fault.tryDefer(change) {
		return nil
	}
	err := change()
	d.reportError(err)
	if err != nil && d.fault.tryDefer(change) {
		return nil
	}
	return err
}

func (f *diskFault) tryDefer(change func() error) (isDeferred bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err != nil {
		f.deferredChanges = append(f.deferredChanges, change)
	}
	return f.err != nil
}

// applyDeferredChanges ends the fault, unless a change fails or a file is lost. Its calls must not be concurrent.
func (f *diskFault) applyDeferredChanges() {
	for change := f.advanceChanges(0); change != nil; change = f.advanceChanges(1) {
		if change() != nil {
			return
		}
	}
}

// advanceChanges drops appliedCount deferred changes, and returns the next one. If there is none, it ends the fault.
func (f *diskFault) advanceChanges(appliedCount int) func() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.deferredChanges = f.deferredChanges[appliedCount:]
	if errors.Is(f.err, vfs.ErrFileLost) {
		return nil
	}
	if len(f.deferredChanges) > 0 {
		return f.deferredChanges[0]
	}
	f.deferredChanges = nil
	f.err = nil
	return nil
}

// isWritable reports whether both directories take a file as large as a segment, or are merely full.
func (d *Disk) isWritable() bool {
	for _, directory := range []string{d.getWALDirectory(), d.getReplicaDirectory()} {
		path := filepath.Join(directory, "probe"+vfs.TemporarySuffix)
		file, err := vfs.OS{}.Create(path)
		if err == nil {
			_, err = file.WriteAt([]byte{0}, segmentBytes)
			err = cmp.Or(err, file.Sync(), file.Close(), os.Remove(path))
		}
		if err != nil && !isExhaustion(err) {
			return false
		}
	}
	return true
}

// watchDisk finds lost files, and ends a fault once the disk works again.
func (i *Ingester) watchDisk() {
	disk := i.config.Disk
	for wait.Sleep(i.background, diskCheckInterval) {
		disk.reportError(disk.checkFiles())
		disk.reportError(i.log.CheckFiles())
		fault := disk.GetFault()
		if errors.Is(fault, vfs.ErrFileLost) {
			return
		}
		if fault != nil && !disk.isStalled.Load() && disk.isWritable() {
			disk.fault.applyDeferredChanges()
		}
	}
}

// releaseEntry frees a WAL entry, but not before the notice or state that replaces it is on the disk (I5).
func (i *Ingester) releaseEntry(location wal.Location) {
	_ = i.config.Disk.applyChange(func() error {
		i.log.Release(location)
		return nil
	})
}

// checkFault returns the local fault, if any, during which the replicas neither store records nor send summaries.
func (i *Ingester) checkFault() error {
	if err := i.config.Disk.GetFault(); err != nil || i.config.CheckNodeFault == nil {
		return err
	}
	return i.config.CheckNodeFault()
}
