package block

import (
	"bytes"
	"encoding/binary"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// maxMetadataNames is the limit on the metadata names that a head lists.
const maxMetadataNames = 1024

// metadataNames holds the distinct metadata names of a block. Shredded metadata has a column for each.
type metadataNames struct {
	// list is sorted.
	list frame.Strings
	// isUnlisted means that the block has metadata, but list is empty.
	isUnlisted bool
}

func (n *metadataNames) write(encoder *frame.Encoder) {
	if n.isUnlisted {
		encoder.WriteCount(maxMetadataNames + 1)
		return
	}
	encoder.WriteCount(n.list.Len())
	encoder.WriteStrings(&n.list)
}

func (n *metadataNames) read(decoder *frame.Decoder) {
	count := decoder.ReadCount(maxMetadataNames + 1)
	n.isUnlisted = count > maxMetadataNames
	n.list.Reset()
	if !n.isUnlisted {
		decoder.ReadStrings(&n.list, count)
	}
}

// find returns the index of name in the list.
func (n *metadataNames) find(name string) (index int, isFound bool) {
	from, to := findString(&n.list, 0, n.list.Len(), name)
	return from, from < to
}

// HasMetadata reports whether an entry of the block, selected or not, has structured metadata.
func (r *Rows) HasMetadata() bool {
	return r.metadataNames.isUnlisted || r.metadataNames.list.Len() > 0
}

// ListMetadataNames returns the sorted metadata names of all entries of the block, or false if the head does not list them.
func (r *Rows) ListMetadataNames() (names *frame.Strings, isComplete bool) {
	return &r.metadataNames.list, !r.metadataNames.isUnlisted
}

// MayHaveMetadata returns false if the head shows that no entry of the block has the metadata name.
func (r *Rows) MayHaveMetadata(name string) bool {
	_, isFound := r.metadataNames.find(name)
	return isFound || r.metadataNames.isUnlisted
}

// ReadMetadataColumn returns the value of the metadata name for each selected row. Other rows have the empty value.
func (r *Rows) ReadMetadataColumn(name string) (*Column, error) {
	column := r.allocateColumn()
	column.reset(r.rowCount)
	if index, isFound := r.metadataNames.find(name); isFound && r.info.hasFrame(firstMetadataFrame) {
		return column, r.explainError(r.readShreddedColumn(column, index))
	}
	if !r.MayHaveMetadata(name) {
		return column, nil
	}
	if err := r.Load(PartMetadata); err != nil {
		return nil, err
	}
	r.scanner.rows = r.ListRows(r.scanner.rows)
	for _, row := range r.scanner.rows {
		for pairName, value := range r.GetMetadata(row).All() {
			if string(pairName) != name || len(value) == 0 {
				continue
			}
			if !bytes.Equal(value, column.Values.Get(column.Values.Len()-1)) {
				column.Values.Append(value)
			}
			column.Codes[row] = uint32(column.Values.Len() - 1)
			break
		}
	}
	return column, nil
}

func (r *Rows) openMetadata() (*shred.Reader, error) {
	return r.scanner.metadataReader.open(r, firstMetadataFrame, r.metadataNames.list.Len())
}

func (r *Rows) readShreddedColumn(dst *Column, index int) error {
	s := r.scanner
	reader, err := r.openMetadata()
	if err != nil {
		return err
	}
	s.rows = r.ListRows(s.rows)
	values := &s.values
	if err := reader.GetColumn(index).ReadValues(values, s.rows); err != nil {
		return err
	}
	// codes maps an index in the dictionary to one in dst.Values.
	s.offsets = frame.ResizeZeroed(s.offsets, values.Dictionary.Len())
	codes := s.offsets
	for position, valueIndex := range values.Indexes {
		if codes[valueIndex] == 0 {
			if value := values.Dictionary.Get(int(valueIndex)); len(value) > 0 {
				codes[valueIndex] = uint32(dst.Values.Len())
				dst.Values.Append(value)
			}
		}
		dst.Codes[s.rows[position]] = codes[valueIndex]
	}
	return nil
}

// decodeMetadata sets r.metadata for the selected rows.
func (r *Rows) decodeMetadata() error {
	if !r.info.hasFrame(firstMetadataFrame) {
		return r.decompressFrame(&r.metadata, frameMetadata)
	}
	s := r.scanner
	reader, err := r.openMetadata()
	if err != nil {
		return err
	}
	s.rows = r.ListRows(s.rows)
	r.metadata.Reset()
	if err := reader.AppendPairs(&r.metadata, &r.metadataNames.list, s.rows); err != nil {
		return err
	}
	r.spreadOffsets(&r.metadata, s.rows)
	return nil
}

// appendSlice appends the length and the bytes of slice.
func appendSlice(dst, slice []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(slice))), slice...)
}
