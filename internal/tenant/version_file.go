package tenant

import (
	"errors"
	"fmt"
	"os"

	"ringlog/internal/atomicfile"
	"ringlog/internal/envelope"
)

// versionFile records on a node's disk the newest version of the root that the node has read.
type versionFile struct {
	header
	ClusterID string `json:"cluster_id"`
	// path is empty on a node without a data directory.
	path string
	// hadChecksum is set if the version that UseVersionFile has read cannot be corrupt.
	hadChecksum bool
}

// UseVersionFile makes s refuse settings older than those that the file at path records for the cluster clusterID, and
// makes Run keep that file up to date. Call it before the first Refresh. It fails only for a file of a later release.
func (s *Store) UseVersionFile(path, clusterID string) error {
	s.versionFile = versionFile{ClusterID: clusterID, path: path}
	var stored versionFile
	data, err := os.ReadFile(path)
	if err == nil {
		err = decodeObject(path, data, &stored)
	}
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		// As with an empty disk, the other evidence remains.
		s.config.Logger.Warn("ignoring an unreadable file", "path", path, "error", err)
	} else if stored.ClusterID == clusterID {
		s.advanceContent(newVersionBound(stored.Version))
		s.versionFile.hadChecksum = stored.Format >= firstChecksumFormat
	}
	return nil
}

func (f *versionFile) advance(version uint64) error {
	if f.path == "" || version <= f.Version {
		return nil
	}
	data, err := encodeObject(versionFile{header: header{formatVersion, version}, ClusterID: f.ClusterID})
	if err != nil {
		return err
	}
	if err := atomicfile.Write(f.path, data); err != nil {
		return err
	}
	f.Version = version
	return nil
}
