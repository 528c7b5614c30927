package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

var (
	methodEcho      = transport.Method{ID: 1, Class: transport.ClassBulk}
	methodEchoAsync = transport.Method{ID: 2, Class: transport.ClassWrite}
	methodTest      = transport.Method{ID: 3, Class: transport.ClassControl}
	methodTestAsync = transport.Method{ID: 4, Class: transport.ClassControl}
)

const testTimeout = 30 * time.Second

func startEchoServer(t testing.TB, config transport.ServerConfig) *transport.Server {
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:0"
	}
	server := transporttest.StartServer(t, config)
	server.Handle(methodEcho, func(_ context.Context, request []byte) ([]byte, error) { return request, nil })
	server.HandleAsync(methodEchoAsync, func(request []byte, reply func([]byte, error)) { reply(request, nil) })
	return server
}

// runLocalAndRemote requires equal behavior with and without a socket.
func runLocalAndRemote(t *testing.T, test func(*testing.T, *transport.Server, *transport.Client)) {
	t.Run("remote", func(t *testing.T) {
		test(t, startEchoServer(t, transport.ServerConfig{}), transporttest.StartClient(t, transport.ClientConfig{}))
	})
	t.Run("local", func(t *testing.T) {
		// The advertised address has no port, so it cannot be dialed.
		server := startEchoServer(t, transport.ServerConfig{AdvertiseAddress: "local"})
		test(t, server, transporttest.StartClient(t, transport.ClientConfig{Local: server}))
	})
}

func sendAndWait(client *transport.Client, peer model.Peer, method transport.Method, timeout time.Duration, parts ...[]byte) (response []byte, err error) {
	var done sync.WaitGroup
	done.Add(1)
	client.Send(peer, method, timeout, func(r []byte, e error) {
		response, err = r, e
		done.Done()
	}, parts...)
	done.Wait()
	return response, err
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waittest.WaitUntil(t, testTimeout, description, condition)
}

var assertCode = require.ErrorCode

func TestConcurrentMessagesOfAllSizesArriveIntact(t *testing.T) {
	sizes := []int{0, 1, 4076, 4096, 4097, 32748, 32768, 32769, 300_000, 5_000_000}
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		var callers sync.WaitGroup
		for seed := range 4 {
			callers.Go(func() {
				random := rand.NewChaCha8([32]byte{byte(seed)})
				for _, size := range sizes {
					expected := make([]byte, size)
					_, _ = random.Read(expected)
					for _, method := range []transport.Method{methodEcho, methodEchoAsync} {
						actual, err := client.Call(t.Context(), server.GetPeer(), method, expected[:size/3], nil, expected[size/3:])
						if err != nil || !bytes.Equal(actual, expected) {
							t.Errorf("method %d: expected the %d bytes back, actual %d bytes, %v", method.ID, size, len(actual), err)
						}
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestSendPreservesOrderAndDoesNotRetainParts(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		const count = 5000
		responses := make(chan string, count)
		var buffer []byte
		for i := range count {
			buffer = fmt.Append(buffer[:0], i)
			client.Send(server.GetPeer(), methodEchoAsync, testTimeout, func(response []byte, _ error) { responses <- string(response) }, buffer)
		}
		for i := range count {
			if actual := <-responses; actual != fmt.Sprint(i) {
				t.Fatalf("expected response %d, actual %q", i, actual)
			}
		}
	})
}

func TestErrorsKeepCodeRetryDelayAndText(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) {
			return nil, fmt.Errorf("tenant a: %w", &status.Error{Code: status.RateLimited, RetryAfter: 2 * time.Second, Cause: errors.New("limit")})
		})
		_, err := client.Call(t.Context(), server.GetPeer(), methodTest)
		actual, _ := errors.AsType[*status.Error](err)
		if actual == nil || actual.Code != status.RateLimited || actual.RetryAfter != 2*time.Second || err.Error() != "tenant a: limit" {
			t.Fatalf("expected the handler's error, actual %#v", err)
		}
		_, err = client.Call(t.Context(), server.GetPeer(), transport.Method{ID: 99}, make([]byte, 100_000))
		assertCode(t, err, status.Unavailable)
	})
}

