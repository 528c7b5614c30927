package objstore

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/goldentest"
)

// An object file holds the time of its upload, so only reading is pinned.
func TestVersion1ObjectFileStaysReadable(t *testing.T) {
	const key, content, fileName = "level0/1/a", "content", "37ae0f268e95d2196e852aca4466983f"
	written, err := openStore(t.TempDir())
	requireNoError(t, err)
	defer written.directory.Close()
	expected, err := written.putObject(key, strings.NewReader(content), acceptAnyETag)
	requireNoError(t, err)
	current, err := os.ReadFile(written.getPath(key))
	requireNoError(t, err)

	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, fileName), goldentest.Read(t, "v1.object", current), 0o600))
	reopened, err := openStore(directory)
	requireNoError(t, err)
	defer reopened.directory.Close()
	file, metadata, err := reopened.openObject(key)
	requireNoError(t, err)
	defer file.Close()
	actual, err := io.ReadAll(io.LimitReader(file, metadata.size))
	requireNoError(t, err)
	if string(actual) != content || metadata.etag != expected.etag {
		t.Fatalf("read %q with ETag %s, expected %q with ETag %s", actual, metadata.etag, content, expected.etag)
	}
}
