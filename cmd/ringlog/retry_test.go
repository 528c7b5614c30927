package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/receipt"
	"ringlog/internal/slowtest"
)

// newCuttingServer returns the URL of a server that closes its first connection after cutOffset bytes of the response.
// Like a proxy that speaks HTTP/1.0, it declares no length.
func newCuttingServer(t *testing.T, statusLine, body string, cutOffset int) (url string, wasCut *atomic.Bool) {
	t.Helper()
	wasCut = new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		receipt.Issue(writer, request)
		response := fmt.Sprintf("HTTP/1.0 %s\r\n%s: %s\r\n\r\n%s", statusLine, receipt.Header, writer.Header().Get(receipt.Header), body)
		if cutOffset < len(response) && !wasCut.Swap(true) {
			response = response[:cutOffset]
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer connection.Close()
		_, _ = io.WriteString(connection, response)
	}))
	t.Cleanup(server.Close)
	return server.URL, wasCut
}

func TestCommandsSurviveAConnectionThatIsCutAtAnyByte(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ commandLine, statusLine, body, expected string }{
		{"push -q", "204 No Content", "", ""},
		{`query {a="b"} -o raw`, "200 OK", `{"data":{"resultType":"streams","result":[{"stream":{},"values":[["2","y"],["1","x"]]}]}}`, "y\nx\n"},
		{"query vector(1) -o raw --instant", "200 OK", `{"data":{"resultType":"scalar","result":[1,"1"]}}`, "1\n"},
		{"admin token list --json", "200 OK", "[]", "[]\n"},
	} {
		t.Run(test.commandLine, func(t *testing.T) {
			t.Parallel()
			for cutOffset := 0; ; cutOffset++ {
				url, wasCut := newCuttingServer(t, test.statusLine, test.body, cutOffset)
				output, _, err := runCommandLine(t, "line\n", append(strings.Fields(test.commandLine), "--url", url)...)
				if err != nil || output != test.expected {
					t.Fatalf("after a cut at byte %d: output %q, error %v; expected %q", cutOffset, output, err, test.expected)
				}
				if !wasCut.Load() {
					return
				}
			}
		})
	}
}

func TestTokenCreationIsNotRepeated(t *testing.T) {
	url, _ := newCuttingServer(t, "200 OK", "{}", 0)
	if _, _, err := runCommandLine(t, "", "admin", "token", "create", "--scope", "operator", "--url", url); err == nil {
		t.Error("the request was repeated, which can create two tokens")
	}
}

// A load balancer may choose the node once for each connection.
func TestRetryUsesANewConnection(t *testing.T) {
	var firstAddress atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		receipt.Issue(writer, request)
		if firstAddress.CompareAndSwap(nil, request.RemoteAddr); firstAddress.Load() == request.RemoteAddr {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	if _, _, err := runCommandLine(t, "line\n", "push", "--retry-timeout", "10s", "--url", server.URL); err != nil {
		t.Error(err)
	}
}

func TestExplicitRetryTimeoutCoversANodeThatIsDownAtTheStart(t *testing.T) {
	// No server can listen on port 0.
	if _, messages, _ := runCommandLine(t, "line\n", "push", "--retry-timeout", "1s", "--url", "http://127.0.0.1:0"); !strings.Contains(messages, "retrying") {
		t.Errorf("the command printed %q; expected a retry", messages)
	}
}
