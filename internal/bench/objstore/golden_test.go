package objstore

import (
	"crypto/md5"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"ringlog/internal/goldentest"
	"ringlog/internal/require"
)

// An object file holds the time of its upload, so only reading is pinned.
func TestObjectFilesStayReadable(t *testing.T) {
	requireObjectFile(t, "v1.object", xxh3.HashString128("content").Bytes())
	requireObjectFile(t, "v2.object", md5.Sum([]byte("content")))
}

func requireObjectFile(t *testing.T, goldenName string, contentHash [16]byte) {
	t.Helper()
	expectedETag := fmt.Sprintf(`"%x"`, contentHash)
	const key, content, fileName = "level0/1/a", "content", "37ae0f268e95d2196e852aca4466983f"
	written, err := openStore(t.TempDir())
	require.NoError(t, err)
	defer written.directory.Close()
	_, err = written.putObject(key, strings.NewReader(content), acceptAnyETag)
	require.NoError(t, err)
	current, err := os.ReadFile(written.getPath(key))
	require.NoError(t, err)

	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), goldentest.Read(t, goldenName, current), 0o600))
	reopened, err := openStore(directory)
	require.NoError(t, err)
	defer reopened.directory.Close()
	file, metadata, err := reopened.openObject(key)
	require.NoError(t, err)
	defer file.Close()
	actual, err := io.ReadAll(io.LimitReader(file, metadata.size))
	require.NoError(t, err)
	if string(actual) != content || metadata.etag != expectedETag {
		t.Fatalf("read %q with ETag %s, expected %q with ETag %s", actual, metadata.etag, content, expectedETag)
	}
}
