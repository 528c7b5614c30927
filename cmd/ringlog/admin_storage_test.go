package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func TestCompactSendsADeletionDelayOnlyIfItIsGiven(t *testing.T) {
	queries := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { queries <- request.URL.RawQuery }))
	defer server.Close()
	for expected, arguments := range map[string][]string{"": nil, "deletion_delay=0": {"--deletion-delay=0s"}} {
		command := newAdminCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(append([]string{"compact", "--url", server.URL}, arguments...))
		// The command fails, because the response has no receipt.
		err := command.ExecuteContext(t.Context())
		if len(queries) == 0 {
			t.Fatalf("the command sent no request: %v", err)
		}
		if actual := <-queries; actual != expected {
			t.Errorf("the arguments %q send %q, expected %q", arguments, actual, expected)
		}
	}
}

func TestVerificationFailsOnAnEmptyBucketAndPassesOnARestoredCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newTestMove(t)
	require.ErrorContains(t, m.target.runAdmin(t, io.Discard, "verify"), "has no cluster")
	m.copyObjects("")
	require.NoError(t, m.target.runAdmin(t, io.Discard, "restore", "--salvage", "--confirm", "--force"))
	require.NoError(t, m.target.runAdmin(t, io.Discard, "verify"))
}
