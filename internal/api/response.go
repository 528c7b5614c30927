package api

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"ringlog/internal/quorum"
)

const (
	// responseChunkBytes is how much of a response is buffered before it is sent.
	responseChunkBytes = 64 << 10
	// responseWriteTimeout limits how long a slow client keeps a result in memory.
	responseWriteTimeout = 2 * time.Minute
)

var responseBuffers = sync.Pool{New: func() any { return new([2 * responseChunkBytes]byte) }}

func setJSONHeaders(header http.Header) {
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
}

// streamJSON sends status 200 and what write appends to the stream, compressed if the client accepts gzip. Write
// errors are ignored, since they mean that the client has disconnected.
func streamJSON(writer http.ResponseWriter, request *http.Request, write func(*jsonStream)) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseWriteTimeout))
	header := writer.Header()
	setJSONHeaders(header)
	header.Set("Vary", "Accept-Encoding")
	storage := responseBuffers.Get().(*[2 * responseChunkBytes]byte)
	defer responseBuffers.Put(storage)
	stream := &jsonStream{buffer: storage[:0], output: writer, warning: quorum.GetGaps(request.Context()).Describe()}
	if stream.warning != "" {
		header.Set(partialHeader, stream.warning)
		header.Set("Cache-Control", "no-store")
	}
	if acceptsGzip(request) {
		header.Set("Content-Encoding", "gzip")
		compressor := newGzipOutput(writer)
		defer compressor.writeTrailer()
		stream.output = compressor
	}
	write(stream)
	stream.writeRaw("\n")
	stream.flush()
}

// writeJSON sends status 200 and the encoding of value.
func writeJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	streamJSON(writer, request, func(stream *jsonStream) { stream.buffer = append(stream.buffer, encoded...) })
	return nil
}

// writeJSONText sends a short response that is encoded already.
func writeJSONText(writer http.ResponseWriter, httpStatus int, body string) {
	setJSONHeaders(writer.Header())
	writer.WriteHeader(httpStatus)
	_, _ = io.WriteString(writer, body) // An error means that the client is gone.
}

func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		name, weight, hasWeight := strings.Cut(strings.ReplaceAll(coding, " ", ""), ";q=")
		if strings.EqualFold(name, "gzip") {
			quality, _ := strconv.ParseFloat(weight, 64)
			return !hasWeight || quality > 0
		}
	}
	return false
}

// writeList sends a successful response whose data is an array.
func writeList[Element any](writer http.ResponseWriter, request *http.Request, elements []Element, writeElement func(*jsonStream, Element)) {
	streamJSON(writer, request, func(stream *jsonStream) {
		stream.beginSuccess()
		writeArray(stream, elements, func(element Element) { writeElement(stream, element) })
		stream.writeRaw("}")
	})
}
