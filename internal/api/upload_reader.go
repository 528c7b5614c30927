package api

import (
	"io"
	"net/http"
	"time"

	"ringlog/internal/memory"
)

// uploadBytesPerSecond of a push's body earn it one second beyond requestBodyTimeout. An HTTP/2 stream carries that much in
// each round trip.
const uploadBytesPerSecond = 64 << 10

// uploadReader moves the deadline of a push's body while it makes progress and no other upload waits for memory. The deadline is
// never more than requestBodyTimeout ahead. It must not be read after its end, at which net/http clears the deadline.
type uploadReader struct {
	body     io.Reader
	writer   http.ResponseWriter
	memory   *memory.Manager
	deadline time.Time
	// uncreditedBytes have not moved the deadline yet.
	uncreditedBytes int
}

func (s *server) newUploadReader(writer http.ResponseWriter, body io.Reader) *uploadReader {
	return &uploadReader{body: body, writer: writer, memory: s.Memory, deadline: time.Now().Add(requestBodyTimeout)}
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	// A fast upload ends before its deadline needs to move.
	if r.uncreditedBytes >= uploadBytesPerSecond && time.Until(r.deadline) < requestBodyTimeout-time.Second {
		r.extendDeadline()
	}
	count, err := r.body.Read(buffer)
	r.uncreditedBytes += count
	return count, err
}

func (r *uploadReader) extendDeadline() {
	credit := time.Duration(r.uncreditedBytes) * time.Second / uploadBytesPerSecond
	r.uncreditedBytes = 0
	if _, waiterCount := r.memory.GetUsage(memory.PushBody); waiterCount > 0 {
		return
	}
	r.deadline = r.deadline.Add(min(credit, requestBodyTimeout-time.Until(r.deadline)))
	_ = http.NewResponseController(r.writer).SetReadDeadline(r.deadline) // An error means that the connection is closed.
}
