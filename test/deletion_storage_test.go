package test

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/envelope"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// textSearch finds a text in everything that a cluster stores, whether or not anything refers to it.
type textSearch struct {
	t    *testing.T
	text string
}

func (s textSearch) isInSource(source block.Source) (isFound bool) {
	entries := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	for entries.Next() {
		run := entries.Run()
		isFound = isFound || strings.Contains(string(run.Key), s.text) ||
			slices.ContainsFunc(run.Entries, func(entry model.Entry) bool {
				return strings.Contains(string(entry.Line), s.text) || strings.Contains(string(entry.Metadata), s.text)
			})
	}
	requireNoError(s.t, entries.Err())
	return isFound
}

// isInObject fails if data has no footer.
func (s textSearch) isInObject(data []byte) (bool, error) {
	store := buckettest.NewMemory()
	requireNoError(s.t, store.Put(s.t.Context(), "object", data))
	footer, err := merge.ReadTenantFooter(s.t.Context(), store, "object", int64(len(data)))
	for _, section := range footer.Sections {
		blocks, err := block.ReadBlockList(section, block.NewBytesReader(data, 0))
		requireNoError(s.t, err)
		for single := range slices.Chunk(blocks, 1) {
			if s.isInSource(block.NewSectionSource(single, block.NewBytesReader(data, 0), 0)) {
				return true, nil
			}
		}
	}
	return strings.Contains(string(data), s.text), err
}

// isInWALFile looks for a frame at every offset, since a reused file ends with older frames.
func (s textSearch) isInWALFile(data []byte) bool {
	const keyLengthOffset, valueLengthOffset, checksumOffset, headerBytes = 1, 15, 23, 27
	for ; len(data) >= headerBytes; data = data[1:] {
		if data[0] != 1 || envelope.Checksum(data[:checksumOffset]) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
			continue
		}
		start := headerBytes + int(binary.LittleEndian.Uint16(data[keyLengthOffset:]))
		end := start + int(binary.LittleEndian.Uint32(data[valueLengthOffset:]))
		if end <= len(data) && s.isInSource(block.NewRecordSource(data[start:end])) {
			return true
		}
	}
	return false
}

// classifyObject returns the kind of the object key, and whether it has blocks.
func classifyObject(key string) (kind string, hasBlocks bool) {
	switch {
	case strings.HasPrefix(key, "level0/"):
		return "level 0", true
	case strings.HasSuffix(key, ".data"):
		return "tenant object", true
	}
	return key, false
}

// findStoredText returns the sorted kinds of the objects and files that have text.
func (c testCluster) findStoredText(t *testing.T, text string) (kinds []string) {
	t.Helper()
	search, store := textSearch{t, text}, c.openBucket(t)
	for _, key := range listKeys(t, store, "") {
		data, _, err := store.Get(t.Context(), key, "")
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		}
		requireNoError(t, err)
		kind, hasBlocks := classifyObject(key)
		isFound, err := search.isInObject(data)
		if err != nil && hasBlocks {
			t.Fatalf("%s: %v", key, err)
		}
		if isFound {
			kinds = append(kinds, kind)
		}
	}
	if slices.ContainsFunc(c.Nodes, func(node *localcluster.Process) bool { return hasTextInWAL(t, node, text) }) {
		kinds = append(kinds, "wal")
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

// listCacheFiles returns the paths of the disk caches' files. Those are sparse, and cannot be decoded.
func (c testCluster) listCacheFiles(t *testing.T) (paths []string) {
	for _, node := range c.Nodes {
		paths = append(paths, listNodeFiles(t, node, "object-cache")...)
	}
	return paths
}

// listNamedTenants returns those of tenants that the cached object or manifest at path names. A deleted file names none.
func listNamedTenants(t *testing.T, path string, tenants ...string) []string {
	t.Helper()
	data, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		requireNoError(t, err)
	}
	return slices.DeleteFunc(tenants, func(tenant string) bool { return !strings.Contains(string(data), tenant) })
}

func listNodeFiles(t *testing.T, node *localcluster.Process, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, directory, "*"))
	requireNoError(t, err)
	return paths
}

func hasTextInWAL(t *testing.T, node *localcluster.Process, text string) bool {
	return slices.ContainsFunc(listNodeFiles(t, node, "wal"), func(path string) bool {
		data, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) {
			requireNoError(t, err)
		}
		return textSearch{t, text}.isInWALFile(data)
	})
}
