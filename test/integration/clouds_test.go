//go:build integration

package integration

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

// runCloudTests runs the tests of the bucket's contract, and tests of clusters with crashes, on the bucket at bucketURL.
func runCloudTests(t *testing.T, bucketURL string, variables ...string) {
	t.Helper()
	for packagePath, names := range map[string][]string{
		"ringlog/internal/bucket": {
			"TestReadsReturnWrittenBytes", "TestConditionalPutLosesNoUpdate", "TestKeysThatDifferInADotAreDistinct", "TestListSpansPages",
			"TestServerPassesTheVerification",
		},
		"ringlog/test": {"TestOneNodeFailureLosesNothing", "TestFlushedDataSurvivesTheLossOfAllDisks", "TestStreamRetention"},
	} {
		command := exec.CommandContext(t.Context(), "go", "test", packagePath, "-vet=off", "-count=1", "-v", "-run", "^("+strings.Join(names, "|")+")$")
		output := runCommand(t, command, append(variables, clustertest.BucketURLVariable+"="+bucketURL)...)
		for _, name := range names {
			if !strings.Contains(output, "--- PASS: "+name+" ") {
				t.Errorf("%s did not pass:\n%s", name, output)
			}
		}
	}
}

// writeServiceAccount returns the path of a key file whose token endpoint is a mock.
func writeServiceAccount(t *testing.T) string {
	tokenService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"access_token": "token", "expires_in": 3600}`)
	}))
	t.Cleanup(tokenService.Close)
	key := require.Value(x509.MarshalPKCS8PrivateKey(require.Value(rsa.GenerateKey(rand.Reader, 2048))))
	path := filepath.Join(t.TempDir(), "service-account.json")
	require.NoError(t, os.WriteFile(path, require.Value(json.Marshal(map[string]string{
		"type": "service_account", "client_email": "ringlog@example.com", "token_uri": tokenService.URL,
		"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	})), 0o600))
	return path
}

func TestGoogleCloudStorageEmulator(t *testing.T) {
	t.Parallel()
	port := strconv.Itoa(require.Value(clustertest.FindFreeBasePort(1)))
	endpoint := "http://127.0.0.1:" + port
	startServer(t, "fake-gcs-server", nil, "-scheme=http", "-host=127.0.0.1", "-port="+port, "-backend=memory", "-log-level=error")
	waittest.WaitUntil(t, clustertest.StartTimeout, "the bucket is created", func() bool {
		response, err := http.Post(endpoint+"/storage/v1/b", "application/json", strings.NewReader(`{"name": "logs"}`))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	runCloudTests(t, "gs://logs?endpoint="+endpoint, "GOOGLE_APPLICATION_CREDENTIALS="+writeServiceAccount(t))
}

func TestAzureEmulator(t *testing.T) {
	t.Parallel()
	port := strconv.Itoa(require.Value(clustertest.FindFreeBasePort(1)))
	endpoint, accountKey := "http://127.0.0.1:"+port+"/ringlog", base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	startServer(t, "env", nil, "AZURITE_ACCOUNTS=ringlog:"+accountKey, require.Value(filepath.Abs("node/node_modules/.bin/azurite-blob")),
		"--blobHost=127.0.0.1", "--blobPort="+port, "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck", "--silent")
	credential := require.Value(container.NewSharedKeyCredential("ringlog", accountKey))
	administrator := require.Value(container.NewClientWithSharedKeyCredential(endpoint+"/logs", credential, nil))
	waittest.WaitUntil(t, clustertest.StartTimeout, "the container is created", func() bool {
		_, err := administrator.Create(t.Context(), nil)
		return err == nil
	})
	runCloudTests(t, "azblob://logs?endpoint="+endpoint, "AZURE_STORAGE_KEY="+accountKey)
}
