package objstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const maxListKeys = 1000

func (s *Server) getObject(writer http.ResponseWriter, request *http.Request, key string) (int64, error) {
	file, metadata, err := s.store.openObject(key)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	header := writer.Header()
	header.Set("ETag", metadata.etag)
	header.Set("Last-Modified", metadata.modified.Format(http.TimeFormat))
	if matchesETag(request.Header.Get("If-None-Match"), metadata.etag) {
		writer.WriteHeader(http.StatusNotModified)
		return 0, nil
	}
	length, statusCode := metadata.size, http.StatusOK
	if byteRange := request.Header.Get("Range"); byteRange != "" {
		first, last, err := parseByteRange(byteRange, metadata.size)
		if err != nil {
			return 0, err
		}
		if _, err := file.Seek(first, io.SeekStart); err != nil {
			return 0, err
		}
		length, statusCode = last-first+1, http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, metadata.size))
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	writer.WriteHeader(statusCode)
	if request.Method == http.MethodHead {
		return 0, nil
	}
	// net/http sends a limited *os.File with sendfile. After an error, the client sees a body shorter than Content-Length.
	sentBytes, _ := io.CopyN(writer, file, length)
	return sentBytes, nil
}

func matchesETag(condition, etag string) bool {
	return etag != "" && (condition == "*" || strings.Trim(condition, `"`) == strings.Trim(etag, `"`))
}

// parseByteRange resolves bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH for an object of size bytes.
func parseByteRange(header string, size int64) (first, last int64, err error) {
	firstText, lastText, hasSeparator := strings.Cut(strings.TrimPrefix(header, "bytes="), "-")
	first, firstErr := strconv.ParseInt(cmp.Or(firstText, "0"), 10, 64)
	last, lastErr := strconv.ParseInt(cmp.Or(lastText, strconv.FormatInt(size, 10)), 10, 64)
	if firstText == "" {
		first, last = size-min(size, max(0, last)), size
	}
	last = min(last, size-1)
	if !hasSeparator || firstErr != nil || lastErr != nil || first > last {
		return 0, 0, newS3Error(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "range %q is invalid for an object of %d bytes", header, size)
	}
	return first, last, nil
}

func (s *Server) putObject(writer http.ResponseWriter, request *http.Request, key string) (int64, error) {
	payloadHash := request.Header.Get(payloadHashHeader)
	if strings.HasPrefix(payloadHash, "STREAMING-") {
		return 0, newS3Error(http.StatusNotImplemented, "NotImplemented", "aws-chunked bodies are not supported; send %s or the SHA-256 of the body", unsignedPayload)
	}
	var content io.Reader = request.Body
	hasher := sha256.New()
	if payloadHash != unsignedPayload {
		content = io.TeeReader(content, hasher)
	}
	contentMD5 := request.Header.Get("Content-MD5")
	digest, digestErr := base64.StdEncoding.DecodeString(contentMD5)
	contentCRC := request.Header.Get("X-Amz-Checksum-Crc32c")
	crcHasher := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	if contentCRC != "" {
		content = io.TeeReader(content, crcHasher)
	}
	ifMatch := request.Header.Get("If-Match")
	metadata, err := s.store.putObject(key, content, func(etag, newETag string) error {
		switch {
		case payloadHash != unsignedPayload && payloadHash != hex.EncodeToString(hasher.Sum(nil)):
			return newS3Error(http.StatusBadRequest, "XAmzContentSHA256Mismatch", "the body does not match %s", payloadHashHeader)
		case contentMD5 != "" && (digestErr != nil || !matchesETag(hex.EncodeToString(digest), newETag)):
			return newS3Error(http.StatusBadRequest, "BadDigest", "the body does not match Content-MD5")
		case contentCRC != "" && contentCRC != base64.StdEncoding.EncodeToString(crcHasher.Sum(nil)):
			return newS3Error(http.StatusBadRequest, "BadDigest", "the body does not match X-Amz-Checksum-Crc32c")
		case ifMatch != "" && etag == "":
			return errNoSuchKey
		case ifMatch != "" && !matchesETag(ifMatch, etag), matchesETag(request.Header.Get("If-None-Match"), etag):
			return errPreconditionFailed
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	writer.Header().Set("ETag", metadata.etag)
	if contentCRC != "" {
		writer.Header().Set("X-Amz-Checksum-Crc32c", contentCRC)
	}
	return metadata.size, nil
}

func (s *Server) deleteObject(writer http.ResponseWriter, _ *http.Request, key string) (int64, error) {
	if err := s.store.deleteObject(key); err != nil {
		return 0, err
	}
	writer.WriteHeader(http.StatusNoContent)
	return 0, nil
}

type listBucketResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	EncodingType          string `xml:",omitempty"`
	KeyCount, MaxKeys     int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

type listedObject struct {
	Key, ETag    string
	Size         int64
	LastModified time.Time
}

func (s *Server) listObjects(writer http.ResponseWriter, request *http.Request, prefix string) (int64, error) {
	parameters := request.URL.Query()
	maxKeys, err := strconv.Atoi(cmp.Or(parameters.Get("max-keys"), strconv.Itoa(maxListKeys)))
	if err != nil || maxKeys < 1 {
		return 0, newS3Error(http.StatusBadRequest, "InvalidArgument", "max-keys must be a positive integer")
	}
	// The continuation token is the last key of the previous page.
	previousKey, err := base64.RawURLEncoding.DecodeString(parameters.Get("continuation-token"))
	if err != nil {
		return 0, newS3Error(http.StatusBadRequest, "InvalidArgument", "continuation-token is invalid: %v", err)
	}
	result := listBucketResult{Name: s.config.BucketName, MaxKeys: min(maxKeys, maxListKeys)}
	encodeKey := func(key string) string { return key }
	if parameters.Get("encoding-type") == "url" {
		result.EncodingType, encodeKey = "url", url.QueryEscape
	}
	page, isTruncated := s.store.listObjects(prefix, cmp.Or(string(previousKey), parameters.Get("start-after")), result.MaxKeys)
	result.Prefix, result.KeyCount, result.IsTruncated = encodeKey(prefix), len(page), isTruncated
	if isTruncated {
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(page[len(page)-1].key))
	}
	for _, metadata := range page {
		result.Contents = append(result.Contents, listedObject{encodeKey(metadata.key), metadata.etag, metadata.size, metadata.modified})
	}
	writeXML(writer, http.StatusOK, result)
	return 0, nil
}
