// Package objstoretest runs the simulated object store inside a test's process.
package objstoretest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/require"
)

// NewHandler returns an empty store with the bucket "logs", which is closed when the test ends. It accepts the key pair in
// credentialsFile, which it creates if it is missing.
func NewHandler(t testing.TB, credentialsFile string) http.Handler {
	t.Helper()
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	require.NoError(t, err)
	store, err := objstore.Open(objstore.Config{DataDirectory: t.TempDir(), BucketName: "logs", KeyPair: keyPair})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// StartServer serves the result of NewHandler on a loopback port until the test ends.
func StartServer(t testing.TB, credentialsFile string) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(NewHandler(t, credentialsFile))
	t.Cleanup(server.Close)
	return server
}
