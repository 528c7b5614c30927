//go:build !race

package sched

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time for which one system call of a Socket keeps its processor.
const maxTransferBytes = 256 << 10

// Socket is a TCP connection whose reads and writes the Go runtime does not see as system calls. They never block, yet each
// ordinary one wakes the runtime's monitor thread in an idle process, and may lose its processor to another thread. A node that
// is idle between small pushes paid that for each message; see journal/decisions/push-fixed-costs.md.
type Socket struct {
	*net.TCPConn
	reader, writer transfer
}

// NewSocket wraps connection, which must not be nil.
func NewSocket(connection *net.TCPConn) *Socket {
	raw, _ := connection.SyscallConn() // It fails only for nil.
	s := &Socket{
		TCPConn: connection,
		reader:  transfer{name: "read", number: syscall.SYS_READ, repeatWhenReady: raw.Read},
		writer:  transfer{name: "write", number: syscall.SYS_WRITE, repeatWhenReady: raw.Write},
	}
	s.reader.attempt, s.writer.attempt = s.reader.tryTransfer, s.writer.tryTransfer
	return s
}

func (s *Socket) Read(buffer []byte) (int, error) {
	count, err := s.reader.run(s, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *Socket) Write(data []byte) (int, error) { return s.writer.run(s, data) }

// transfer is one direction of a Socket. It holds the arguments of the current call, so that no call allocates a closure.
type transfer struct {
	// name and number identify the system call.
	name            string
	number          uintptr
	repeatWhenReady func(attempt func(descriptor uintptr) (isDone bool)) error
	attempt         func(descriptor uintptr) (isDone bool)

	mutex     sync.Mutex
	remaining []byte
	errno     syscall.Errno
}

func (t *transfer) run(socket *Socket, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remaining, t.errno = buffer, 0
	err := t.repeatWhenReady(t.attempt)
	count := len(buffer) - len(t.remaining)
	t.remaining = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err) // net/http depends on the name of the operation.
	case t.errno != 0:
		err = os.NewSyscallError(t.name, t.errno)
	default:
		return count, nil
	}
	return count, &net.OpError{Op: t.name, Net: "tcp", Source: socket.LocalAddr(), Addr: socket.RemoteAddr(), Err: err}
}

func (t *transfer) tryTransfer(descriptor uintptr) (isDone bool) {
	for len(t.remaining) > 0 && !isDone {
		count, _, errno := syscall.RawSyscall(t.number, descriptor, uintptr(unsafe.Pointer(&t.remaining[0])), uintptr(min(len(t.remaining), maxTransferBytes)))
		switch errno {
		case 0:
			t.remaining, isDone = t.remaining[count:], t.number == syscall.SYS_READ
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		default:
			t.errno, isDone = errno, true
		}
	}
	return true
}
