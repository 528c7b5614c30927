// Package knownbug marks a test of an open bug as expected to fail.
package knownbug

import (
	"regexp"
	"testing"
)

// Expect runs check, which returns an error while the bug shows and nil if the product behaves correctly. The test
// passes only if the regular expression errorPattern matches that error, so a different failure cannot pass as the bug.
//
// issueName is the bold title of the bug in docs/known-issues.md.
func Expect(t testing.TB, issueName, errorPattern string, check func() error) {
	t.Helper()
	switch err := check(); {
	case err == nil:
		t.Errorf("the known issue %q no longer shows: make this a regular test, and remove the issue from "+
			"docs/known-issues.md and README.md", issueName)
	case !regexp.MustCompile(errorPattern).MatchString(err.Error()):
		t.Errorf("the known issue %q fails with a match of %q, but the error is: %v", issueName, errorPattern, err)
	default:
		t.Logf("expected failure (%s): %v", issueName, err)
	}
}
