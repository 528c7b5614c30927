package bucket_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/wait/waittest"
)

func writeCredentials(t *testing.T, path, keyID, secret string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", keyID, secret), 0o600))
}

func TestNewSecretOfTheSameKeyApplies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	stores := startStores(t, 1)
	writeCredentials(t, stores.credentialsFile, stores.keyPair.AccessKeyID, "mistyped")
	client := stores.openBucket(t)
	require.ErrorIs(t, client.Put(t.Context(), "a", nil), bucket.ErrRejected)
	writeCredentials(t, stores.credentialsFile, stores.keyPair.AccessKeyID, stores.keyPair.SecretAccessKey)
	waittest.WaitUntil(t, 20*time.Second, "a PUT succeeds", func() bool { return client.Put(t.Context(), "a", nil) == nil })
}

func TestSecretKeepsCommentCharacters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	for text, expected := range map[string]string{"a#b;c": "a#b;c", "abc # rotated in May": "abc", "abc\t# note": "abc", `"abc" ; note`: "abc", `"a#b"`: "a#b", `abc\`: `abc\`,
		`abc'`: `abc'`, `'"abc"'`: `"abc"`} {
		writeCredentials(t, path, "id", text)
		if actual, err := bucket.ReadKeyPair(path); err != nil || actual.SecretAccessKey != expected {
			t.Errorf("%s: expected the secret %q, actual %q and error %v", text, expected, actual.SecretAccessKey, err)
		}
	}
}

func TestCredentialsFileIsReadAsTheAWSSDKReadsIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	for _, content := range []string{
		"[default]\nAWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=secret\n",
		"[ default ]\naws_access_key_id = id\naws_secret_access_key = secret",
		"[default] # production\r\naws_access_key_id: id\r\naws_secret_access_key: secret\r\n",
		"\uFEFF[default]\naws_access_key_id = id\naws_secret_access_key = secret\n",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := bucket.ReadKeyPair(path); err != nil || actual != (bucket.KeyPair{AccessKeyID: "id", SecretAccessKey: "secret"}) {
			t.Errorf("%q: actual %v and error %v", content, actual, err)
		}
	}
}

func TestSecretIsWholeInAFileThatTheAWSSDKDoesNotResolve(t *testing.T) {
	const profile = "[default]\naws_access_key_id = id\naws_secret_access_key = a#b;c # comment\n"
	path := filepath.Join(t.TempDir(), "credentials")
	for _, content := range []string{"\uFEFF" + profile, profile + "max_attempts = many\n", profile + "role_arn = role\nsource_profile = other\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := bucket.ReadKeyPair(path); err != nil || actual.SecretAccessKey != "a#b;c" {
			t.Errorf("%q: actual secret %q and error %v", content, actual.SecretAccessKey, err)
		}
	}
}

func TestErrorOfAMalformedCredentialsFileOmitsTheSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = id\naws_secret_access_key s3cr3t\n"), 0o600))
	if _, err := bucket.ReadKeyPair(path); err == nil || strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("expected an error without the secret, actual %v", err)
	}
}
