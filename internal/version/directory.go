package version

import (
	"encoding/json"
	"os"
	"path/filepath"

	"ringlog/internal/atomicfile"
)

// directoryFileName is the file in which a data directory keeps a copy of the cluster version. It refuses an earlier release
// before that opens the WAL, and restores the version of a rebuilt ring. Its format never changes.
const directoryFileName = "cluster-version"

// DirectoryRecord is the cluster version that a data directory has seen.
type DirectoryRecord struct {
	ClusterID string  `json:"cluster_id"`
	Version   Cluster `json:"cluster_version"`
}

// ReadDirectoryRecord returns the zero value if the file is missing or unreadable. The ring then decides alone.
func ReadDirectoryRecord(directory string) (record DirectoryRecord) {
	if data, err := os.ReadFile(filepath.Join(directory, directoryFileName)); err != nil || json.Unmarshal(data, &record) != nil {
		return DirectoryRecord{}
	}
	return record
}

// WriteDirectoryRecord replaces the file durably.
func WriteDirectoryRecord(directory string, record DirectoryRecord) error {
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, directoryFileName), data)
}
