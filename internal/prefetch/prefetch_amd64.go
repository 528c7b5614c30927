//go:build !purego

package prefetch

// LoadBytes starts to load data, and does not wait for it.
//
//go:noescape
func LoadBytes(data []byte)
