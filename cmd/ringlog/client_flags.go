package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

const (
	defaultServerURL = "http://127.0.0.1:3100"
	dialTimeout      = 10 * time.Second
	// silenceTimeout is twice the time in which a node answers a push.
	silenceTimeout      = 15 * time.Second
	defaultRetryTimeout = time.Minute
)

// clientFlags holds the flags of every command that calls the HTTP API.
type clientFlags struct {
	command            *cobra.Command
	url, tenant, token string
	retryTimeout       time.Duration
}

func addClientFlags(command *cobra.Command) *clientFlags {
	f := &clientFlags{command: command}
	flags := command.Flags()
	flags.StringVar(&f.url, "url", "", "base `URL` of a node (default $RINGLOG_URL, or "+defaultServerURL+")")
	flags.StringVar(&f.tenant, "tenant", "", "tenant `ID` (default $RINGLOG_TENANT, or the server's choice)")
	flags.StringVar(&f.token, "token", "", "access `token` (default $RINGLOG_TOKEN)")
	f.retryTimeout = defaultRetryTimeout
	flags.Var((*durationFlag)(&f.retryTimeout), "retry-timeout", "how long to retry a request after its first failure")
	return f
}

// getConfig returns the client configuration of the flags and the environment. Retries are reported on stderr. A
// server that was never reached is retried only with an explicit --retry-timeout, since the likely cause is a wrong URL.
func (f *clientFlags) getConfig() client.Config {
	var hasConnected atomic.Bool
	// A custom dialer selects HTTP/1.1. Over HTTP/2, a retry would reuse the connection to a silent node.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSHandshakeTimeout: dialTimeout, IdleConnTimeout: time.Minute}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err == nil {
			hasConnected.Store(true)
		} else if !hasConnected.Load() {
			err = fmt.Errorf("%w (start a cluster with 'ringlog cluster', or set --url)", err)
		}
		return connection, err
	}
	shouldRetry := func(err error) bool {
		isRetried := hasConnected.Load() || f.command.Flags().Changed("retry-timeout")
		if isRetried {
			f.command.PrintErrf("ringlog: retrying after: %v\n", err)
		}
		return isRetried
	}
	return client.Config{
		URL:        cmp.Or(f.url, os.Getenv("RINGLOG_URL"), defaultServerURL),
		Tenant:     cmp.Or(f.tenant, os.Getenv("RINGLOG_TENANT")),
		Token:      model.TrimToken(cmp.Or(f.token, os.Getenv("RINGLOG_TOKEN"))),
		Retry:      client.RetryPolicy{Timeout: f.retryTimeout, SilenceTimeout: silenceTimeout, ShouldRetry: shouldRetry},
		HTTPClient: &http.Client{Transport: transport},

		RequiresReceipt: true,
	}
}

func (f *clientFlags) newClient() (*client.Client, error) { return client.New(f.getConfig()) }

// isTerminal reports whether stream, an input or output of a command, is a terminal.
func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
