package httpserver

import (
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
