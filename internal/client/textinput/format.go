package textinput

import (
	"bufio"
	"compress/bzip2"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
	"github.com/pierrec/lz4/v4"
)

// maxCompressionLayers allows for a file that a careless logrotate pattern has compressed again.
const maxCompressionLayers = 4

// binaryFormat is a format that is recognized by its first bytes.
type binaryFormat struct {
	name string
	// In a magic number, ? stands for any byte.
	magics []string
	// newReader is nil for a format that is refused.
	newReader func(io.Reader) (io.Reader, error)
	// extension is that of a compressed file, and converter is a command that prints the text of a refused one.
	extension, converter string
}

var tarFormat = binaryFormat{name: "a tar archive", converter: "tar -xOf FILE"}

var binaryFormats = []binaryFormat{
	{name: "gzip", extension: ".gz", magics: []string{"\x1f\x8b"},
		newReader: func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }},
	{name: "bzip2", extension: ".bz2", magics: []string{"BZh?1AY&SY", "BZh?\x17rE8P"},
		newReader: func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil }},
	{name: "xz", extension: ".xz", magics: []string{"\xfd7zXZ\x00"},
		newReader: func(source io.Reader) (io.Reader, error) { return xz.NewReader(source, xz.DefaultDictMax) }},
	{name: "zstd", extension: ".zst", magics: []string{"\x28\xb5\x2f\xfd", "\x50\x2a\x4d\x18"},
		// With a concurrency of 1 the decoder starts no goroutine, and need not be closed.
		newReader: func(source io.Reader) (io.Reader, error) {
			return zstd.NewReader(source, zstd.WithDecoderConcurrency(1))
		}},
	{name: "lz4", extension: ".lz4", magics: []string{"\x04\x22\x4d\x18"},
		newReader: func(source io.Reader) (io.Reader, error) { return lz4.NewReader(source), nil }},
	{name: "a zip archive", magics: []string{"PK\x03\x04", "PK\x05\x06"}, converter: "unzip -p FILE"},
	{name: "a 7z archive", magics: []string{"7z\xbc\xaf\x27\x1c"}, converter: "7z x -so FILE"},
	{name: "a rar archive", magics: []string{"Rar!\x1a\x07"}, converter: "unrar p FILE"},
	{name: "compress (.Z) data", magics: []string{"\x1f\x9d"}, converter: "zcat FILE"},
	{name: "lzma data", magics: []string{"\x5d\x00\x00"}, converter: "xzcat FILE"},
	{name: "lzip data", magics: []string{"LZIP\x01"}, converter: "lzip -dc FILE"},
	{name: "lzop data", magics: []string{"\x89LZO\x00"}, converter: "lzop -dc FILE"},
	{name: "a binary systemd journal", magics: []string{"LPKSHHRH"}, converter: "journalctl --file FILE -o json"},
	{name: "a binary login record file (wtmp, btmp or utmp)", converter: "utmpdump FILE", magics: []string{
		"\x01\x00\x00\x00", "\x02\x00\x00\x00", "\x05\x00\x00\x00", "\x06\x00\x00\x00", "\x07\x00\x00\x00", "\x08\x00\x00\x00"}},
	{name: "a Windows event log", magics: []string{"ElfFile\x00"}, converter: "wevtutil qe FILE /lf /f:text"},
}

// TrimCompressionExtension returns name without the extension of a supported compression format.
func TrimCompressionExtension(name string) string {
	for _, format := range binaryFormats {
		name = strings.TrimSuffix(name, format.extension)
	}
	return name
}

// decompress removes the compression layers of source. Unless isRaw, it refuses a known format that does not hold one text.
func decompress(source io.Reader, isRaw bool) (*bufio.Reader, error) {
	for range maxCompressionLayers + 1 {
		reader := bufio.NewReader(&stickyErrorReader{reader: source})
		format := findBinaryFormat(reader)
		if format == nil || isRaw && format.newReader == nil {
			return reader, nil
		}
		if format.newReader == nil {
			return nil, fmt.Errorf("the input is %s, not text; use '%s | ringlog push'", format.name, format.converter)
		}
		var err error
		if source, err = format.newReader(reader); err != nil {
			return nil, fmt.Errorf("read the %s header: %w", format.name, err)
		}
	}
	return nil, fmt.Errorf("the input has more than %d layers of compression", maxCompressionLayers)
}

func findBinaryFormat(reader *bufio.Reader) *binaryFormat {
	for index, format := range binaryFormats {
		if slices.ContainsFunc(format.magics, func(magic string) bool { return hasMagic(reader, magic) }) {
			return &binaryFormats[index]
		}
	}
	// The magic number of tar follows the NUL bytes that pad the link name.
	const tarMagicOffset, tarMagic = 256, "\x00ustar"
	header, _ := reader.Peek(reader.Buffered())
	if len(header) > tarMagicOffset && strings.HasPrefix(string(header[tarMagicOffset:]), tarMagic) {
		return &tarFormat
	}
	return nil
}

// hasMagic waits for a byte only while the preceding ones match, so that a short first line is not delayed.
func hasMagic(reader *bufio.Reader, magic string) bool {
	for index := range len(magic) {
		// A read error recurs when the input is scanned.
		if start, err := reader.Peek(index + 1); err != nil || start[index] != magic[index] && magic[index] != '?' {
			return false
		}
	}
	return true
}

// stickyErrorReader repeats the first error of reader.
type stickyErrorReader struct {
	reader io.Reader
	err    error
}

func (r *stickyErrorReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil {
		count, r.err = r.reader.Read(buffer)
	}
	return count, r.err
}
