package objstore

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"ringlog/internal/atomicfile"
	"ringlog/internal/bucket"
)

const (
	payloadHashHeader = "X-Amz-Content-Sha256"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	maxClockSkew      = 15 * time.Minute
)

// LoadOrCreateKeyPair reads the credentials file path, after generating it if it does not exist.
func LoadOrCreateKeyPair(path string) (bucket.KeyPair, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		content := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", rand.Text(), rand.Text()+rand.Text())
		if err := atomicfile.Write(path, content); err != nil {
			return bucket.KeyPair{}, fmt.Errorf("create credentials file: %w", err)
		}
	}
	return bucket.ReadKeyPair(path)
}

var authorizationPattern = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=([^/]+)/([^,]+), ?SignedHeaders=([^,]+), ?Signature=(.+)$`)

// verifySignature checks the AWS Signature Version 4 in the Authorization header of request.
func verifySignature(request *http.Request, keyPair bucket.KeyPair, now time.Time) error {
	fields := authorizationPattern.FindStringSubmatch(request.Header.Get("Authorization"))
	if fields == nil {
		return newS3Error(http.StatusForbidden, "AccessDenied", "the request has no AWS Signature Version 4 in its Authorization header")
	}
	accessKeyID, scope, signedHeaders, signature := fields[1], fields[2], fields[3], fields[4]
	if accessKeyID != keyPair.AccessKeyID {
		return newS3Error(http.StatusForbidden, "InvalidAccessKeyId", "the access key ID is unknown")
	}
	date := request.Header.Get("X-Amz-Date")
	if signedTime, err := time.Parse("20060102T150405Z", date); err != nil || now.Sub(signedTime).Abs() > maxClockSkew {
		return newS3Error(http.StatusForbidden, "RequestTimeTooSkewed", "X-Amz-Date %q is not within %s of the server's time", date, maxClockSkew)
	}
	headerNames := strings.Split(signedHeaders, ";")
	if !slices.Contains(headerNames, "host") {
		return newS3Error(http.StatusForbidden, "AccessDenied", "SignedHeaders must include host")
	}
	lines := []string{request.Method, httpbinding.EscapePath(request.URL.Path, false), strings.ReplaceAll(request.URL.Query().Encode(), "+", "%20")}
	for _, name := range headerNames {
		value := strings.Join(request.Header.Values(name), ",")
		if name == "host" {
			value = request.Host
		}
		lines = append(lines, name+":"+strings.Join(strings.Fields(value), " "))
	}
	lines = append(lines, "", signedHeaders, request.Header.Get(payloadHashHeader))
	requestHash := sha256.Sum256([]byte(strings.Join(lines, "\n")))

	// Each HMAC is the key of the next: the fields of the scope derive the signing key, which signs the last message.
	digest := []byte("AWS4" + keyPair.SecretAccessKey)
	stringToSign := "AWS4-HMAC-SHA256\n" + date + "\n" + scope + "\n" + hex.EncodeToString(requestHash[:])
	for _, message := range append(strings.SplitN(scope, "/", 4), stringToSign) {
		mac := hmac.New(sha256.New, digest)
		mac.Write([]byte(message))
		digest = mac.Sum(nil)
	}
	if !hmac.Equal([]byte(hex.EncodeToString(digest)), []byte(signature)) {
		return newS3Error(http.StatusForbidden, "SignatureDoesNotMatch", "the signature does not match; check the secret access key")
	}
	return nil
}
