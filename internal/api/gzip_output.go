package api

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// gzipHeader is the header of RFC 1952 for DEFLATE, without a name, a time or an operating system.
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalDeflateBlock is an empty stored block with the bit BFINAL.
	finalDeflateBlock = "\x01\x00\x00\xff\xff"
)

var flateWriters = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return compressor
}}

// gzipOutput writes one gzip member, and compresses each chunk independently. Unlike gzip.Writer, it therefore holds no
// compressor while output blocks. A compressor takes about 600 KB, which no memory budget counts.
type gzipOutput struct {
	output     io.Writer
	compressed bytes.Buffer
	checksum   uint32
	// size is the length of the input modulo 2^32.
	size uint32
}

func newGzipOutput(output io.Writer) *gzipOutput {
	g := &gzipOutput{output: output}
	g.compressed.WriteString(gzipHeader)
	return g
}

func (g *gzipOutput) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 2*responseChunkBytes) {
		g.compressChunk(chunk)
		if _, err := g.compressed.WriteTo(g.output); err != nil {
			g.compressed.Reset()
			return 0, err
		}
	}
	return len(data), nil
}

// compressChunk appends non-final DEFLATE blocks that end at a byte boundary. Writes to a bytes.Buffer cannot fail.
func (g *gzipOutput) compressChunk(chunk []byte) {
	compressor := flateWriters.Get().(*flate.Writer)
	compressor.Reset(&g.compressed)
	_, _ = compressor.Write(chunk)
	_ = compressor.Flush()
	flateWriters.Put(compressor)
	g.checksum = crc32.Update(g.checksum, crc32.IEEETable, chunk)
	g.size += uint32(len(chunk))
}

// writeTrailer ends the member. A write error means that the client has disconnected.
func (g *gzipOutput) writeTrailer() {
	trailer := binary.LittleEndian.AppendUint32([]byte(finalDeflateBlock), g.checksum)
	g.compressed.Write(binary.LittleEndian.AppendUint32(trailer, g.size))
	_, _ = g.compressed.WriteTo(g.output)
}
