package bucket

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// Every upload carries a checksum that the store verifies (I10). Content-MD5 is the one that all S3 implementations verify,
// but it takes 1.5 ns a byte, many times as long as CRC-32C. Put therefore uses CRC-32C once the endpoint has refused a wrong one.
// PutIf keeps Content-MD5: it commits a change, so it could not be repeated if its response showed that nothing was verified.

// Verify is Sharded.Verify. It also selects the checksum of each endpoint.
func (c *Client) Verify(ctx context.Context) error {
	if err := c.Sharded.Verify(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	for _, shard := range c.endpoints {
		group.Go(func() error { return shard.selectChecksum(ctx) })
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
		options := newCRCOptions(computeCRC([]byte(checksummed)))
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

func computeCRC(data []byte) string { return minio.ChecksumCRC32C.ChecksumBytes(data).Encoded() }

func newCRCOptions(checksum string) minio.PutObjectOptions {
	return minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{minio.ChecksumCRC32C.Key(): checksum}}
}

// putWithCRC reports false if the caller must upload data with Content-MD5. That includes a response that does not repeat the
// checksum: another server than the probed one may be behind the endpoint by now, and ignore the header.
func (b *s3Bucket) putWithCRC(ctx context.Context, key string, data []byte) (isDone bool, err error) {
	if !b.verifiesCRC.Load() {
		return false, nil
	}
	checksum := computeCRC(data)
	info, err := b.uploadObject(ctx, OperationPut, key, data, "", newCRCOptions(checksum))
	if err == nil && info.ChecksumCRC32C != checksum || errors.Is(err, ErrRejected) {
		b.verifiesCRC.Store(false)
		return false, nil
	}
	return true, err
}

func computeContentMD5(data []byte) string {
	digest := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(digest[:])
}
