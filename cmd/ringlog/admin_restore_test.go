package main

import (
	"errors"
	"io"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
)

func TestAdminCommandsRefuseReorderedEndpoints(t *testing.T) {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	if err != nil {
		t.Fatal(err)
	}
	var endpoints []string
	for range 2 {
		handler, err := objstore.Open(objstore.Config{DataDirectory: t.TempDir(), BucketName: "logs", KeyPair: keyPair})
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewServer(handler)
		t.Cleanup(func() { server.Close(); handler.Close() })
		endpoints = append(endpoints, server.URL)
	}
	store, err := bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: credentialsFile})
	if err == nil {
		err = store.Verify(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{{"restore", "--force"}, {"rebind", "--force"}, {"repair-settings", "--confirm"}} {
		command := newAdminCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--bucket", bucket.FormatURL("logs", endpoints[1], endpoints[0]), "--bucket-credentials-file", credentialsFile))
		if err := command.ExecuteContext(t.Context()); !errors.Is(err, bucket.ErrUnsafe) {
			t.Errorf("%q returned %v, expected ErrUnsafe", arguments, err)
		}
	}
}
