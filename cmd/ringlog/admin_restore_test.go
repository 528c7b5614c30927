package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// startTestBucket starts a bucket with endpointCount endpoints.
func startTestBucket(t *testing.T, endpointCount int) (store *bucket.Client, endpoints []string, credentialsFile string) {
	credentialsFile = filepath.Join(t.TempDir(), "credentials")
	for range endpointCount {
		endpoints = append(endpoints, objstoretest.StartServer(t, credentialsFile).URL)
	}
	store, err := bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: credentialsFile})
	if err == nil {
		err = store.Verify(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return store, endpoints, credentialsFile
}

func TestRestoreIsUnfinishedWhileAnObjectHasACorruptFooter(t *testing.T) {
	slowtest.SkipIfShort(t)
	store, endpoints, credentialsFile := startTestBucket(t, 1)
	runAdmin := func(arguments ...string) error {
		command := newAdminCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--bucket", bucket.FormatURL("logs", endpoints...), "--bucket-credentials-file", credentialsFile))
		return command.ExecuteContext(t.Context())
	}
	id := model.ID{Sequence: 1}
	key := catalog.Level0Key(1, id)
	err := errors.Join(runAdmin("rebind", "--force", "--cluster-id", "original"), store.Put(t.Context(), key, []byte("truncated")),
		catalog.NewStore(catalog.Config{Bucket: store}).MarkPublished(t.Context(), 1, model.NewIDSet(id)))
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := runAdmin("restore", "--salvage", "--confirm", "--force"); err == nil || !strings.Contains(err.Error(), key) {
			t.Fatalf("restore returned %v, expected an error that names %s", err, key)
		}
	}
	// Only the repetition of an unfinished restore needs no --force.
	if err := errors.Join(store.Delete(t.Context(), key), runAdmin("restore", "--salvage", "--confirm")); err != nil {
		t.Fatal(err)
	}
}

func TestAdminCommandsRefuseReorderedEndpoints(t *testing.T) {
	_, endpoints, credentialsFile := startTestBucket(t, 2)
	for _, arguments := range [][]string{{"restore", "--salvage", "--confirm", "--force"}, {"rebind", "--force"}, {"repair-settings", "--confirm"}} {
		command := newAdminCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append(arguments, "--bucket", bucket.FormatURL("logs", endpoints[1], endpoints[0]), "--bucket-credentials-file", credentialsFile))
		if err := command.ExecuteContext(t.Context()); !errors.Is(err, bucket.ErrUnsafe) {
			t.Errorf("%q returned %v, expected ErrUnsafe", arguments, err)
		}
	}
}
