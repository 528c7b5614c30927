//go:build !amd64 || purego

package fastlz

// Encode returns nil, since this platform has no encoder.
func Encode(_, _ []byte) []byte { return nil }
