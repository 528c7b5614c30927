package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

func TestSettingsOfARunningEarlierReleaseAreNotConverted(t *testing.T) {
	const rootKey = "settings/root.json"
	store, endpoints, credentialsFile := startTestBucket(t, 1)
	files := os.DirFS("../../internal/tenant/testdata/v2")
	keys, _ := fs.Glob(files, "*/*") // The pattern is valid.
	for _, key := range keys {
		content, err := fs.ReadFile(files, key)
		if err == nil {
			err = store.Put(t.Context(), key, content)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, stopCluster := context.WithCancel(t.Context())
	var renewal sync.WaitGroup
	defer renewal.Wait()
	defer stopCluster()
	renewal.Go(func() {
		for wait.Sleep(ctx, 50*time.Millisecond) {
			_ = store.Put(ctx, ring.LeaseKey, []byte(rand.Text())) // The next renewal repeats a failed one.
		}
	})
	runTokenCommand := func(arguments ...string) error {
		command := newAdminCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(append([]string{"token"}, arguments...), "--bucket", bucket.FormatURL("logs", endpoints...), "--bucket-credentials-file", credentialsFile))
		return command.ExecuteContext(t.Context())
	}
	if err := runTokenCommand("list"); err != nil {
		t.Errorf("token list returned %v", err)
	}
	if err := runTokenCommand("revoke", "0123456789abcdef"); err == nil || !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("token revoke returned %v, expected a refusal", err)
	}
	expected, _ := fs.ReadFile(files, rootKey)
	if actual, _, err := store.Get(t.Context(), rootKey, ""); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("object %s has changed, or the read failed: %v", rootKey, err)
	}
}
