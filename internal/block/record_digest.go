package block

import (
	"crypto/sha256"
	"encoding/binary"

	"ringlog/internal/model"
)

// RecordDigest identifies the entries of a record apart from their arrival. Equal entries may also have different digests.
type RecordDigest [sha256.Size / 2]byte

// DigestRecord returns the digest of record. It calls visit for each block, with PartIdentity loaded, and decompresses no line.
func DigestRecord(record []byte, visit func(*Rows)) (digest RecordDigest, err error) {
	s := NewScanner(ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true})
	defer s.Close()
	hash := sha256.New()
	var fields []byte
	err = s.ScanRecord(record, func(r *Rows) error {
		if err := r.Load(PartIdentity); err != nil {
			return err
		}
		fields = binary.AppendUvarint(append(fields[:0], record[0]), uint64(r.rowCount))
		for row := range uint32(r.rowCount) {
			fields = binary.AppendUvarint(fields, r.getPush(row).origin)
			fields = binary.AppendVarint(binary.AppendVarint(fields, r.positions[row]), r.occurrences[row])
		}
		hash.Write(fields)
		for kind, extent := range r.info.Frames {
			if frameKind(kind) != frameIdentity || r.info.isVersion1() {
				hash.Write(binary.AppendVarint(fields[:0], extent.Length))
				hash.Write(record[extent.Offset:extent.getEnd()])
			}
		}
		visit(r)
		return nil
	})
	return RecordDigest(hash.Sum(fields[:0])), err
}
