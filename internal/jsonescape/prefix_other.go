//go:build !amd64 || purego

package jsonescape

// DecodePrefix decodes an empty prefix on this platform.
func DecodePrefix(_, _ []byte) (written, read int) { return 0, 0 }
