//go:build integration

package integration

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

// imtcp gives one time to all messages of a read, so a burst of equal messages gives equal requests.
func TestRsyslogDeliversABurstOfEqualMessages(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		output       string
		messageCount int
	}{
		"ids":       {rsyslogOutputWithIDs, 20_000},
		"bulk":      {formatRsyslogOutput(`bulkmode="on"`), 20_000},
		"documents": {formatRsyslogOutput(""), 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sendEqualMessagesThroughRsyslog(t, test.output, test.messageCount)
		})
	}
}

func sendEqualMessagesThroughRsyslog(t *testing.T, output string, messageCount int) {
	const operatorToken = "operator-token-from-file"
	tokenPath := filepath.Join(t.TempDir(), "operator-token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(operatorToken), 0o600))
	nodeURL := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--operator-token-file", tokenPath}}).Nodes[0].HTTPURL
	newClient := func(token string) *client.Client {
		created, err := client.New(client.Config{URL: nodeURL, Token: token, Retry: client.RetryPolicy{Timeout: clustertest.StartTimeout}})
		require.NoError(t, err)
		return created
	}
	token, directory := createToken(t, newClient(operatorToken), "acme"), t.TempDir()
	config := strings.NewReplacer("$ADDRESS", strings.TrimPrefix(nodeURL, "http://"), "$DIRECTORY", directory, "$TENANT", "acme", "$TOKEN", token).Replace(`
global(workDirectory="$DIRECTORY")
module(load="imtcp")
module(load="omelasticsearch")
input(type="imtcp" address="127.0.0.1" port="0" listenPortFileName="$DIRECTORY/port")
if $inputname != "imtcp" then stop
` + output)
	startTime := time.Now().Add(-time.Minute).UnixNano()
	startServer(t, rsyslog.name, map[string]string{"config": config}, rsyslog.arguments...)

	var connection net.Conn
	waittest.WaitUntil(t, time.Minute, "rsyslog listens", func() bool {
		port, err := os.ReadFile(filepath.Join(directory, "port"))
		if err == nil {
			connection, err = new(net.Dialer).DialContext(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", strings.TrimSpace(string(port))))
		}
		return err == nil
	})
	defer connection.Close()
	_, err := io.WriteString(connection, strings.Repeat("<14>Jan 10 01:00:00 web1 shop: connection refused\n", messageCount))
	require.NoError(t, err)

	var storedCount int64
	waittest.WaitUntil(t, 2*time.Minute, "all messages have arrived", func() bool {
		storedCount, err = newClient(token).CountEntries(t.Context(), `{index="system"}`, startTime, time.Now().UnixNano())
		require.NoError(t, err)
		return storedCount >= int64(messageCount)
	})
	require.Equal(t, int64(messageCount), storedCount)
}
