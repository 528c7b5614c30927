// Package redact removes secrets from the text of error messages.
package redact

import (
	"regexp"
	"strings"
)

const placeholder = "xxxxx"

var (
	schemePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)
	// tokenPattern matches the credential of tenant.Registry.CreateToken. Its group is the prefix and the token ID.
	tokenPattern = regexp.MustCompile(`(ringlog_[^_\s]+_)[A-Z2-7]{26,}`)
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
func Tokens(text string) string { return tokenPattern.ReplaceAllString(text, "${1}"+placeholder) }