func TestOversizedMessagesAreRefused(t *testing.T) {
	oversized := make([]byte, transport.MaxMessageBytes+1)
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		server.Handle(methodTest, func(context.Context, []byte) ([]byte, error) { return oversized, nil })
		_, err := client.Call(t.Context(), server.GetPeer(), methodEcho, oversized)
		assertCode(t, err, status.TooLarge)
		_, err = client.Call(t.Context(), server.GetPeer(), methodTest)
		assertCode(t, err, status.TooLarge)
	})
}

func TestDeadlineAndCancellationReachHandler(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		handlerErrors := make(chan error, 1)
		server.Handle(methodTest, func(handlerContext context.Context, _ []byte) ([]byte, error) {
			deadline, _ := handlerContext.Deadline()
			if remaining := time.Until(deadline); remaining < 59*time.Minute || remaining > 61*time.Minute {
				t.Errorf("expected a deadline in one hour, actual in %v", remaining)
			}
			cancel()
			<-handlerContext.Done()
			handlerErrors <- handlerContext.Err()
			return nil, handlerContext.Err()
		})
		_, err := client.Call(ctx, server.GetPeer(), methodTest)
		assertCode(t, err, status.Canceled)
		if actual := <-handlerErrors; !errors.Is(actual, context.Canceled) {
			t.Fatalf("expected the handler to be canceled, actual %v", actual)
		}
	})
}

func TestSendTimesOutOnceAndIgnoresLateReply(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		replies := make(chan func([]byte, error), 1)
		server.HandleAsync(transport.Method{ID: 5}, func(_ []byte, reply func([]byte, error)) { replies <- reply })
		_, err := sendAndWait(client, server.GetPeer(), transport.Method{ID: 5, Class: methodEchoAsync.Class}, 20*time.Millisecond)
		assertCode(t, err, status.Timeout)
		// A second call of the callback would panic in sendAndWait. The echo follows the late reply on one connection.
		(<-replies)([]byte("late"), nil)
		if actual, err := sendAndWait(client, server.GetPeer(), methodEchoAsync, testTimeout, []byte("next")); string(actual) != "next" {
			t.Fatalf("expected the next response, actual %q, %v", actual, err)
		}
	})
}

func TestServerShutdownFailsRunningCallsAsUnavailable(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, server *transport.Server, client *transport.Client) {
		server.Handle(methodTest, func(ctx context.Context, _ []byte) ([]byte, error) {
			go server.Close()
			<-ctx.Done()
			return nil, ctx.Err()
		})
		for range 2 {
			_, err := client.Call(t.Context(), server.GetPeer(), methodTest)
			assertCode(t, err, status.Unavailable)
		}
	})
}

func TestTypedCallsCarryInvalidUTF8AndLongArrays(t *testing.T) {
	type message struct {
		Line   string
		Values []int64
		Time   time.Time
	}
	server, client := transporttest.Start(t, "node")
	transport.HandleTyped(server, methodTest, func(_ context.Context, request message) (message, error) { return request, nil })
	expected := message{"\xff\xfe", make([]int64, 200_000), time.Unix(1700000000, 123456789)}
	actual, err := transport.CallTyped[message, message](t.Context(), client, server.GetPeer(), methodTest, expected)
	if err != nil || !cmp.Equal(expected, actual) {
		t.Fatalf("expected the request back, actual line %q, %d values, time %v, %v", actual.Line, len(actual.Values), actual.Time, err)
	}
	_, err = client.Call(t.Context(), server.GetPeer(), methodTest, []byte{0xff})
	assertCode(t, err, status.InvalidArgument)
}
