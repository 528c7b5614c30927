package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// KeyPair is a static S3 credential.
type KeyPair struct {
	AccessKeyID, SecretAccessKey string
}

// ReadKeyPair reads the default profile of a file in the format of ~/.aws/credentials.
func ReadKeyPair(path string) (KeyPair, error) {
	value, err := newFileCredentials(path, "default").GetWithContext(nil)
	if err != nil {
		return KeyPair{}, fmt.Errorf("read credentials file %s: %w", path, err)
	}
	if value.AccessKeyID == "" {
		return KeyPair{}, fmt.Errorf("credentials file %s has no aws_access_key_id in the profile [default]", path)
	}
	return KeyPair{value.AccessKeyID, value.SecretAccessKey}, nil
}

// selectCredentials returns the first configured source of credentials. The library's IAM provider falls back to the
// instance metadata service, so it is selected only for web identity or on request.
func selectCredentials(config Config, allowsInstanceMetadata bool) (*credentials.Credentials, error) {
	if config.CredentialsFile != "" {
		if info, err := os.Stat(config.CredentialsFile); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return nil, fmt.Errorf("credentials file %s is a pipe, but is read repeatedly: use a regular file, or set "+
				"AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", config.CredentialsFile)
		}
		if _, err := ReadKeyPair(config.CredentialsFile); err != nil {
			return nil, err
		}
		return newFileCredentials(config.CredentialsFile, "default"), nil
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return credentials.NewEnvAWS(), nil
	}
	if os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "" || allowsInstanceMetadata {
		return credentials.New(&credentials.IAM{Expiry: credentials.Expiry{CurrentTime: config.Now}}), nil
	}
	sharedFile := newFileCredentials("", "")
	if value, err := sharedFile.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, errors.Join(errors.New("no bucket credentials: pass --bucket-credentials-file, set AWS_ACCESS_KEY_ID and "+
			"AWS_SECRET_ACCESS_KEY, set AWS_WEB_IDENTITY_TOKEN_FILE, create ~/.aws/credentials, or add instance_metadata=true "+
			"to the bucket URL"), err)
	}
	return sharedFile, nil
}

// credentialsFileLifetime is how long after a change of a credentials file its old keys may still be used.
const credentialsFileLifetime = time.Second

// fileProvider caches a credentials file, which the library's provider parses again for each request.
type fileProvider struct {
	credentials.FileAWSCredentials
	expiry atomic.Pointer[time.Time]
}

func newFileCredentials(path, profile string) *credentials.Credentials {
	return credentials.New(&fileProvider{FileAWSCredentials: credentials.FileAWSCredentials{Filename: path, Profile: profile}})
}

func (p *fileProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := p.readStaticKeys()
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		value, err = p.FileAWSCredentials.RetrieveWithCredContext(context)
	}
	if err == nil {
		p.expiry.Store(new(time.Now().Add(credentialsFileLifetime)))
	}
	return value, err
}

// readStaticKeys uses the parser of the AWS SDK, so that a file means the same as it does to other programs. The S3 library's
// provider serves only the profiles without static keys, such as those with a credential_process.
func (p *fileProvider) readStaticKeys() (credentials.Value, error) {
	path := cmp.Or(p.Filename, os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), awsconfig.DefaultSharedCredentialsFilename())
	profileName := cmp.Or(p.Profile, os.Getenv("AWS_PROFILE"), "default")
	profile, err := awsconfig.LoadSharedConfigProfile(context.Background(), profileName, func(options *awsconfig.LoadSharedConfigOptions) {
		options.CredentialsFiles, options.ConfigFiles = []string{path}, []string{}
	})
	if keys := profile.Credentials; err == nil && keys.HasKeys() {
		return credentials.Value{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}, nil
	}
	// The SDK yields no keys after a byte order mark or beside source_profile, and the S3 library cuts a secret at "#" or ";".
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true}, path)
	if ini.IsErrDelimiterNotFound(err) {
		return credentials.Value{}, errors.New(`a line has no "="`) // err quotes the line, which may be the secret.
	}
	if err != nil {
		return credentials.Value{}, err
	}
	values := file.Section(profileName).KeysHash()
	return credentials.Value{
		AccessKeyID: values["aws_access_key_id"], SecretAccessKey: values["aws_secret_access_key"], SessionToken: values["aws_session_token"],
	}, nil
}

func (p *fileProvider) IsExpired() bool {
	expiry := p.expiry.Load()
	return p.FileAWSCredentials.IsExpired() && (expiry == nil || time.Now().After(*expiry))
}
