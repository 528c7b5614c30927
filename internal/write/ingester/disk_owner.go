package ingester

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/wal"
)

// ErrUnknownOwner is wrapped by the error of OpenDisk for a directory that has data, and neither an identity nor an owner file.
var ErrUnknownOwner = errors.New("has data of an unknown cluster")

// ownerFile repeats the owner that the identity file names. Records and notices name no cluster, so a directory that has
// some, and neither file, needs other proof.
type ownerFile struct {
	ClusterID string
	NodeID    model.NodeID
}

func (d *Disk) getOwnerPath() string { return filepath.Join(d.getWALDirectory(), "owner") }

// readOptionalFile is readFile, but a missing or corrupt file is no error.
func (d *Disk) readOptionalFile(path string, value any) (isValid bool, err error) {
	err = d.readFile(path, value)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// readIdentity takes only the owner from the owner file if the identity file is missing or corrupt.
func (d *Disk) readIdentity() (err error) {
	if d.hasIdentityFile, err = d.readOptionalFile(d.getIdentityPath(), &d.identity); err != nil {
		return err
	}
	if _, err := d.readOptionalFile(d.getOwnerPath(), &d.owner); err != nil {
		return err
	}
	if !d.hasIdentityFile {
		d.identity = diskIdentity{}
		d.identity.ClusterID, d.identity.NodeID = d.owner.ClusterID, d.owner.NodeID
	}
	return nil
}

// checkOrigin fails if the directory has data, and does not show whose.
func (d *Disk) checkOrigin() error {
	if d.identity.CheckOwner(d.owner.ClusterID, d.owner.NodeID) != nil {
		return fmt.Errorf("data directory %s mixes the files of node %q of cluster %s with the WAL of node %q of cluster %s",
			d.directory, d.identity.NodeID, d.identity.ClusterID, d.owner.NodeID, d.owner.ClusterID)
	}
	if d.hasIdentityFile || d.identity.ClusterID != "" {
		return nil
	}
	notices, _ := fs.Glob(os.DirFS(d.getReplicaDirectory()), "*"+noticeSuffix) // The pattern is valid.
	if len(notices) == 0 && !wal.MayHaveEntries(d.getWALDirectory()) {
		return nil
	}
	return fmt.Errorf("data directory %s %w, because %s and %s are missing or corrupt: "+
		"restore one of them, or start with an empty directory while the node's peers are running", d.directory, ErrUnknownOwner, d.getIdentityPath(), d.getOwnerPath())
}

// saveOwner writes the owner file unless it is current.
func (d *Disk) saveOwner() error {
	owner := ownerFile{d.identity.ClusterID, d.identity.NodeID}
	if d.owner == owner {
		return nil
	}
	return d.writeFile(d.getOwnerPath(), owner)
}
