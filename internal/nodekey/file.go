package nodekey

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"

	"ringlog/internal/envelope"
	"ringlog/internal/vfs"
)

const (
	// FileName is the name of the checked file, in the data directory, that holds the seed of the disk key.
	FileName          = "node-key"
	fileFormatVersion = 1
)

// LoadDiskKey returns the disk key of directory. It stores a new key if the file is missing or corrupt: peers accept any key
// that a start registers.
func LoadDiskKey(directory string) (ed25519.PrivateKey, error) {
	path := filepath.Join(directory, FileName)
	seed, err := vfs.ReadChecked(vfs.OS{}, path, fileFormatVersion)
	if len(seed) == ed25519.SeedSize {
		return ed25519.NewKeyFromSeed(seed), nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, envelope.ErrCorrupt) {
		return nil, err
	}
	if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
		return nil, err
	}
	key := GenerateKey()
	return key, vfs.WriteChecked(vfs.OS{}, path, fileFormatVersion, key.Seed())
}
