package api

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"unicode"

	"ringlog/internal/model"
)

// minOperatorTokenLength keeps a token that an operator chose from being guessable.
const minOperatorTokenLength = 16

// OpenOperatorTokenFile checks the token in the file at path, and returns an Access.ReadOperatorToken.
//
// Operator requests are rare, so each one opens the path again, which follows every kind of replacement at once. While the
// file is missing or invalid, no token is accepted for it: its removal may be meant as a revocation.
func OpenOperatorTokenFile(path string, logger *slog.Logger) (func() string, error) {
	initialToken, err := readOperatorToken(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return func() string { return initialToken }, nil // A pipe can be read only once.
	}
	var isInvalid atomic.Bool
	return func() string {
		token, err := readOperatorToken(path)
		if wasInvalid := isInvalid.Swap(err != nil); err != nil && !wasInvalid {
			logger.Warn("--operator-token-file grants no access until it holds a valid token", "error", err)
		}
		return token
	}, nil
}

func readOperatorToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read --operator-token-file: %w", err)
	}
	token := model.TrimToken(string(content))
	if strings.ContainsFunc(token, unicode.IsControl) {
		return "", fmt.Errorf("the token in %s has a line break or a control character; save it as one line of UTF-8", path)
	}
	if len(token) < minOperatorTokenLength {
		return "", fmt.Errorf("the token in %s must have at least %d characters", path, minOperatorTokenLength)
	}
	return token, nil
}
