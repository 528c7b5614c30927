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
	if key, err := readDiskKey(directory); key != nil || err != nil {
		return key, err
	}
	if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
		return nil, err
	}
	key := GenerateKey()
	return key, vfs.WriteChecked(vfs.OS{}, filepath.Join(directory, FileName), fileFormatVersion, key.Seed())
}

// ReadDiskFingerprint returns the fingerprint of the disk key of directory, or "" if the file is missing or corrupt.
func ReadDiskFingerprint(directory string) (Fingerprint, error) {
	key, err := readDiskKey(directory)
	if key == nil {
		return "", err
	}
	return computeFingerprint(key.Public().(ed25519.PublicKey)), nil
}

// readDiskKey returns nil and no error if the file is missing or corrupt.
func readDiskKey(directory string) (ed25519.PrivateKey, error) {
	seed, err := vfs.ReadChecked(vfs.OS{}, filepath.Join(directory, FileName), fileFormatVersion)
	if len(seed) == ed25519.SeedSize {
		return ed25519.NewKeyFromSeed(seed), nil
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, envelope.ErrCorrupt) {
		return nil, nil
	}
	return nil, err
}
