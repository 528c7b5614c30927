package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"time"

	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/sched"
)

// writeTimeout ends a connection whose peer has stopped reading.
const writeTimeout = 30 * time.Second

// stream is a connection, with or without TLS, that writes several buffers in one system call.
type stream struct {
	net.Conn
	// ciphertext is the socket under Conn. It is nil without TLS.
	ciphertext *coalescingSocket
}

// newStream wraps socket with startTLS, which is tls.Client or tls.Server, unless config is nil.
func newStream(socket net.Conn, config *TLSConfig, startTLS func(net.Conn, *tls.Config) *tls.Conn) *stream {
	if connection, isTCP := socket.(*net.TCPConn); isTCP {
		socket = sched.NewSocket(connection)
	}
	if config == nil {
		return &stream{Conn: socket}
	}
	ciphertext := &coalescingSocket{Conn: socket}
	return &stream{startTLS(ciphertext, config.newLibraryConfig()), ciphertext}
}

// getPeerCertificates requires TLS and a completed handshake.
func (s *stream) getPeerCertificates() []*x509.Certificate {
	return s.Conn.(*tls.Conn).ConnectionState().PeerCertificates
}

// writeBuffers consumes buffers.
func (s *stream) writeBuffers(buffers *net.Buffers) error {
	if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if s.ciphertext != nil {
		s.ciphertext.startBuffering(sumLengths(*buffers))
	}
	if _, err := buffers.WriteTo(s.Conn); err != nil || s.ciphertext == nil {
		return err
	}
	return s.ciphertext.flush()
}

// coalescingSocket joins the writes between startBuffering and flush. crypto/tls writes each record of 16 KiB by itself,
// which costs a system call, at least one packet and often a wake-up of the receiver.
type coalescingSocket struct {
	net.Conn
	// mutex orders the records that a read of the TLS connection writes, such as alerts, after the buffered ones.
	mutex sync.Mutex
	// buffer comes from bufferpool. It is nil while writes are not buffered.
	buffer []byte
}

func (s *coalescingSocket) startBuffering(plaintextBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A full record adds 22 bytes.
	s.buffer = bufferpool.Get(plaintextBytes + plaintextBytes/256)
}

func (s *coalescingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer == nil {
		return s.Conn.Write(data)
	}
	s.buffer = append(bufferpool.Grow(s.buffer, len(s.buffer)+len(data)), data...)
	return len(data), nil
}

func (s *coalescingSocket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.buffer)
	bufferpool.Put(s.buffer)
	s.buffer = nil
	return err
}
