package clustertest

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/require"
)

// The environment variables that make Start use an external server instead of `ringlog objstore`.
const (
	// S3AddressVariable holds HOST:PORT of a server that speaks plain HTTP.
	S3AddressVariable = "RINGLOG_TEST_S3_ADDRESS"
	// S3CredentialsFileVariable holds the path of a file in the format of ~/.aws/credentials.
	S3CredentialsFileVariable = "RINGLOG_TEST_S3_CREDENTIALS_FILE"
	// BucketURLVariable holds the URL of an existing bucket of any kind, with parameters. Each test gets a new prefix in it, and the
	// credentials of the scheme's standard variables.
	BucketURLVariable = "RINGLOG_TEST_BUCKET_URL"
)

// RequireObjstore skips a test that stops or configures Cluster.Objstore, if an external S3 server replaces it.
func RequireObjstore(t *testing.T) {
	t.Helper()
	if os.Getenv(S3AddressVariable) != "" || os.Getenv(BucketURLVariable) != "" {
		t.Skip("the test controls `ringlog objstore`, which an external server replaces")
	}
}

// NewPrefixURL returns the URL of a new prefix in the bucket of BucketURLVariable, or "".
func NewPrefixURL() string {
	return strings.Replace(os.Getenv(BucketURLVariable), "?", "/"+rand.Text()+"?", 1)
}

// createExternalBucket returns a new bucket on the external S3 server, or nil if there is no such server.
func createExternalBucket(t *testing.T) *localcluster.ExternalBucket {
	t.Helper()
	if prefixURL := NewPrefixURL(); prefixURL != "" {
		return &localcluster.ExternalBucket{URL: prefixURL}
	}
	address, credentialsFile := os.Getenv(S3AddressVariable), os.Getenv(S3CredentialsFileVariable)
	if address == "" {
		return nil
	}
	keyPair, err := bucket.ReadKeyPair(credentialsFile)
	require.NoError(t, err)
	name := "ringlog-test-" + strings.ToLower(rand.Text())
	require.NoError(t, objstore.SendSignedPut(t.Context(), "http://"+address+"/"+name, keyPair))
	return &localcluster.ExternalBucket{URL: bucket.FormatURL(name, "http://"+address), CredentialsFile: credentialsFile}
}
