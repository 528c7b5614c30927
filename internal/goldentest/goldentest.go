// Package goldentest pins stored and wire formats to files in a package's testdata directory.
//
// Stored data outlives the code that wrote it, and a cluster runs two releases during an upgrade, so a golden file
// never changes. A new format version adds new files: run its tests once with -create-golden.
// TestReleasedFilesAreUnchanged enforces that for the stored formats of each release.
package goldentest

import (
	"bytes"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var createsGolden = flag.Bool("create-golden", false, "write the golden files that do not exist yet")

// Read returns the content of testdata/name. With -create-golden, a missing file is first created from current.
func Read(t *testing.T, name string, current []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	golden, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && *createsGolden {
		golden, err = current, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, current, 0o644))
	}
	if err != nil {
		t.Fatal(err)
	}
	return golden
}

// RequireBytes fails the test unless actual is the content of testdata/name.
func RequireBytes(t *testing.T, name string, actual []byte) {
	t.Helper()
	if expected := Read(t, name, actual); !bytes.Equal(actual, expected) {
		t.Fatalf("the encoding differs from testdata/%s:\nactual   %q\nexpected %q", name, actual, expected)
	}
}

// RequireCodec fails the test unless encode turns value into the content of testdata/name, and decode turns that
// content into value. Set every field of value, so that the file pins all of them.
func RequireCodec[Value any](t *testing.T, name string, value Value, encode func(Value) ([]byte, error), decode func([]byte) (Value, error)) {
	t.Helper()
	encoded, err := encode(value)
	if err != nil {
		t.Fatalf("encode %s: %v", name, err)
	}
	RequireBytes(t, name, encoded)
	decoded, err := decode(encoded)
	if err != nil {
		t.Fatalf("decode %s: %v", name, err)
	}
	if difference := cmp.Diff(value, decoded, cmp.Exporter(func(reflect.Type) bool { return true }), cmpopts.EquateEmpty()); difference != "" {
		t.Fatalf("testdata/%s decodes to another value (-expected +actual):\n%s", name, difference)
	}
}
