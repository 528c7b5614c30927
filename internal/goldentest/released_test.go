package goldentest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A change that rewrites a format together with its golden file passes the format's own test, although stored data no
// longer opens. The files under testdata/released, one for each release, have the output of sha256sum for the golden files of
// stored formats and the upgrade fixtures, with paths from the repository's root.
func TestReleasedFilesAreUnchanged(t *testing.T) {
	listPaths, err := filepath.Glob("testdata/released/*.sha256")
	if err != nil || len(listPaths) == 0 {
		t.Fatalf("testdata/released has no list of digests; error %v", err)
	}
	for _, listPath := range listPaths {
		list, err := os.ReadFile(listPath)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(list)) {
			expectedDigest, path, _ := strings.Cut(strings.TrimSpace(line), "  ")
			content, err := os.ReadFile(filepath.Join("../..", path))
			if err != nil {
				t.Errorf("%s pins a released format, and must stay: %v", path, err)
			} else if fmt.Sprintf("%x", sha256.Sum256(content)) != expectedDigest {
				t.Errorf("%s pins a released format, and has changed; restore it, and give the new bytes a new version and file", path)
			}
		}
	}
}
