//go:build !linux

package httpserver

import (
	"syscall"
	"time"
)

func getReceivedBytes(int) int64 { return 0 }

func getReceiveIdleDuration(int) time.Duration { return 0 }

func swapReceiveBuffer(syscall.Conn, int) int { return 0 }
