package test

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func TestCommandsWorkOverTLS(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	token := cluster.getClient(t, 0, "").createToken("acme", "read", "write")
	// The test server supplies a certificate for 127.0.0.1, and a client that trusts it.
	reference := httptest.NewTLSServer(http.NotFoundHandler())
	defer reference.Close()
	key, err := x509.MarshalPKCS8PrivateKey(reference.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	certificateFile := writeTemporaryFile(t, "certificate.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: reference.Certificate().Raw})))
	keyFile := writeTemporaryFile(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	port, err := clustertest.FindFreeBasePort(1)
	requireNoError(t, err)
	address := "127.0.0.1:" + strconv.Itoa(port)

	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(ctx, getBinaryPath(t), arguments...)
		command.Env = append(os.Environ(), "SSL_CERT_FILE="+certificateFile, "RINGLOG_URL=https://"+address, "RINGLOG_TOKEN="+token.Credential)
		return command
	}
	startCommand := func(command *exec.Cmd) {
		requireNoError(t, localcluster.StartCommand(command))
		t.Cleanup(func() { _ = command.Wait() }) // The end of ctx kills it.
	}
	startCommand(newCommand("serve", "--node-id=tls", "--roles=querier", "--data-dir", t.TempDir(), "--auth=token",
		"--http-addr", address, "--rpc-addr", "127.0.0.1:"+strconv.Itoa(port+1), "--tls-cert-file", certificateFile, "--tls-key-file", keyFile,
		"--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile))
	waitUntil(t, "the node is ready", func() bool {
		received, err := reference.Client().Get("https://" + address + "/ready")
		return err == nil && received.Body.Close() == nil && received.StatusCode == http.StatusOK
	})

	push := newCommand("push", "--label", "app=a")
	push.Stdin = strings.NewReader("encrypted\n")
	if output, err := push.CombinedOutput(); err != nil {
		t.Fatalf("push: %v: %s", err, output)
	}
	output, err := newCommand("query", tailedQuery, "--output=raw").Output()
	requireNoError(t, err)
	requireEqual(t, "encrypted\n", string(output))
	tail := newCommand("tail", tailedQuery, "--output=raw")
	tailOutput, err := tail.StdoutPipe()
	requireNoError(t, err)
	startCommand(tail)
	line, err := bufio.NewReader(tailOutput).ReadString('\n')
	requireNoError(t, err)
	requireEqual(t, "encrypted\n", line)
	apiClient{t, "http://" + address, http.Header{}}.get("labels").requireStatus(http.StatusBadRequest, "HTTPS")
}
