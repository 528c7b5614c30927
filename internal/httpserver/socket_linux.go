package httpserver

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// getReceivedBytes returns the number of bytes that the kernel has received on a TCP socket, or 0 if that is unknown.
func getReceivedBytes(descriptor int) int64 {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int64(info.Bytes_received)
}

// getReceiveIdleDuration returns a lower bound of the time since the kernel last received data on a TCP socket.
func getReceiveIdleDuration(descriptor int) time.Duration {
	const maxKernelTick = 10 * time.Millisecond
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-maxKernelTick)
}

// swapReceiveBuffer sets the size of the receive buffer of socket, and returns the previous one. A listener's connections start with
// its size. It does nothing if socket is closed, or before Linux 5.15.
func swapReceiveBuffer(socket syscall.Conn, byteCount int) (previousBytes int) {
	raw, _ := socket.SyscallConn() // It fails only for nil.
	_ = raw.Control(func(descriptor uintptr) {
		// SO_RCVBUF doubles its argument. It also locks the size, which would limit each upload to that much in a round trip.
		unlock := func() error { return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }
		if unlock() != nil {
			return
		}
		previousBytes, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, byteCount/2)
		_ = unlock()
		// The window of a connection does not follow its buffer. A listener's clamp would limit its connections for good.
		if _, isListener := socket.(net.Listener); !isListener {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, byteCount/2)
		}
	})
	return previousBytes
}
