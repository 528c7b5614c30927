package objstore

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// An object file holds the content, the key, then an objectTrailer in little-endian byte order.
type objectTrailer struct {
	ContentHash  [16]byte
	ModifiedTime int64 // Unix milliseconds.
	KeyLength    uint16
	Magic        [4]byte
}

// A magic ends every object file. Its last byte is the format version. ContentHash is the MD5, as the ETag of S3 is, or in
// version 1 the XXH3-128.
var (
	objectFileMagic         = [4]byte{'R', 'L', 'O', 2}
	objectFileMagicVersion1 = [4]byte{'R', 'L', 'O', 1}
)

type objectMetadata struct {
	key      string
	etag     string // Quoted.
	size     int64
	modified time.Time
}

func (t objectTrailer) getMetadata(key string, size int64) objectMetadata {
	etag := `"` + hex.EncodeToString(t.ContentHash[:]) + `"`
	return objectMetadata{key: key, etag: etag, size: size, modified: time.UnixMilli(t.ModifiedTime).UTC()}
}

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// writeObjectFile writes and syncs file.
func writeObjectFile(file *os.File, key string, content io.Reader) (objectMetadata, error) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	hasher := md5.New()
	size, err := io.CopyBuffer(io.MultiWriter(hasher, file), content, buffer[:])
	if err != nil {
		return objectMetadata{}, err
	}
	trailer := objectTrailer{[md5.Size]byte(hasher.Sum(nil)), time.Now().UnixMilli(), uint16(len(key)), objectFileMagic}
	suffix, err := binary.Append([]byte(key), binary.LittleEndian, trailer)
	if err != nil {
		return objectMetadata{}, err
	}
	if _, err := file.Write(suffix); err != nil {
		return objectMetadata{}, err
	}
	return trailer.getMetadata(key, size), file.Sync()
}

func readObjectMetadata(path string) (objectMetadata, error) {
	file, err := os.Open(path)
	if err != nil {
		return objectMetadata{}, err
	}
	defer file.Close()
	var trailer objectTrailer
	trailerOffset, err := file.Seek(-int64(binary.Size(trailer)), io.SeekEnd)
	if err != nil {
		return objectMetadata{}, err
	}
	if err := binary.Read(file, binary.LittleEndian, &trailer); err != nil {
		return objectMetadata{}, err
	}
	size := trailerOffset - int64(trailer.KeyLength)
	if trailer.Magic != objectFileMagic && trailer.Magic != objectFileMagicVersion1 || size < 0 {
		return objectMetadata{}, errors.New("the trailer is corrupt or has an unknown format version")
	}
	key := make([]byte, trailer.KeyLength)
	_, err = file.ReadAt(key, size)
	return trailer.getMetadata(string(key), size), err
}
