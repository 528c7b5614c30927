// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import "testing"

// Expect runs check, which returns an error while the bug shows and nil if the product behaves correctly. The test
// passes while the bug shows, and fails once it is gone. A setup failure that check reports through t still fails it.
//
// issueName is the name of the bug under "Known issues" in README.md.
func Expect(t testing.TB, issueName string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure (%s): %v", issueName, err)
		return
	}
	t.Errorf("the known issue %q no longer shows: make this a regular test, and remove the issue from README.md", issueName)
}
