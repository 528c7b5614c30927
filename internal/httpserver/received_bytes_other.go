//go:build !linux

package httpserver

func getReceivedBytes(int) int64 { return 0 }
