package block

import (
	"encoding/binary"
	"fmt"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const (
	// An object ends with a trailer: the length of the footer as 4 bytes, and objectMagic.
	objectMagic  = "RLOG"
	trailerBytes = 4 + len(objectMagic)
	// minSectionBytes is a lower bound on a head, a body and an index.
	minSectionBytes = 3 * frame.MinBytes
	// maxSectionCount bounds the memory of a parsed footer. A flush has far fewer records.
	maxSectionCount = 1 << 22
	// Both versions of the footer have the same fields. Version 2 means that the sections follow a header; see footer_copy.go.
	footerVersion, copiedFooterVersion = 1, 2
)

// getFooterFields returns the fields of section that the footer stores as columns, in order.
func getFooterFields(section *model.Section) [6]*int64 {
	return [...]*int64{
		&section.Length, &section.IndexLength, &section.TimeRange.Min, &section.TimeRange.Max,
		&section.EntryCount, &section.RawBytes,
	}
}

func appendFooter(dst []byte, encoder *frame.Encoder, sections []model.Section, version byte) []byte {
	var tenants frame.Strings
	for _, section := range sections {
		tenants.Append([]byte(section.Tenant))
	}
	encoder.BeginVersion(dst, frame.CodecZstd, version)
	encoder.WriteCount(len(sections))
	encoder.WriteStrings(&tenants)
	column := make([]int64, len(sections))
	for field := range len(getFooterFields(new(model.Section))) {
		for i := range sections {
			column[i] = *getFooterFields(&sections[i])[field]
		}
		encoder.WriteColumn(column)
	}
	object := encoder.End()
	return append(binary.LittleEndian.AppendUint32(object, uint32(len(object)-len(dst))), objectMagic...)
}

// ReadSections returns the sections of an object of objectSize bytes, from its footer. It calls read twice.
func ReadSections(objectSize int64, read ReadFunc) ([]model.Section, error) {
	var trailer [trailerBytes]byte
	trailerOffset := objectSize - int64(trailerBytes)
	if trailerOffset < 0 {
		return nil, fmt.Errorf("%w: object has only %d bytes", ErrCorrupt, objectSize)
	}
	if err := read(trailerOffset, trailer[:]); err != nil {
		return nil, err
	}
	footerLength := int64(binary.LittleEndian.Uint32(trailer[:]))
	if string(trailer[4:]) != objectMagic || footerLength > trailerOffset {
		return nil, fmt.Errorf("%w: object of %d bytes has the invalid trailer %x", ErrCorrupt, objectSize, trailer)
	}
	footer, footerOffset := make([]byte, footerLength), trailerOffset-footerLength
	if err := read(footerOffset, footer); err != nil {
		return nil, err
	}
	sections, endOffset, err := parseFooter(footer, footerOffset)
	if err == nil && endOffset != footerOffset {
		err = fmt.Errorf("%w: sections end at offset %d, but the footer is at offset %d", ErrCorrupt, endOffset, footerOffset)
	}
	if err != nil {
		return nil, fmt.Errorf("object footer: %w", err)
	}
	return sections, nil
}

// parseFooter returns the sections, and the offset at which they end, which must not exceed maxEndOffset.
func parseFooter(footer []byte, maxEndOffset int64) (_ []model.Section, offset int64, _ error) {
	var decoder frame.Decoder
	var tenants frame.Strings
	version := byte(footerVersion)
	if len(footer) > 0 && footer[0] >= copiedFooterVersion {
		version, offset = copiedFooterVersion, int64(trailerBytes+len(footer))
	}
	decoder.BeginVersion(footer, version, 0)
	decoder.ReadStrings(&tenants, decoder.ReadCount(int(min(maxEndOffset/minSectionBytes, maxSectionCount))))
	sections := make([]model.Section, tenants.Len())
	for field := range len(getFooterFields(new(model.Section))) {
		for i, value := range decoder.ReadColumn(nil, len(sections)) {
			*getFooterFields(&sections[i])[field] = value
		}
	}
	for i := range sections {
		section := &sections[i]
		if section.IndexLength < 0 || section.IndexLength > section.Length || section.Length > maxEndOffset-offset {
			decoder.Failf("section %d has %d bytes and an index of %d bytes", i, section.Length, section.IndexLength)
		}
		section.Tenant, section.Offset = string(tenants.Get(i)), offset
		offset += section.Length
	}
	return sections, offset, decoder.End()
}
