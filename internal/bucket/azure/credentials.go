package azure

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"ringlog/internal/bucket"
)

// selectTokenCredential avoids the SDK's default chain, which probes the metadata service.
func selectTokenCredential(access bucket.Access) (azcore.TokenCredential, error) {
	options := azcore.ClientOptions{Transport: access.TokenClient}
	switch {
	case os.Getenv("AZURE_FEDERATED_TOKEN_FILE") != "":
		return azidentity.NewWorkloadIdentityCredential(&azidentity.WorkloadIdentityCredentialOptions{ClientOptions: options})
	case os.Getenv("AZURE_CLIENT_SECRET") != "" || os.Getenv("AZURE_CLIENT_CERTIFICATE_PATH") != "":
		return azidentity.NewEnvironmentCredential(&azidentity.EnvironmentCredentialOptions{ClientOptions: options})
	case access.AllowsInstanceMetadata:
		var identity azidentity.ManagedIdentityCredentialOptions
		if clientID := os.Getenv("AZURE_CLIENT_ID"); clientID != "" {
			identity.ID = azidentity.ClientID(clientID)
		}
		return azidentity.NewManagedIdentityCredential(&identity)
	}
	return nil, errors.New("no bucket credentials: pass --bucket-credentials-file with the account key, set AZURE_STORAGE_KEY, " +
		"AZURE_FEDERATED_TOKEN_FILE or AZURE_CLIENT_SECRET, or add instance_metadata=true to the bucket URL")
}

// getAccountName returns the path of endpoint, or else the first label of its host.
func getAccountName(endpoint *url.URL) string {
	if endpoint.Path != "" {
		return path.Base(endpoint.Path)
	}
	name, _, _ := strings.Cut(endpoint.Hostname(), ".")
	return name
}

func openService(access bucket.Access) (_ bucket.OpenDriver, err error) {
	accountKey := os.Getenv("AZURE_STORAGE_KEY")
	var tokens azcore.TokenCredential
	if access.CredentialsFile != "" {
		var content []byte
		content, err = os.ReadFile(access.CredentialsFile)
		accountKey = string(content)
	} else if accountKey == "" {
		tokens, err = selectTokenCredential(access)
	}
	return func(endpoint *url.URL, name string, transport http.RoundTripper) (bucket.Driver, error) {
		options := &container.ClientOptions{ClientOptions: azcore.ClientOptions{
			Transport: &http.Client{Transport: transport}, Retry: policy.RetryOptions{MaxRetries: -1},
		}}
		if tokens != nil {
			client, err := container.NewClient(endpoint.JoinPath(name).String(), tokens, options)
			return driver{client}, err
		}
		key, err := container.NewSharedKeyCredential(getAccountName(endpoint), strings.TrimSpace(accountKey))
		if err != nil {
			return nil, fmt.Errorf("the credential must be only the account key, in base64: %w", err)
		}
		client, err := container.NewClientWithSharedKeyCredential(endpoint.JoinPath(name).String(), key, options)
		return driver{client}, err
	}, err
}
