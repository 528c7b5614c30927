package main

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringlog/internal/localcluster/clustertest"
)

// runCommandLine returns the standard output of a command, and its standard error as main prints it.
func runCommandLine(t *testing.T, input string, arguments ...string) (output, messages string, err error) {
	t.Helper()
	var outputBuffer, messageBuffer bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetIn(strings.NewReader(input))
	command.SetOut(&outputBuffer)
	command.SetErr(&messageBuffer)
	if err = command.ExecuteContext(t.Context()); err != nil {
		printError(&messageBuffer, err)
	}
	return outputBuffer.String(), messageBuffer.String(), err
}

func TestErrorsContainNoSecret(t *testing.T) {
	const secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	const token = "ringlog_0123456789abcdef_" + secret
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/admin/tokens/0123456789abcdef" {
			http.Error(writer, "unknown token "+token, http.StatusNotFound)
		} else if user, password, _ := request.BasicAuth(); user != secret && password != secret {
			t.Errorf("%s has no credentials", request.URL.Path)
		}
	}))
	t.Cleanup(server.Close)
	host, closedHost := server.Listener.Addr().String(), clustertest.FindFreeAddress(t)

	commandLines := []string{"push -token=" + token, "admin token revoke " + token + " --url " + server.URL}
	for _, url := range []string{
		"http://acme:SECRET@" + host, "http://SECRET@" + host, "http://acme:SECRET@" + closedHost,
		"acme:SECRET@" + host, "http://acme:SECRET/x@" + host, "http://acme:%%SECRET@" + host, "http://acme:x#SECRET@" + host,
		server.URL + "?token=SECRET", server.URL + "?user=a@b&token=SECRET",
	} {
		for _, command := range []string{"push", `query {a="b"}`, `tail {a="b"}`, "admin flush"} {
			commandLines = append(commandLines, command+" --url "+url)
		}
	}
	for _, url := range []string{
		"s3://key:SECRET@logs?endpoint=http://" + closedHost, "s3:/logs?secret_key=SECRET", "s3://logs?endpoint=http://key:SECRET@" + host + ";",
		"s3://logs?endpoint=key:SECRET@" + host,
	} {
		commandLines = append(commandLines, "admin token list --bucket "+url)
	}
	for _, commandLine := range commandLines {
		output, messages, err := runCommandLine(t, "line\n", strings.Fields(strings.ReplaceAll(commandLine, "SECRET", secret))...)
		if err == nil || strings.Contains(output+messages, secret) {
			t.Errorf("%s printed %q; expected an error without the secret", commandLine, output+messages)
		}
	}
}
