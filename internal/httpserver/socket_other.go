//go:build !linux

package httpserver

import (
	"net"
	"time"
)

func getReceivedBytes(int) int64 { return 0 }

func getReceiveIdleDuration(int) time.Duration { return 0 }

func swapInitialBuffer(*net.TCPListener, int) int { return 0 }
