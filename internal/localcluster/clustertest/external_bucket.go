package clustertest

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/require"
)

// The environment variables that make Start use an external S3 server instead of `ringlog objstore`.
const (
	// S3AddressVariable holds HOST:PORT of a server that speaks plain HTTP.
	S3AddressVariable = "RINGLOG_TEST_S3_ADDRESS"
	// S3CredentialsFileVariable holds the path of a file in the format of ~/.aws/credentials.
	S3CredentialsFileVariable = "RINGLOG_TEST_S3_CREDENTIALS_FILE"
)

// RequireObjstore skips a test that stops or configures Cluster.Objstore, if an external S3 server replaces it.
func RequireObjstore(t *testing.T) {
	t.Helper()
	if os.Getenv(S3AddressVariable) != "" {
		t.Skipf("the test controls `ringlog objstore`, which %s replaces", S3AddressVariable)
	}
}

// createExternalBucket returns a new bucket on the external S3 server, or nil if there is no such server.
func createExternalBucket(t *testing.T) *localcluster.ExternalBucket {
	t.Helper()
	address, credentialsFile := os.Getenv(S3AddressVariable), os.Getenv(S3CredentialsFileVariable)
	if address == "" {
		return nil
	}
	keyPair, err := bucket.ReadKeyPair(credentialsFile)
	require.NoError(t, err)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyPair.AccessKeyID, keyPair.SecretAccessKey, "")})
	require.NoError(t, err)
	name := "ringlog-test-" + strings.ToLower(rand.Text())
	require.NoError(t, client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{}))
	return &localcluster.ExternalBucket{URL: bucket.FormatURL(name, "http://"+address), CredentialsFile: credentialsFile}
}
