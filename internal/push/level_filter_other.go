//go:build !amd64 || purego

package push

func mayContainFragment(string) bool { return true }
