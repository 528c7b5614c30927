//go:build !amd64 || purego

package prefetch

// LoadBytes does nothing on this platform.
func LoadBytes([]byte) {}
