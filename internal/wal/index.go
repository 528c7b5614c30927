package wal

import (
	"errors"
	"io"

	"ringlog/internal/envelope"
	"ringlog/internal/vfs"
)

const indexEntryHeaderBytes = 6

// appendIndexEntry appends the index entry of a frame: the frame's length, the key's length, and the key.
func appendIndexEntry(index []byte, f frame) []byte {
	index = littleEndian.AppendUint32(index, uint32(f.length()))
	return append(littleEndian.AppendUint16(index, uint16(len(f.key()))), f.key()...)
}

// cutIndexEntry decodes the first entry of index. ok is false if index is too short.
func cutIndexEntry(index []byte) (frameLength uint32, key, rest []byte, ok bool) {
	if len(index) < indexEntryHeaderBytes {
		return 0, nil, nil, false
	}
	end := indexEntryHeaderBytes + int(littleEndian.Uint16(index[4:]))
	if len(index) < end {
		return 0, nil, nil, false
	}
	return littleEndian.Uint32(index), index[indexEntryHeaderBytes:end], index[end:], true
}

// buildIndex returns the index of the valid frames at the start of content, the offset of their last commit, and the
// offset at which they end.
func buildIndex(content []byte, segment uint64) (index []byte, lastCommitOffset, endOffset int, err error) {
	for entry := frame(content); entry.isValid(segment); entry = content[endOffset:] {
		if err := envelope.CheckVersion(int(entry[versionField]), formatVersion); err != nil {
			return nil, 0, 0, err
		}
		index = appendIndexEntry(index, entry)
		lastCommitOffset = min(endOffset, int(littleEndian.Uint32(entry[syncedOffsetField:])))
		endOffset += entry.length()
	}
	return index, lastCommitOffset, endOffset, nil
}

// checkIndex returns envelope.ErrCorrupt if index is malformed, or describes more bytes than file has.
func checkIndex(index []byte, file vfs.File) error {
	var totalBytes int64
	for len(index) > 0 {
		length, key, rest, ok := cutIndexEntry(index)
		if !ok || int64(length) < int64(frameHeaderBytes+len(key)) {
			return envelope.ErrCorrupt
		}
		totalBytes, index = totalBytes+int64(length), rest
	}
	if totalBytes == 0 {
		return envelope.ErrCorrupt
	}
	_, err := file.ReadAt(make([]byte, 1), totalBytes-1)
	if errors.Is(err, io.EOF) {
		return envelope.ErrCorrupt
	}
	return err
}
