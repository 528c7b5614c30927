package api

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// maxBlockingWrite is well below the 5 s after which the WebSocket library closes a connection that blocks a ping.
const maxBlockingWrite = time.Second

// tailOutput is the http.ResponseWriter of a tail's handshake. A write to its hijacked connection that the client does
// not read continues in the background, so that a ping gets tailWriteTimeout as a message does.
type tailOutput struct {
	http.ResponseWriter

	mutex sync.Mutex
	// lastWrite, unless it is nil, is closed when all writes so far have ended.
	lastWrite chan struct{}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// Hijack implements http.Hijacker.
func (o *tailOutput) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(o.ResponseWriter).Hijack()
	if err == nil {
		err = buffers.Flush()
		buffers.Writer.Reset(writerFunc(func(data []byte) (int, error) {
			select {
			case <-o.startWrite(connection, bytes.Clone(data)):
			case <-time.After(maxBlockingWrite):
			}
			return len(data), nil
		}))
	}
	return connection, buffers, err
}

// startWrite writes data after all earlier data. A failure or a timeout closes the connection, which ends the tail.
func (o *tailOutput) startWrite(connection net.Conn, data []byte) <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous, done := o.lastWrite, make(chan struct{})
	o.lastWrite = done
	closeConnection := func() { _ = connection.Close() } // An error means that it is already closed.
	timer := time.AfterFunc(tailWriteTimeout, closeConnection)
	go func() {
		defer close(done)
		defer timer.Stop()
		if previous != nil {
			<-previous
		}
		if _, err := connection.Write(data); err != nil {
			closeConnection()
		}
	}()
	return done
}

// waitForWrites returns when the connection has taken all data so far. A writer of messages calls it for backpressure.
func (o *tailOutput) waitForWrites(ctx context.Context) error {
	o.mutex.Lock()
	lastWrite := o.lastWrite
	o.mutex.Unlock()
	if lastWrite != nil {
		select {
		case <-lastWrite:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
