package nodekey

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/envelope"
	"ringlog/internal/goldentest"
)

func writeKeyFile(t *testing.T, content []byte) (directory string) {
	directory = t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, FileName), content, 0o600); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestMissingOrCorruptDiskKeyIsReplacedOnceByAPrivateFile(t *testing.T) {
	for _, directory := range []string{filepath.Join(t.TempDir(), "missing"), writeKeyFile(t, []byte("corrupt"))} {
		first, firstErr := LoadDiskKey(directory)
		second, secondErr := LoadDiskKey(directory)
		info, statErr := os.Stat(filepath.Join(directory, FileName))
		if err := errors.Join(firstErr, secondErr, statErr); err != nil {
			t.Fatal(err)
		}
		if !first.Equal(second) || info.Mode() != 0o600 {
			t.Errorf("expected equal keys and mode 0600, actual equality %t and mode %s", first.Equal(second), info.Mode())
		}
	}
}

func TestVersion1KeyFileAndFingerprint(t *testing.T) {
	content := envelope.Format{Version: 1}.Wrap(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	key, err := LoadDiskKey(writeKeyFile(t, goldentest.Read(t, "v1-node-key", content)))
	if err != nil {
		t.Fatal(err)
	}
	goldentest.RequireBytes(t, "v1-fingerprint", []byte(computeFingerprint(key.Public().(ed25519.PublicKey))))
}

func TestKeyFileOfANewerReleaseIsNotReplaced(t *testing.T) {
	directory := writeKeyFile(t, envelope.Format{Version: fileFormatVersion + 1}.Wrap(nil))
	if _, err := LoadDiskKey(directory); !errors.Is(err, envelope.ErrUnsupportedVersion) {
		t.Errorf("expected ErrUnsupportedVersion, actual %v", err)
	}
}
