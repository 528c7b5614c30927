//go:build integration

package integration

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

const (
	seaweedFSIdentities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "test", "secretKey": "testsecret"}]}]}`
	seaweedFSCredentials = "[default]\naws_access_key_id = test\naws_secret_access_key = testsecret\n"
)

// startSeaweedFS starts a server that stops at the end of the test, and returns the address of its S3 API.
func startSeaweedFS(t *testing.T) string {
	t.Helper()
	// Each component needs an HTTP and a gRPC port, like a node. Each test cluster has its own bucket, which takes 7 volumes
	// until the server stops. PUTs to new buckets fail once -volume.max is reached.
	components := []string{"s3", "master", "volume", "filer"}
	basePort, err := clustertest.FindFreeBasePort(len(components))
	require.NoError(t, err)
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3", "-s3.config=s3.json",
		"-s3.port.iceberg=0", "-master.volumeSizeLimitMB=256", "-volume.max=100000", "-volume.minFreeSpace=100MiB",
	}
	for index, component := range components {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", component, basePort+2*index),
			fmt.Sprintf("-%s.port.grpc=%d", component, basePort+2*index+1))
	}
	startServer(t, "weed", map[string]string{"s3.json": seaweedFSIdentities}, arguments...)

	address := fmt.Sprintf("127.0.0.1:%d", basePort)
	waittest.WaitUntil(t, clustertest.StartTimeout, "SeaweedFS answers", func() bool {
		response, err := http.Get("http://" + address + "/healthz")
		if err == nil {
			response.Body.Close()
		}
		return err == nil
	})
	return address
}

func TestEndToEndTestsPassOnSeaweedFS(t *testing.T) {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(credentialsFile, []byte(seaweedFSCredentials), 0o600))
	variables := []string{clustertest.S3AddressVariable + "=" + startSeaweedFS(t), clustertest.S3CredentialsFileVariable + "=" + credentialsFile}
	runTests := func(flags ...string) string {
		arguments := append([]string{"test", "ringlog/test", "-vet=off", "-count=1", "-timeout=25m"}, flags...)
		return runCommand(t, exec.CommandContext(t.Context(), "go", arguments...), variables...)
	}
	// The skipped test shows that the variables take effect.
	const skippedTest = "TestObjectStoreFaultsChangeNoResult"
	if output := runTests("-v", "-run", skippedTest); !strings.Contains(output, "--- SKIP: "+skippedTest) {
		t.Fatalf("%s was not skipped:\n%s", skippedTest, output)
	}
	// Without -v, the output has only the failed tests.
	runTests()
}
