package httpserver

import "golang.org/x/sys/unix"

// getReceivedBytes returns the number of bytes that the kernel has received on a TCP socket, or 0 if that is unknown.
func getReceivedBytes(descriptor int) int64 {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int64(info.Bytes_received)
}
