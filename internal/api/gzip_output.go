package api

import (
	"bytes"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
)

// gzipOutput compresses each chunk before it sends any of it, and keeps no state between chunks. It therefore holds no compressor
// while output blocks. A compressor takes about 600 KB, which no memory budget counts.
type gzipOutput struct {
	output     io.Writer
	compressor *gzip.Writer
	compressed bytes.Buffer
}

func newGzipOutput(output io.Writer) *gzipOutput {
	g := &gzipOutput{output: output}
	g.compressor, _ = gzip.NewWriterLevel(&g.compressed, gzip.StatelessCompression) // The level is valid.
	return g
}

func (g *gzipOutput) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 2*responseChunkBytes) {
		g.compressed.Reset()
		_, _ = g.compressor.Write(chunk) // Writes to a bytes.Buffer cannot fail.
		if _, err := g.compressed.WriteTo(g.output); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// writeTrailer ends the stream. A write error means that the client has disconnected.
func (g *gzipOutput) writeTrailer() {
	_ = g.compressor.Close()
	_, _ = g.compressed.WriteTo(g.output)
}
