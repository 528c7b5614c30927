// Package require has the assertions that the tests of all packages share. Each ends the test if it fails.
package require

import (
	"errors"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/status"
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ErrorIs requires that err matches expected, which may be nil.
func ErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("expected error %v, actual %v", expected, err)
	}
}

// ErrorContains requires an error whose message contains expected.
func ErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("expected an error with %q, actual %v", expected, err)
	}
}

// ErrorCode requires an error whose status code is expected.
func ErrorCode(t testing.TB, err error, expected status.Code) {
	t.Helper()
	if err == nil || status.GetCode(err) != expected {
		t.Fatalf("expected an error with code %d, actual %v", expected, err)
	}
}

// Equal requires that expected and actual are deeply equal. A nil slice or map differs from an empty one.
func Equal[Value any](t testing.TB, expected, actual Value) {
	t.Helper()
	if !cmp.Equal(expected, actual) {
		t.Fatalf("-expected +actual:\n%.3000s", cmp.Diff(expected, actual))
	}
}

// Value returns the result of a call, as in require.Value(os.ReadFile(path)). It panics if err is not nil.
func Value[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}
