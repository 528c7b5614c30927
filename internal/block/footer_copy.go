package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/model"
)

// Once the notices of a level-0 object are gone, only its footer shows whose lines it has. Without that, no tenant could be
// served. Such an object therefore also starts with a header: headerMagic, the length of the footer as 4 bytes, and a copy of
// the footer. The header is at the other end, so it survives a truncation.

const headerMagic = "RLHD"

// insertFooterCopy inserts the header before the sections of object, and raises their offsets. No checksum depends on an offset.
func insertFooterCopy(object []byte, sections []model.Section) []byte {
	trailerOffset := len(object) - trailerBytes
	footerLength := binary.LittleEndian.Uint32(object[trailerOffset:])
	header := binary.LittleEndian.AppendUint32([]byte(headerMagic), footerLength)
	header = append(header, object[trailerOffset-int(footerLength):trailerOffset]...)
	for index := range sections {
		sections[index].Offset += int64(len(header))
	}
	return slices.Insert(object, 0, header...)
}

// RecoverSections is ReadSections, and uses the header if the footer is corrupt.
//
// If a truncation has also removed bytes of sections, it returns ErrCorrupt together with all sections. The truncated ones then
// refer to the first bytes of the header, which can be read, and fail their checksum like any other corrupt section.
func RecoverSections(objectSize int64, read ReadFunc) ([]model.Section, error) {
	sections, footerError := ReadSections(objectSize, read)
	if !errors.Is(footerError, ErrCorrupt) {
		return sections, footerError
	}
	sections, err := readFooterCopy(objectSize, read)
	if errors.Is(err, ErrCorrupt) {
		return nil, footerError
	} else if err != nil {
		return nil, err
	}
	for index := range sections {
		if section := &sections[index]; section.Offset+section.Length > objectSize {
			err = fmt.Errorf("%w: object is truncated to %d bytes", ErrCorrupt, objectSize)
			section.Offset, section.Length, section.IndexLength = 0, int64(trailerBytes), int64(trailerBytes)
		}
	}
	return sections, err
}

// VerifyHeader fails if an object whose footer lists sections has a header that does not list the same.
func VerifyHeader(objectSize int64, read ReadFunc, sections []model.Section) error {
	if len(sections) == 0 || sections[0].Offset == 0 {
		return nil
	}
	copied, err := readFooterCopy(objectSize, read)
	if err == nil && !slices.Equal(copied, sections) {
		return fmt.Errorf("%w: header and footer list different sections", ErrCorrupt)
	}
	return err
}

func readFooterCopy(objectSize int64, read ReadFunc) ([]model.Section, error) {
	var prefix [trailerBytes]byte
	if objectSize <= int64(len(prefix)) {
		return nil, fmt.Errorf("%w: object has only %d bytes", ErrCorrupt, objectSize)
	}
	if err := read(0, prefix[:]); err != nil {
		return nil, err
	}
	footerLength := int64(binary.LittleEndian.Uint32(prefix[len(headerMagic):]))
	if string(prefix[:len(headerMagic)]) != headerMagic || footerLength > objectSize-int64(len(prefix)) {
		return nil, fmt.Errorf("%w: object of %d bytes has the invalid header %x", ErrCorrupt, objectSize, prefix)
	}
	footer := make([]byte, footerLength)
	if err := read(int64(len(prefix)), footer); err != nil {
		return nil, err
	}
	// The size before a truncation is unknown. This one exceeds that of every flush.
	const maxObjectBytes = 1 << 40
	sections, _, err := parseFooter(footer, maxObjectBytes)
	if err != nil {
		return nil, fmt.Errorf("object header: %w", err)
	}
	return sections, nil
}
