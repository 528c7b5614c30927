package migration

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

type newCompressorFunc func(io.Writer) (io.WriteCloser, error)

// selectCompressor returns the compression that the extension of path names, which may be nil.
func selectCompressor(path string) (newCompressor newCompressorFunc, err error) {
	otherFormats := []string{".parquet", ".csv", ".avro", ".zip", ".tar", ".tgz", ".bz2", ".xz", ".lz4", ".7z"}
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case extension == ".gz":
		newCompressor = func(output io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(output), nil }
	case extension == ".zst":
		newCompressor = func(output io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(output) }
	case slices.Contains(otherFormats, extension):
		err = fmt.Errorf("an export is JSON Lines, not %s; end its name with .jsonl, .jsonl.gz or .jsonl.zst", extension)
	}
	return newCompressor, err
}

// compressFile replaces partial, which is complete, by its compressed form at path. partial is not compressed itself,
// since an interrupted export must truncate it to continue.
func compressFile(partial *os.File, path string, newCompressor newCompressorFunc) (err error) {
	output, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+partialSuffix)
	if err != nil {
		return err
	}
	defer output.Close()
	compressor, err := newCompressor(output)
	if err == nil {
		_, err = io.Copy(compressor, io.NewSectionReader(partial, 0, math.MaxInt64))
		err = errors.Join(err, compressor.Close(), output.Sync())
	}
	if err == nil {
		err = os.Rename(output.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(output.Name()))
	}
	return os.Remove(partial.Name())
}
