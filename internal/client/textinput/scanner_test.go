package textinput

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"testing/iotest"

	"ringlog/internal/require"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const threeLines = "one\ntwo\nthree\n"

func compress(format, text string) string {
	var buffer bytes.Buffer
	var writer io.WriteCloser
	switch format {
	case "gzip":
		writer = gzip.NewWriter(&buffer)
	case "zstd":
		writer = require.Value(zstd.NewWriter(&buffer))
	case "lz4":
		writer = lz4.NewWriter(&buffer)
	}
	require.Value(io.WriteString(writer, text))
	require.Value(0, writer.Close())
	return buffer.String()
}

// formatLines returns each line followed by |, and then the error.
func formatLines(input io.Reader, encodingName string) (string, error) {
	var output strings.Builder
	for line, err := range ReadLines(input, require.Value(ParseEncoding(cmp.Or(encodingName, "utf-8")))) {
		if err != nil {
			return output.String(), err
		}
		if line.IsTooLong {
			output.WriteString("<too long>")
		}
		output.WriteString(string(line.Text) + "|")
	}
	return output.String(), nil
}

func TestInputIsReadAsItsTextOrRefused(t *testing.T) {
	files := fstest.MapFS{"a.log": {Data: []byte(threeLines)}}
	var tarArchive, zipArchive bytes.Buffer
	tarWriter, zipWriter := tar.NewWriter(&tarArchive), zip.NewWriter(&zipArchive)
	require.Value(0, errors.Join(tarWriter.AddFS(files), tarWriter.Close(), zipWriter.AddFS(files), zipWriter.Close()))
	zeros := func(count int) string { return strings.Repeat("\x00", count) }
	for name, test := range map[string]struct{ input, encoding, expected, expectedError string }{
		"empty":                         {},
		"only a byte order mark":        {input: "\xff\xfe"},
		"repeated and empty lines":      {input: "a\na\n\n\n a \n", expected: "a|a||| a |"},
		"CRLF and an inner CR":          {input: "a\r\nb\rc\r\nd", expected: "a|b\rc|d|"},
		"CR":                            {input: "a\r\rb\r", expected: "a||b|"},
		"long file with CR":             {input: strings.Repeat("abc\r", 20_000) + "d\r\ne", expected: strings.Repeat("abc|", 20_000) + "d|e|"},
		"two byte order marks":          {input: "\uFEFF{}\n\uFEFF{}\n", expected: "{}|{}|"},
		"UTF-16":                        {input: "\xff\xfea\x00\r\x00\n\x00\xe9\x00", expected: "a|é|"},
		"UTF-32":                        {input: "\xff\xfe\x00\x00a\x00\x00\x00\n\x00\x00\x00", expected: "a|"},
		"UTF-16 without a mark":         {input: "a\x00b\x00\n\x00", expectedError: "line 1 is not UTF-8 text: it has a NUL byte"},
		"UTF-16 by name":                {input: "a\x00b\x00\n\x00", encoding: "utf-16le", expected: "ab|"},
		"UTF-16 after UTF-8":            {input: "a\nb\x00\n\x00", expected: "a|", expectedError: "line 2 is not UTF-8"},
		"ASCII after UTF-16":            {input: "\xff\xfea\x00\n\x00one\ntwo\n", expected: "a|", expectedError: "ASCII or UTF-8 text was appended"},
		"odd ASCII after UTF-16":        {input: "\xff\xfea\x00\n\x00four\n", expected: "a|", expectedError: "line 2 is not UTF-16LE"},
		"ASCII within UTF-16":           {input: "\xff\xfea\x00\n\x00even\r\nb\x00\n\x00", expected: "a|", expectedError: "text was appended"},
		"odd ASCII twice within UTF-16": {input: "\xff\xfeab\nb\x00\n\x00ab\nb\x00\n\x00", expectedError: "text was appended"},
		"UTF-16 with U+FFFD":            {input: "\xff\xfe\xfd\xff\n\x00\xfd\xff", expected: "\uFFFD|\uFFFD|"},
		"UTF-16 with a lone surrogate":  {input: "\xff\xfe\xfd\xff\n\x00\x00\xd8a\x00", expected: "\uFFFD|", expectedError: "line 2 is not UTF-16LE"},
		"UTF-16 that ends in Chinese":   {input: "\xff\xfe\x0a\x4e\x48\x53", expected: "上午|"},
		"UTF-16BE that ends in Chinese": {input: "\xfe\xff\x4e\x0a", expected: "上|"},
		"UTF-16 that ends in Punjabi":   {input: "\xff\xfe\x38\x0a\x24\x0a", expected: "ਸਤ|"},
		"UTF-8 by another name":         {input: "\uFFFD\n\xff", encoding: "utf8", expected: "\uFFFD|", expectedError: "line 2 is not UTF-8"},
		"GB18030 with U+FFFD":           {input: "\x84\x31\xa4\x37", encoding: "gb18030", expected: "\uFFFD|"},
		"Latin-1 with a C1 byte":        {input: "\x8d\x80\xe9", encoding: "latin1", expected: "\u008d€é|"},
		"raw like wtmp":                 {input: "\x02" + zeros(7), encoding: "raw", expected: "\x02" + zeros(7) + "|"},
		"hole within a character":       {input: "a\xe6\x97" + zeros(300) + "b\n\xe6\x97\n", expected: "a\xe6\x97|b|", expectedError: "line 3 is not UTF-8"},
		"Windows-1252":                  {input: "M\xfcller\n", expectedError: "--encoding"},
		"Windows-1252 by name":          {input: "M\xfcller", encoding: "windows-1252", expected: "Müller|"},
		"GBK by name":                   {input: "\xb4\xed\n\xb4\n", encoding: "gbk", expected: "错|", expectedError: "line 2 is not gbk"},
		"raw":                           {input: "\xff\xfe\r" + zeros(70) + "\n", encoding: "raw", expected: "\xff\xfe\r" + zeros(70) + "|"},
		"copytruncate":                  {input: zeros(MaxLineBytes+9) + "a\n", expected: "a|"},
		"holes after crashes":           {input: "a\n" + zeros(9) + "b\nc" + zeros(300) + "d\n" + zeros(9), expected: "a|b|c|d|"},
		"overlong line":                 {input: "a\n" + strings.Repeat("x", 3*MaxLineBytes) + "\nb", expected: "a|<too long>|b|"},
		"concatenated gzip":             {input: compress("gzip", "\uFEFFa\r\n") + compress("gzip", "b"), expected: "a|b|"},
		"compressed twice":              {input: compress("gzip", compress("zstd", "a")), expected: "a|"},
		"text like a magic number":      {input: "BZh9 PK\n", expected: "BZh9 PK|"},
		"tar":                           {input: compress("gzip", tarArchive.String()), expectedError: "tar archive"},
		"zip":                           {input: zipArchive.String(), expectedError: "zip archive"},
		"journal":                       {input: "LPKSHHRH" + zeros(200), expectedError: "journalctl --file"},
		"journal export":                {input: "MESSAGE\n\x03" + zeros(7) + "a\nb\n", expected: "MESSAGE|", expectedError: "NUL byte"},
		"wtmp":                          {input: "\x02" + zeros(7) + "~" + zeros(375), expectedError: "utmpdump"},
		"lastlog":                       {input: zeros(292_000) + "0A0kpts/0" + zeros(27) + "host" + zeros(252), expectedError: "NUL byte"},
		"lastlog without a host":        {input: zeros(292_000) + "\x10A\x01ktty1" + zeros(284), expectedError: "NUL byte"},
	} {
		t.Run(name, func(t *testing.T) {
			readers := []io.Reader{strings.NewReader(test.input)}
			if len(test.input) < 1<<20 {
				readers = append(readers, iotest.OneByteReader(strings.NewReader(test.input)))
			}
			for _, reader := range readers {
				actual, err := formatLines(reader, test.encoding)
				if actual != test.expected || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
					t.Errorf("expected %.60q and the error %q; actual %.60q and %v", test.expected, test.expectedError, actual, err)
				}
			}
		})
	}
}

func TestCompressedInputIsCompleteOrAnError(t *testing.T) {
	for _, compressed := range []string{compress("gzip", threeLines), string(require.Value(os.ReadFile("testdata/lines.xz"))), compress("zstd", threeLines),
		compress("lz4", threeLines), string(require.Value(os.ReadFile("testdata/lines.bz2")))} {
		for length := 10; length <= len(compressed); length++ {
			actual, err := formatLines(strings.NewReader(compressed[:length]), "")
			const expected = "one|two|three|"
			if !strings.HasPrefix(expected, actual) || err == nil && actual != expected || err != nil && length == len(compressed) {
				t.Errorf("%d bytes of %q: actual %q, error %v", length, compressed, actual, err)
			}
		}
	}
}
