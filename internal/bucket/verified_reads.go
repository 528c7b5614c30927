package bucket

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/status"
)

// maxVerifiedReadAttempts bounds the requests for one result that no other response confirms.
const maxVerifiedReadAttempts = 8

var (
	// ErrListedButNotFound is a fault of one object, which is neither readable nor missing.
	ErrListedButNotFound = status.Errorf(status.Unavailable, "the object store lists the object, but answers that it does not exist")
	errResponsesDiffer   = status.Errorf(status.Unavailable, "no two of %d responses have the same content", maxVerifiedReadAttempts)
)

// verifiedReads is a Bucket whose reads describe the stored object, and not one faulty response (I10).
//
// Callers act on a missing or corrupt object: they create it anew, skip it, copy it or delete it. A bit that flips in transit, or a
// 404 from one gateway, must not cause that, so each such result needs a second piece of evidence:
//
//   - ErrNotFound needs a listing that lacks the key.
//   - The body of a Get needs a matching checksum, or else a second response with the same body. S3's checksum is the ETag, which
//     is no MD5 with some kinds of encryption, after a multipart upload, or if the stored bytes have decayed.
//   - A range has no checksum in its response. Most callers verify the checksums inside it, and only fail if they do not match.
//     The others use WithRepeatedReads.
//
// A result without that evidence becomes status.Unavailable. A fault that repeats exactly still passes, so a caller must not
// assume that other nodes find the same damage.
type verifiedReads struct{ Bucket }

// VerifyReads returns store with verified reads. A Client has them already.
func VerifyReads(store Bucket) Bucket { return verifiedReads{store} }

type repeatedReadsKey struct{}

// WithRepeatedReads returns a context in which ReadRange repeats its request until two responses are equal, and List compares
// two listings. It is for callers that copy bytes without decoding them, that report, skip or delete a corrupt object, or that would
// omit data if a listing lacked a key.
func WithRepeatedReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatedReadsKey{}, true)
}

type unverifiedAbsenceKey struct{}

// WithUnverifiedAbsence returns a context in which ErrNotFound for key needs no listing, which is billed like a PUT. It is for
// callers that ignore that result, or that have other evidence for it.
func WithUnverifiedAbsence(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, unverifiedAbsenceKey{}, key)
}

// ComputeETag returns the ETag that S3 gives to an object with the content data, with default encryption and a single upload.
func ComputeETag(data []byte) ETag {
	digest := md5.Sum(data)
	return ETag(hex.EncodeToString(digest[:]))
}

func (e ETag) isDigestOf(data []byte) bool { return ComputeETag(data) == e }

func (v verifiedReads) downloadObject(ctx context.Context, key string, cached ETag) ([]byte, Download, error) {
	if remote, isRemote := v.Bucket.(*remoteBucket); isRemote {
		return remote.downloadObject(ctx, key, cached)
	}
	data, etag, err := v.Bucket.Get(ctx, key, cached)
	return data, Download{ETag: etag, MatchesChecksum: etag.isDigestOf}, err
}

func (v verifiedReads) Get(ctx context.Context, key string, cached ETag) (data []byte, etag ETag, err error) {
	var responses responseHashes
	var download Download
	err = v.readUntilVerified(ctx, OperationGet, key, func() (isVerified bool, err error) {
		data, download, err = v.downloadObject(ctx, key, cached)
		return err == nil && (download.MatchesChecksum(data) || responses.addResponse(data)), err
	})
	if err != nil {
		return nil, "", err
	}
	return data, download.ETag, nil
}

func (v verifiedReads) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	needsRepetition := ctx.Value(repeatedReadsKey{}) != nil
	var responses responseHashes
	return v.readUntilVerified(ctx, OperationReadRange, key, func() (isVerified bool, err error) {
		err = v.Bucket.ReadRange(ctx, key, offset, dst)
		return err == nil && (!needsRepetition || responses.addResponse(dst)), err
	})
}

// readUntilVerified does not sleep between attempts, so a simulation can replay it.
func (v verifiedReads) readUntilVerified(ctx context.Context, operation Operation, key string, read func() (isVerified bool, err error)) error {
	failure := errResponsesDiffer
	for range maxVerifiedReadAttempts {
		isVerified, err := read()
		if errors.Is(err, ErrNotFound) && ctx.Value(unverifiedAbsenceKey{}) != key {
			_, isListed, listErr := FindObject(ctx, v.Bucket, key)
			if listErr != nil {
				return listErr
			}
			if !isListed {
				return err
			}
			failure = ErrListedButNotFound
		} else if isVerified || err != nil {
			return err
		}
	}
	return operation.AnnotateError(key, failure)
}

// FindObject lists key alone, so its result also proves absence. It needs only the first object, since key sorts before every
// other key that it is a prefix of.
func FindObject(ctx context.Context, store Bucket, key string) (found ObjectInfo, isListed bool, err error) {
	err = store.List(ctx, key, func(info ObjectInfo) error {
		if isListed = info.Key == key; isListed {
			found = info
		}
		return errIterationStopped
	})
	if errors.Is(err, errIterationStopped) {
		err = nil
	}
	return found, isListed, err
}

// responseHashes identifies the responses to one read.
type responseHashes []xxh3.Uint128

// addResponse reports whether an earlier response had the content data.
func (h *responseHashes) addResponse(data []byte) (isRepeated bool) {
	hash := xxh3.Hash128(data)
	isRepeated = slices.Contains(*h, hash)
	*h = append(*h, hash)
	return isRepeated
}
