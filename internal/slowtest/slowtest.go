// Package slowtest excludes slow tests from go test -short.
package slowtest

import "testing"

// SkipIfShort skips the test under -short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
