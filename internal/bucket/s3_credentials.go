package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"gopkg.in/ini.v1"
)

const (
	// credentialsFileLifetime is how long after a change of a credentials file its old keys may still be used.
	credentialsFileLifetime = time.Second
	// renewalMargin is the time before their expiry at which temporary credentials are renewed.
	renewalMargin = time.Minute
)

// KeyPair is a static S3 credential.
type KeyPair struct {
	AccessKeyID, SecretAccessKey string
}

// ReadKeyPair reads the default profile of a file in the format of ~/.aws/credentials.
func ReadKeyPair(path string) (KeyPair, error) {
	keys, err := fileProvider{path, "default"}.Retrieve(context.Background())
	return KeyPair{keys.AccessKeyID, keys.SecretAccessKey}, err
}

// selectS3Credentials returns the first configured source of credentials. The SDK's default chain ends at the instance metadata
// service, so it serves only on request.
func selectS3Credentials(access Access, now func() time.Time) (*aws.CredentialsCache, error) {
	environment, err := awsconfig.NewEnvConfig()
	if err != nil {
		return nil, err
	}
	var provider aws.CredentialsProvider
	switch {
	case access.CredentialsFile != "":
		if info, err := os.Stat(access.CredentialsFile); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return nil, fmt.Errorf("credentials file %s is a pipe, but is read repeatedly: use a regular file, or set "+
				"AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", access.CredentialsFile)
		}
		provider = fileProvider{access.CredentialsFile, "default"}
		_, err = provider.Retrieve(context.Background())
	case environment.Credentials.HasKeys():
		provider = credentials.StaticCredentialsProvider{Value: environment.Credentials}
	case environment.WebIdentityTokenFilePath != "":
		options := sts.Options{Region: cmp.Or(environment.Region, defaultRegion), HTTPClient: access.TokenClient}
		if endpoint := os.Getenv("AWS_ENDPOINT_URL_STS"); endpoint != "" {
			options.BaseEndpoint = &endpoint
		}
		provider = stscreds.NewWebIdentityRoleProvider(sts.New(options), environment.RoleARN, stscreds.IdentityTokenFile(environment.WebIdentityTokenFilePath),
			func(options *stscreds.WebIdentityRoleOptions) { options.RoleSessionName = environment.RoleSessionName })
	case access.AllowsInstanceMetadata:
		var config aws.Config
		config, err = awsconfig.LoadDefaultConfig(context.Background(), awsconfig.WithSharedConfigFiles([]string{}), awsconfig.WithSharedCredentialsFiles([]string{}))
		provider = config.Credentials
	default:
		provider = fileProvider{cmp.Or(environment.SharedCredentialsFile, awsconfig.DefaultSharedCredentialsFilename()), cmp.Or(environment.SharedConfigProfile, "default")}
		if _, err = provider.Retrieve(context.Background()); err != nil {
			err = errors.Join(errors.New("no bucket credentials: pass --bucket-credentials-file, set AWS_ACCESS_KEY_ID and "+
				"AWS_SECRET_ACCESS_KEY, set AWS_WEB_IDENTITY_TOKEN_FILE, create ~/.aws/credentials, or add instance_metadata=true "+
				"to the bucket URL"), err)
		}
	}
	return aws.NewCredentialsCache(renewingProvider{provider, now}), err
}

// renewingProvider converts the expiry of credentials to the machine's clock, which the SDK's cache reads and which may be wrong.
type renewingProvider struct {
	source aws.CredentialsProvider
	now    func() time.Time
}

func (p renewingProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	if cache, isCache := p.source.(*aws.CredentialsCache); isCache {
		cache.Invalidate()
	}
	keys, err := p.source.Retrieve(ctx)
	keys.Expires = time.Now().Add(max(keys.Expires.Sub(p.now().Add(renewalMargin)), credentialsFileLifetime))
	return keys, err
}

// fileProvider reads one profile of a credentials file. Static keys have expired at once, so that the file is read again.
type fileProvider struct{ path, profileName string }

func (p fileProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	keys, command, err := p.readProfile(ctx)
	switch {
	case err != nil:
		return keys, fmt.Errorf("read credentials file %s: %w", p.path, err)
	case keys.HasKeys():
		keys.CanExpire = true
		return keys, nil
	case command != "":
		return processcreds.NewProvider(command).Retrieve(ctx)
	}
	return keys, fmt.Errorf("credentials file %s has no aws_access_key_id and aws_secret_access_key in the profile [%s]", p.path, p.profileName)
}

// readProfile uses the parser of the AWS SDK, so that a file means the same as it does to other programs.
func (p fileProvider) readProfile(ctx context.Context) (keys aws.Credentials, command string, err error) {
	profile, err := awsconfig.LoadSharedConfigProfile(ctx, p.profileName, func(options *awsconfig.LoadSharedConfigOptions) {
		options.CredentialsFiles, options.ConfigFiles = []string{p.path}, []string{}
	})
	if err == nil && profile.Credentials.HasKeys() {
		return profile.Credentials, "", nil
	}
	// The SDK yields no keys after a byte order mark or beside source_profile.
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true}, p.path)
	if ini.IsErrDelimiterNotFound(err) {
		return keys, "", errors.New(`a line has no "="`) // err quotes the line, which may be the secret.
	} else if err != nil {
		return keys, "", err
	}
	values := file.Section(p.profileName).KeysHash()
	return aws.Credentials{
		AccessKeyID: values["aws_access_key_id"], SecretAccessKey: values["aws_secret_access_key"], SessionToken: values["aws_session_token"],
	}, values["credential_process"], nil
}
