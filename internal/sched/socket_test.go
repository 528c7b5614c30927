package sched

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connectSockets(t *testing.T) (client, server *Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrapConnection := func(connection *net.TCPConn, err error) *Socket {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		return NewSocket(connection)
	}
	return wrapConnection(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))), wrapConnection(listener.AcceptTCP())
}

func TestSocketTransfersMoreThanItsBuffersHold(t *testing.T) {
	client, server := connectSockets(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	writeResult := make(chan error)
	go func() {
		_, err := client.Write(expected)
		writeResult <- errors.Join(err, client.CloseWrite())
	}()
	actual, err := io.ReadAll(server)
	if err := errors.Join(err, <-writeResult); err != nil || !bytes.Equal(expected, actual) {
		t.Fatalf("read %d of %d bytes, or other bytes: %v", len(actual), len(expected), err)
	}
}

func TestSocketHasTheErrorsOfAnOrdinaryConnection(t *testing.T) {
	for expected, interrupt := range map[error]func(client, server *Socket) error{
		os.ErrDeadlineExceeded: func(_, server *Socket) error { return server.SetReadDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(_, server *Socket) error { return server.Close() },
		syscall.ECONNRESET:     func(client, _ *Socket) error { return errors.Join(client.SetLinger(0), client.Close()) },
	} {
		client, server := connectSockets(t)
		if err := interrupt(client, server); err != nil {
			t.Fatal(err)
		}
		count, err := server.Read(make([]byte, 1))
		if failure, isFailure := errors.AsType[*net.OpError](err); count != 0 || !isFailure || failure.Op != "read" || !errors.Is(err, expected) {
			t.Errorf("expected a read error with %v, actual %d bytes and %v", expected, count, err)
		}
	}
}
