package api

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func TestOnlyTheCurrentTokenOfTheFileIsAccepted(t *testing.T) {
	const firstToken, secondToken, thirdToken, shortToken = "first-0123456789", "second-0123456789", "third-0123456789", "short"
	t.Chdir(t.TempDir())
	writeToken := func(path, token string) error { return os.WriteFile(path, []byte(token+"\n"), 0o600) }
	// Kubernetes updates a secret by renaming a symbolic link to a new directory.
	swapDirectory := func(token string) error {
		return errors.Join(os.Mkdir(token, 0o700), writeToken(token+"/token", token), os.Symlink(token, "..new"), os.Rename("..new", "..data"))
	}
	if err := errors.Join(swapDirectory(firstToken), os.Symlink("..data/token", "token")); err != nil {
		t.Fatal(err)
	}
	readToken, err := OpenOperatorTokenFile("token", slog.New(slog.DiscardHandler))
	access := Access{Mode: "header", IsLocalCluster: true, ReadOperatorToken: readToken, VerifyToken: verifyTestToken}
	requireOnlyToken := func(expected string, changeErr error) {
		t.Helper()
		if changeErr != nil {
			t.Fatal(changeErr)
		}
		for _, token := range []string{firstToken, secondToken, thirdToken, shortToken, ""} {
			request := httptest.NewRequest(http.MethodGet, "/admin/ring", nil)
			request.Header.Set("Authorization", "Bearer "+token)
			if err := access.authorizeOperator(request, tenant.ScopeOperator); (err == nil) != (token == expected) {
				t.Errorf("with the token %q: error %v, expected only %q to be accepted", token, err, expected)
			}
		}
	}
	requireOnlyToken(firstToken, err)
	requireOnlyToken(secondToken, swapDirectory(secondToken))
	requireOnlyToken("none", writeToken("token", ""))
	requireOnlyToken("none", writeToken("token", shortToken))
	requireOnlyToken(thirdToken, writeToken("token", thirdToken))
	requireOnlyToken("none", os.Remove("token"))
}

func TestOperatorTokenFileIsReadAsEditorsSaveIt(t *testing.T) {
	const token = "first-0123456789"
	path := filepath.Join(t.TempDir(), "token")
	for content, isValid := range map[string]bool{
		"\ufeff" + token + "\r\n": true, token + "\n" + token + "\n": false, "\xff\xfe" + strings.Join(strings.Split(token, ""), "\x00"): false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := readOperatorToken(path); isValid && actual != token || isValid != (err == nil) {
			t.Errorf("the file %q gives the token %q and the error %v", content, actual, err)
		}
	}
}
