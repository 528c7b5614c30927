package api

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"ringlog/internal/entrylist"
	"ringlog/internal/logql"
	"ringlog/internal/quorum"
)

const (
	// responseChunkBytes is how much of a response is buffered before it is sent.
	responseChunkBytes = 64 << 10
	// responseWriteTimeout limits how long a slow client keeps a result in memory.
	responseWriteTimeout = 2 * time.Minute
)

var responseBuffers = sync.Pool{New: func() any { return new([2 * responseChunkBytes]byte) }}

func setJSONHeaders(header http.Header) { setMediaType(header, "application/json") }

func setMediaType(header http.Header, mediaType string) {
	header.Set("Content-Type", mediaType)
	header.Set("X-Content-Type-Options", "nosniff")
}

// streamJSON is streamResponse for a JSON value.
func streamJSON(writer http.ResponseWriter, request *http.Request, write func(*jsonStream)) {
	setJSONHeaders(writer.Header())
	streamResponse(writer, request, func(stream *jsonStream) {
		write(stream)
		stream.writeRaw("\n")
		stream.flush()
	})
}

// streamEntryList is streamResponse for entries in the form entrylist.MediaType.
func streamEntryList(writer http.ResponseWriter, request *http.Request, entries []logql.Entry) {
	setMediaType(writer.Header(), entrylist.MediaType)
	streamResponse(writer, request, func(stream *jsonStream) {
		output := bufio.NewWriterSize(stream.output, responseChunkBytes)
		encoder := entrylist.NewEncoder(output, len(entries))
		for _, entry := range entries {
			encoder.WriteEntry(entrylist.Entry{Timestamp: entry.Timestamp, Line: entry.Line, Stream: entry.Stream, Metadata: entry.Metadata, Parsed: entry.Parsed})
		}
		_ = output.Flush()
	})
}

// streamResponse sends status 200 and what write passes to the stream's output, compressed if the client accepts gzip. Write
// errors are ignored, since they mean that the client has disconnected.
func streamResponse(writer http.ResponseWriter, request *http.Request, write func(*jsonStream)) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseWriteTimeout))
	header := writer.Header()
	header.Set("Vary", "Accept-Encoding")
	storage := responseBuffers.Get().(*[2 * responseChunkBytes]byte)
	defer responseBuffers.Put(storage)
	stream := &jsonStream{buffer: storage[:0], output: writer, warning: quorum.GetGaps(request.Context()).Describe()}
	stream.isRestricted = request.Form.Has(policyParameter)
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
