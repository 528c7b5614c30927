package ingester

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"ringlog/internal/vfs"
)

// saveReplicaFile writes a state or notice file, and then names it in the identity file, so that its loss is noticed.
func (d *Disk) saveReplicaFile(path string, value any) error {
	return d.applyChange(func() error {
		d.removalMutex.RLock()
		defer d.removalMutex.RUnlock()
		if err := d.writeFile(path, value); err != nil {
			return err
		}
		return d.updateReplicaFiles(func(names []string) []string {
			if name := filepath.Base(path); !slices.Contains(names, name) {
				return append(names, name)
			}
			return names
		})
	})
}

// updateReplicaFiles durably replaces identity.ReplicaFiles. edit may modify its argument.
func (d *Disk) updateReplicaFiles(edit func(names []string) []string) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	next := d.identity
	next.ReplicaFiles = edit(slices.Clone(next.ReplicaFiles))
	if slices.Equal(next.ReplicaFiles, d.identity.ReplicaFiles) {
		return nil
	}
	if err := d.writeFile(d.getIdentityPath(), next); err != nil {
		return err
	}
	d.identity.ReplicaFiles = next.ReplicaFiles
	return nil
}

// removalQueue lets the hundreds of notices of one publication share a write of the identity file.
type removalQueue struct {
	mutex sync.Mutex
	names map[string]bool
}

func (q *removalQueue) add(name string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.names == nil {
		q.names = map[string]bool{}
	}
	q.names[name] = true
}

func (q *removalQueue) takeAll() map[string]bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	names := q.names
	q.names = nil
	return names
}

// removeReplicaFile removes a file from the identity file, and then from the directory. After an error, the file
// stays until the next start.
func (d *Disk) removeReplicaFile(path string) error {
	return d.applyChange(func() error {
		d.removals.add(filepath.Base(path))
		d.removalMutex.Lock()
		defer d.removalMutex.Unlock()
		removed := d.removals.takeAll()
		if len(removed) == 0 {
			return nil
		}
		err := d.updateReplicaFiles(func(names []string) []string {
			return slices.DeleteFunc(names, func(name string) bool { return removed[name] })
		})
		if err != nil {
			return err
		}
		for name := range removed {
			err = errors.Join(err, removeIfPresent(filepath.Join(d.getReplicaDirectory(), name)))
		}
		return err
	})
}

// checkFiles returns vfs.ErrFileLost if a file other than those of package wal is no longer in the directory.
func (d *Disk) checkFiles() error {
	fs := vfs.OS{}
	if err := fs.CheckFile(d.lockFile.Name(), d.lockFile, 0); err != nil {
		return err
	}
	if err := vfs.RequireFiles(fs, "", d.getIdentityPath(), d.getMarkerPath()); err != nil {
		return err
	}
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return vfs.RequireFiles(fs, d.getReplicaDirectory(), d.identity.ReplicaFiles...)
}
