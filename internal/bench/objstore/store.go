package objstore

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/google/btree"
	"golang.org/x/sys/unix"
)

const temporaryFilePrefix = "upload-"

// store keeps each object in one file, named by the hash of its key, and an ordered index of all objects in memory.
// A change becomes visible only after it is synced.
type store struct {
	directory *os.File
	// keyLocks makes a change to an object's file and to its index entry atomic.
	keyLocks    [1024]sync.RWMutex
	keyLockSeed maphash.Seed

	// directoryMutex serializes changes of the directory, as the kernel does. Threads would spin on the kernel's lock.
	directoryMutex sync.Mutex

	indexMutex  sync.RWMutex
	index       *btree.BTreeG[objectMetadata]
	storedBytes int64
}

// openStore locks the directory path, creating it if necessary, and loads the index.
func openStore(path string) (*store, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s := &store{
		directory:   directory,
		keyLockSeed: maphash.MakeSeed(),
		index:       btree.NewG(32, func(a, b objectMetadata) bool { return a.key < b.key }),
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another process is using the directory %s: %w", path, err)
	} else {
		err = s.loadIndex()
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return s, nil
}

func (s *store) loadIndex() error {
	names, err := s.directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(s.directory.Name(), name)
		if strings.HasPrefix(name, temporaryFilePrefix) {
			if err := os.Remove(path); err != nil {
				return err
			}
			continue
		}
		metadata, err := readObjectMetadata(path)
		if err != nil {
			return fmt.Errorf("object file %s: %w", path, err)
		}
		s.insertMetadata(metadata)
	}
	// A killed process may have renamed a file without syncing the directory.
	return s.directory.Sync()
}

func (s *store) getPath(key string) string {
	hash := sha256.Sum256([]byte(key))
	return filepath.Join(s.directory.Name(), hex.EncodeToString(hash[:16]))
}

func (s *store) getKeyLock(key string) *sync.RWMutex {
	return &s.keyLocks[maphash.String(s.keyLockSeed, key)%uint64(len(s.keyLocks))]
}

func (s *store) changeDirectory(change func() error) error {
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	return change()
}

func (s *store) getMetadata(key string) (objectMetadata, bool) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.index.Get(objectMetadata{key: key})
}

func (s *store) insertMetadata(metadata objectMetadata) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	replaced, _ := s.index.ReplaceOrInsert(metadata)
	s.storedBytes += metadata.size - replaced.size
}

func (s *store) getUsage() (objectCount int, storedBytes int64) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.index.Len(), s.storedBytes
}

// openObject returns the file of an object, whose first metadata.size bytes are its content.
func (s *store) openObject(key string) (*os.File, objectMetadata, error) {
	lock := s.getKeyLock(key)
	lock.RLock()
	defer lock.RUnlock()
	metadata, exists := s.getMetadata(key)
	if !exists {
		return nil, metadata, errNoSuchKey
	}
	file, err := os.Open(s.getPath(key))
	return file, metadata, err
}

// putObject stores content under key, unless checkCondition rejects the current ETag, which is empty for a missing
// object, or that of content.
func (s *store) putObject(key string, content io.Reader, checkCondition func(etag, newETag string) error) (metadata objectMetadata, err error) {
	var file *os.File
	if err := s.changeDirectory(func() (err error) {
		file, err = os.CreateTemp(s.directory.Name(), temporaryFilePrefix)
		return err
	}); err != nil {
		return metadata, err
	}
	defer func() {
		if err != nil {
			os.Remove(file.Name())
		}
	}()
	metadata, err = writeObjectFile(file, key, content)
	if err = errors.Join(err, file.Close()); err != nil {
		return metadata, err
	}
	lock := s.getKeyLock(key)
	lock.Lock()
	defer lock.Unlock()
	current, _ := s.getMetadata(key)
	if err := checkCondition(current.etag, metadata.etag); err != nil {
		return metadata, err
	}
	if err := s.changeDirectory(func() error { return os.Rename(file.Name(), s.getPath(key)) }); err != nil {
		return metadata, err
	}
	// The index must describe the renamed file even if the sync fails.
	defer s.insertMetadata(metadata)
	return metadata, s.directory.Sync()
}

func (s *store) deleteObject(key string) error {
	lock := s.getKeyLock(key)
	lock.Lock()
	defer lock.Unlock()
	metadata, exists := s.getMetadata(key)
	if !exists {
		return nil
	}
	if err := s.changeDirectory(func() error { return os.Remove(s.getPath(key)) }); err != nil {
		return err
	}
	err := s.directory.Sync()
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.index.Delete(metadata)
	s.storedBytes -= metadata.size
	return err
}

// listObjects returns up to limit objects whose keys start with prefix and are greater than startAfter.
func (s *store) listObjects(prefix, startAfter string, limit int) (page []objectMetadata, isTruncated bool) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	s.index.AscendGreaterOrEqual(objectMetadata{key: max(prefix, startAfter+"\x00")}, func(metadata objectMetadata) bool {
		if !strings.HasPrefix(metadata.key, prefix) {
			return false
		}
		if isTruncated = len(page) == limit; !isTruncated {
			page = append(page, metadata)
		}
		return !isTruncated
	})
	return page, isTruncated
}
