// Package redact removes secrets from the text of error messages and logs.
package redact

import (
	"io"
	"regexp"
	"strings"
)

const placeholder = "xxxxx"

var (
	schemePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)
	// tokenPattern matches the credential of tenant.Registry.CreateToken. The second form may be truncated. The groups are the token ID.
	tokenPattern = regexp.MustCompile(`ringlog_(?:([^_\s]+)_[A-Z2-7]{26,}|([0-9a-f]{16})_[A-Z2-7]+)`)
)

// URL returns text without its user information, query and fragment. text need not be a valid URL: unlike
// url.URL.Redacted, it allows for a password with unescaped delimiters, and for a token in place of the user name.
func URL(text string) string {
	scheme := schemePattern.FindString(text)
	rest := text[len(scheme):]
	start, end := strings.LastIndexByte(rest, '@')+1, strings.IndexAny(rest+"?", "?#")
	if start > end {
		return scheme + placeholder
	}
	if start > 0 {
		scheme += placeholder + "@"
	}
	if end < len(rest) {
		return scheme + rest[start:end+1] + placeholder
	}
	return scheme + rest[start:]
}

// Tokens returns text without the secret part of each access token in it.
func Tokens(text string) string {
	return tokenPattern.ReplaceAllString(text, "ringlog_${1}${2}_"+placeholder)
}

// TokenWriter applies Tokens to each write, which must hold whole log records.
type TokenWriter struct{ Output io.Writer }

func (w TokenWriter) Write(record []byte) (int, error) {
	if _, err := io.WriteString(w.Output, Tokens(string(record))); err != nil {
		return 0, err
	}
	return len(record), nil
}

// Error returns an error that wraps err, and has its text after Tokens.
func Error(err error) error { return redactedError{err, Tokens(err.Error())} }

type redactedError struct {
	cause error
	text  string
}

func (e redactedError) Error() string { return e.text }
func (e redactedError) Unwrap() error { return e.cause }

// Secret returns text without secret, which may be empty.
func Secret(text, secret string) string {
	if secret == "" {
		return text
	}
	return strings.ReplaceAll(text, secret, placeholder)
}
