package bucket_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// The machine's clock is a day ahead of that of the cluster, so the keys have expired by the former.
func TestWebIdentityIsExchangedOnce(t *testing.T) {
	stores := startStores(t, 1)
	getClusterTime := func() time.Time { return time.Now().Add(-24 * time.Hour) }
	var exchangeCount atomic.Int64
	tokenService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("WebIdentityToken") == "identity" && request.FormValue("RoleArn") == "arn:aws:iam::1:role/ringlog" {
			exchangeCount.Add(1)
			fmt.Fprintf(writer, "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>%s</AccessKeyId>"+
				"<SecretAccessKey>%s</SecretAccessKey><SessionToken>session</SessionToken><Expiration>%s</Expiration></Credentials>"+
				"</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>",
				stores.keyPair.AccessKeyID, stores.keyPair.SecretAccessKey, getClusterTime().Add(time.Hour).UTC().Format(time.RFC3339))
		}
	}))
	defer tokenService.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", writeTemporaryFile(t, "identity"))
	t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::1:role/ringlog")
	t.Setenv("AWS_ENDPOINT_URL_STS", tokenService.URL)
	client := require.Value(bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", stores.endpoints...), Now: getClusterTime}))
	require.NoError(t, client.Verify(t.Context()))
	require.Equal(t, 1, exchangeCount.Load())
}

func TestCredentialProcessSuppliesKeys(t *testing.T) {
	stores := startStores(t, 1)
	output := writeTemporaryFile(t, fmt.Sprintf(`{"Version": 1, "AccessKeyId": %q, "SecretAccessKey": %q}`,
		stores.keyPair.AccessKeyID, stores.keyPair.SecretAccessKey))
	stores.credentialsFile = writeTemporaryFile(t, "[default]\ncredential_process = cat "+output+"\n")
	require.NoError(t, stores.openBucket(t).Put(t.Context(), "a", nil))
}

func TestEveryUploadAsksForTheConfiguredEncryption(t *testing.T) {
	var uploadCount atomic.Int64
	stores := startProxy(t, func(writer http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Method == http.MethodPut {
			uploadCount.Add(1)
			header := request.Header
			if header.Get("X-Amz-Server-Side-Encryption") != "aws:kms" || header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") != "alias/logs" {
				t.Errorf("PUT %s has the header %v", request.URL, header)
			}
		}
		store.ServeHTTP(writer, request)
	})
	client := require.Value(bucket.Open(bucket.Config{
		URL: bucket.FormatURL("logs", stores.endpoints...) + "&sse=aws:kms&sse_kms_key_id=alias/logs", CredentialsFile: stores.credentialsFile,
	}))
	require.NoError(t, client.Verify(t.Context()))
	countAfterVerification := uploadCount.Load()
	require.NoError(t, client.Put(t.Context(), "a", nil))
	require.Equal(t, countAfterVerification+1, uploadCount.Load())
}
