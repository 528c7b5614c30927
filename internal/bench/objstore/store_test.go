package objstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func acceptAnyETag(string, string) error { return nil }

func TestReopenedStoreHasExactlyTheCompletedWrites(t *testing.T) {
	directory := t.TempDir()
	first, err := openStore(directory)
	require.NoError(t, err)
	if _, err := openStore(directory); err == nil {
		t.Fatal("a second store opened the locked directory")
	}
	expected, err := first.putObject("kept", strings.NewReader("content"), acceptAnyETag)
	require.NoError(t, err)
	_, err = first.putObject("deleted", strings.NewReader("content"), acceptAnyETag)
	require.NoError(t, errors.Join(err, first.deleteObject("deleted")))
	truncated := io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := first.putObject("kept", truncated, acceptAnyETag); err == nil {
		t.Fatal("a truncated upload succeeded")
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, temporaryFilePrefix+"interrupted"), nil, 0o600))
	require.NoError(t, first.directory.Close())

	second, err := openStore(directory)
	require.NoError(t, err)
	defer second.directory.Close()
	if actual, _ := second.listObjects("", "", 10); len(actual) != 1 || actual[0] != expected {
		t.Errorf("expected only %+v, actual %+v", expected, actual)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) != 1 {
		t.Errorf("expected 1 file, actual %v with error %v", files, err)
	}
}

func TestParseByteRange(t *testing.T) {
	for header, expected := range map[string][2]int64{
		"bytes=0-0": {0, 0}, "bytes=2-5": {2, 5}, "bytes=2-99": {2, 9}, "bytes=7-": {7, 9}, "bytes=-3": {7, 9}, "bytes=-99": {0, 9},
	} {
		if first, last, err := parseByteRange(header, 10); err != nil || [2]int64{first, last} != expected {
			t.Errorf("%s: expected %v, actual %d-%d with error %v", header, expected, first, last, err)
		}
	}
	for _, header := range []string{"bytes=10-", "bytes=5-2", "bytes=-0", "bytes=--1", "bytes=1", "bytes=0-1,3-4", "lines=0-1"} {
		if _, _, err := parseByteRange(header, 10); err == nil {
			t.Errorf("%s: expected an error", header)
		}
	}
}

func TestUnsignedRequestsAreRefused(t *testing.T) {
	server, err := Open(Config{DataDirectory: t.TempDir(), BucketName: "logs", KeyPair: bucket.KeyPair{AccessKeyID: "id", SecretAccessKey: "secret"}})
	require.NoError(t, err)
	defer server.Close()
	for _, target := range []string{"/logs/key", faultsPath + "?error-rate=1"} {
		response := httptest.NewRecorder()
		server.ServeHTTP(response, httptest.NewRequest(http.MethodPut, target, nil))
		if response.Code != http.StatusForbidden {
			t.Errorf("%s: expected 403, actual %d", target, response.Code)
		}
	}
}
