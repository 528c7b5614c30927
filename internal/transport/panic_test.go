package transport_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

const handlerVariable = "RINGLOG_TEST_PANICKING_HANDLER"

func runPanickingHandler(t *testing.T, name string) (output []byte, err error) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestHandlerPanicEndsTheProcess$")
	child.Env = append(os.Environ(), handlerVariable+"="+name)
	return child.CombinedOutput()
}

// The test runs itself in a child process, which calls the handler that handlerVariable names.
func TestHandlerPanicEndsTheProcess(t *testing.T) {
	methods := map[string]transport.Method{"blocking": methodTest, "async": methodTestAsync}
	if method, isChild := methods[os.Getenv(handlerVariable)]; isChild {
		server, _ := transporttest.Start(t, "a")
		server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) { panic("broken invariant") })
		server.HandleAsync(methodTestAsync, func([]byte, func([]byte, error)) { panic("broken invariant") })
		_, err := transporttest.StartClient(t, transport.ClientConfig{}).Call(t.Context(), server.GetPeer(), method)
		t.Log(err)
		return
	}
	for name := range methods {
		if output, err := runPanickingHandler(t, name); err == nil || !strings.Contains(string(output), "panic: broken invariant") {
			t.Errorf("%s handler: expected the panic to end the process, actual error %v and output %q", name, err, output)
		}
	}
}

type undecodableRequest struct{}

func (*undecodableRequest) UnmarshalCBOR([]byte) error { panic("injected") }

func TestPanicInTheDecodingOfAMessageFailsOnlyItsRequest(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		transport.HandleTyped(server, methodTest, func(context.Context, undecodableRequest) (int, error) { return 0, nil })
		_, err := transport.CallTyped[int, int](t.Context(), client, server.GetPeer(), methodTest, 1)
		assertCode(t, err, status.InvalidArgument)
	})
}

func TestRecoveredHandlerPanicBecomesError(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		server.Handle(methodTest, func(context.Context, []byte) (_ []byte, err error) {
			defer recovery.RecoverTo(&err)
			panic("injected")
		})
		for range 2 {
			_, err := client.Call(t.Context(), server.GetPeer(), methodTest)
			assertCode(t, err, status.Internal)
		}
	})
}
