package bucket

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Every upload carries a checksum that the store verifies (I10). Content-MD5 is the one that all S3 implementations verify,
// but it takes 1.5 ns a byte, many times as long as CRC-32C. Put therefore uses CRC-32C once the endpoint has refused a wrong one.
// PutIf keeps Content-MD5: it commits a change, so it could not be repeated if its response showed that nothing was verified.

const crcHeader = "X-Amz-Checksum-Crc32c"

// Verify is Sharded.Verify. It also selects the checksum of each endpoint.
func (c *Client) Verify(ctx context.Context) error {
	if err := c.Sharded.Verify(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	for _, shard := range c.endpoints {
		if driver, isS3 := shard.driver.(*s3Driver); isS3 {
			group.Go(func() error { return driver.selectChecksum(ctx, shard) })
		}
	}
	return group.Wait()
}

// selectChecksum keeps Content-MD5 after any unexpected reply. It fails only if it cannot delete its object.
func (d *s3Driver) selectChecksum(ctx context.Context, shard *remoteBucket) error {
	const content = "content"
	key := probeKeyPrefix + rand.Text()
	putWithChecksumOf := func(checksummed string) error {
		ctx, cancel := context.WithTimeout(ctx, baseAttemptTimeout)
		defer cancel()
		_, err := d.putWithChecksum(ctx, shard.prefix+key, &Upload{Data: []byte(content)}, crcHeader, ComputeCRC([]byte(checksummed)))
		return err
	}
	if putWithChecksumOf(content) == nil {
		code := getErrorCode(putWithChecksumOf("other content"))
		d.verifiesCRC.Store(slices.Contains(checksumErrorCodes, code))
	}
	return shard.Delete(ctx, key)
}

// checksumErrorCodes holds the codes with which stores refuse a body that does not match its checksum.
var checksumErrorCodes = []string{CodeBadDigest, "XAmzContentChecksumMismatch"}

// ComputeCRC returns the CRC-32C of data in base64, as S3 and Google Cloud Storage write it.
func ComputeCRC(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
}

// putWithCRC reports false if the caller must upload data with Content-MD5. That includes a response that does not repeat the
// checksum: another server than the probed one may be behind the endpoint by now, and ignore the header.
func (d *s3Driver) putWithCRC(ctx context.Context, key string, upload *Upload) (etag ETag, isDone bool, err error) {
	if upload.IsConditional || !d.verifiesCRC.Load() {
		return "", false, nil
	}
	checksum := ComputeCRC(upload.Data)
	header, err := d.putWithChecksum(ctx, key, upload, crcHeader, checksum)
	if err == nil && header.Get(crcHeader) != checksum || errors.Is(classifyError(OperationPut, err), ErrRejected) {
		d.verifiesCRC.Store(false)
		return "", false, nil
	}
	return getETag(header), true, err
}

func computeContentMD5(data []byte) string {
	digest := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(digest[:])
}
