package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringlog/internal/receipt"
)

func TestCommandsSucceedOnlyForRinglogsOwnResponse(t *testing.T) {
	const plausibleBody = `{"data":{"resultType":"streams","result":[]}}`
	for name, gateway := range map[string]struct {
		serve         http.HandlerFunc
		expectedError string
	}{
		"redirect": {func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/login" {
				http.Redirect(writer, request, "/login", http.StatusFound)
			}
		}, `302 Found with a redirect to "/login"`},
		"sign-in page":    {func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<html>") }, "text/html"},
		"default backend": {func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) }, "204 No Content"},
		"other API":       {func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, plausibleBody) }, "not Ringlog's response"},
		"other endpoint": {func(writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = "/ready"
			receipt.Issue(writer, request)
		}, "not Ringlog's response"},
	} {
		server := httptest.NewServer(gateway.serve)
		t.Cleanup(server.Close)
		for _, arguments := range []string{"push", `query {a="b"}`, `query --instant vector(1)`, `tail {a="b"}`, "admin ring", "admin flush",
			"admin flush --node-only", "admin compact", "admin verify", "admin remove-node n0", "admin token revoke 1", "admin token list"} {
			command := newRootCommand()
			command.SetArgs(append(strings.Fields(arguments), "--url", server.URL))
			command.SetIn(strings.NewReader("line\n"))
			if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), gateway.expectedError) {
				t.Errorf("%s, %s: the error is %v; expected one with %q", name, arguments, err, gateway.expectedError)
			}
		}
	}
}
