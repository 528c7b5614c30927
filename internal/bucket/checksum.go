package bucket

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/sched"
)

// Every upload carries a checksum that the store verifies (I10). Content-MD5 is the one that all S3 implementations verify,
// but it takes 1.5 ns a byte, many times as long as CRC-32C. An endpoint therefore gets CRC-32C once it has refused a wrong one.

// Verify is Sharded.Verify. It also selects the checksum of each endpoint.
func (c *Client) Verify(ctx context.Context) error {
	if err := c.Sharded.Verify(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	for _, shard := range c.shards {
		group.Go(func() error { return shard.(*s3Bucket).selectChecksum(ctx) })
	}
	return group.Wait()
}

// selectChecksum keeps Content-MD5 after any unexpected reply. It fails only if it cannot delete its object.
func (b *s3Bucket) selectChecksum(ctx context.Context) error {
	const content = "content"
	key := probeKeyPrefix + rand.Text()
	putWithChecksumOf := func(checksummed string) error {
		ctx, cancel := context.WithTimeout(ctx, baseAttemptTimeout)
		defer cancel()
		options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: newCRCHeader([]byte(checksummed))}
		_, err := b.core.PutObject(ctx, b.name, b.prefix+key, strings.NewReader(content), int64(len(content)), "", "", options)
		return err
	}
	if putWithChecksumOf(content) == nil {
		code := getErrorCode(putWithChecksumOf("other content"))
		b.verifiesCRC.Store(slices.Contains(checksumErrorCodes, code))
	}
	return b.Delete(ctx, key)
}

// checksumErrorCodes holds the codes with which stores refuse a body that does not match its checksum.
var checksumErrorCodes = []string{"BadDigest", "XAmzContentChecksumMismatch"}

func newCRCHeader(data []byte) map[string]string {
	return map[string]string{minio.ChecksumCRC32C.Key(): minio.ChecksumCRC32C.ChecksumBytes(data).Encoded()}
}

// addChecksum returns the Content-MD5 header of data, or adds another checksum to options and returns "".
func (b *s3Bucket) addChecksum(options *minio.PutObjectOptions, data []byte) (contentMD5 string) {
	if b.verifiesCRC.Load() {
		options.UserMetadata = newCRCHeader(data)
		return ""
	}
	return computeContentMD5(data)
}

func computeContentMD5(data []byte) string {
	hasher := md5.New()
	for ; len(data) > yieldIntervalBytes; data = data[yieldIntervalBytes:] {
		hasher.Write(data[:yieldIntervalBytes])
		sched.Yield()
	}
	hasher.Write(data)
	return base64.StdEncoding.EncodeToString(hasher.Sum(nil))
}
