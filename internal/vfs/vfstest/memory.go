// Package vfstest provides an in-memory file system that simulates power loss and I/O errors.
package vfstest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"ringlog/internal/vfs"
)

// sectorBytes is the unit in which unsynced writes survive or are lost.
const sectorBytes = 64

// Memory is an in-memory vfs.FS. Directories exist implicitly.
type Memory struct {
	mutex        sync.Mutex
	files        map[string]*memoryFile
	durableFiles map[string]*memoryFile
	beforeChange func() error
}

type memoryFile struct {
	memory               *Memory
	content, syncContent []byte
	// dirtyRanges holds the start and end offsets of the writes since the last call of Sync.
	dirtyRanges [][2]int
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{files: map[string]*memoryFile{}, durableFiles: map[string]*memoryFile{}}
}

// SetHook makes every later change call beforeChange first, and fail if it returns an error.
func (m *Memory) SetHook(beforeChange func() error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.beforeChange = beforeChange
}

func (m *Memory) change(apply func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.beforeChange != nil {
		if err := m.beforeChange(); err != nil {
			return err
		}
	}
	return apply()
}

// CloneAfterPowerLoss returns a file system with all synced data and a random part of the unsynced sectors. The
// unsynced directory changes survive together or not at all.
func (m *Memory) CloneAfterPowerLoss(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	files := m.durableFiles
	if random.IntN(2) == 0 {
		files = m.files
	}
	clone := NewMemory()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		file := files[path]
		content := slices.Clone(file.syncContent)
		for offset := 0; offset < len(file.content); offset += sectorBytes {
			if random.IntN(4) > 0 {
				content = writeAt(content, file.content[offset:min(offset+sectorBytes, len(file.content))], offset)
			}
		}
		clone.files[path] = &memoryFile{memory: clone, content: content, syncContent: slices.Clone(content)}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

func writeAt(content, data []byte, offset int) []byte {
	content = append(content, make([]byte, max(0, offset+len(data)-len(content)))...)
	copy(content[offset:], data)
	return content
}

// Create implements vfs.FS.
func (m *Memory) Create(path string) (vfs.File, error) {
	file := &memoryFile{memory: m}
	return file, m.change(func() error {
		m.files[path] = file
		return nil
	})
}

// Open implements vfs.FS.
func (m *Memory) Open(path string) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file, ok := m.files[path]; ok {
		return file, nil
	}
	return nil, fs.ErrNotExist
}

// CheckFile implements vfs.FS.
func (m *Memory) CheckFile(path string, file vfs.File, minBytes int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if named := m.files[path]; named == nil || file != nil && named != file || int64(len(named.content)) < minBytes {
		return vfs.ErrFileLost
	}
	return nil
}

// ReadFile implements vfs.FS.
func (m *Memory) ReadFile(path string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file, ok := m.files[path]; ok {
		return slices.Clone(file.content), nil
	}
	return nil, fs.ErrNotExist
}

// Rename implements vfs.FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.change(func() error {
		file, ok := m.files[oldPath]
		if !ok {
			return fs.ErrNotExist
		}
		delete(m.files, oldPath)
		m.files[newPath] = file
		return nil
	})
}

// Remove implements vfs.FS.
func (m *Memory) Remove(path string) error {
	return m.change(func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, path)
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (m *Memory) ListDirectory(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var names []string
	for path := range m.files {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MakeDirectory implements vfs.FS.
func (m *Memory) MakeDirectory(string) error { return nil }

// SyncDirectory implements vfs.FS.
func (m *Memory) SyncDirectory(directory string) error {
	return m.change(func() error {
		maps.DeleteFunc(m.durableFiles, func(path string, _ *memoryFile) bool { return filepath.Dir(path) == directory })
		for path, file := range m.files {
			if filepath.Dir(path) == directory {
				m.durableFiles[path] = file
			}
		}
		return nil
	})
}

func (f *memoryFile) ReadAt(dst []byte, offset int64) (int, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if count := copy(dst, f.content[min(int(offset), len(f.content)):]); count < len(dst) {
		return count, io.EOF
	}
	return len(dst), nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.memory.change(func() error {
		f.content = writeAt(f.content, data, int(offset))
		f.dirtyRanges = append(f.dirtyRanges, [2]int{int(offset), int(offset) + len(data)})
		return nil
	})
}

// Sync behaves as on Linux: after a failure, the writes stay readable, but no later Sync makes them durable.
func (f *memoryFile) Sync() error {
	f.memory.mutex.Lock()
	dirtyRanges := f.dirtyRanges
	f.dirtyRanges = nil
	f.memory.mutex.Unlock()
	return f.memory.change(func() error {
		for _, offsets := range dirtyRanges {
			f.syncContent = writeAt(f.syncContent, f.content[offsets[0]:offsets[1]], offsets[0])
		}
		return nil
	})
}

func (f *memoryFile) Close() error { return nil }
