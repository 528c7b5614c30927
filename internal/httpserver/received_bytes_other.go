//go:build !linux

package httpserver

import "time"

func getReceivedBytes(int) int64 { return 0 }

func getReceiveIdleDuration(int) time.Duration { return 0 }
