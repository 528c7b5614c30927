package wire

import (
	"encoding/binary"
	"fmt"

	"ringlog/internal/query/snapshot"
)

// A search of 15 minutes of a large tenant sends thousands of sections, so they have an encoding without reflection. A section
// is the signed varints of listSectionFields, followed by its key.

// listSectionFields returns the integers of section. keyField is twice the length of its key, plus 1 if it IsJoined.
func listSectionFields(section *snapshot.Section, keyField *int64) [8]*int64 {
	s := &section.Summary
	return [...]*int64{&s.Offset, &s.Length, &s.IndexLength, &s.TimeRange.Min, &s.TimeRange.Max, &s.EntryCount, &s.RawBytes, keyField}
}

// AppendSection appends the Key, the Summary without its tenant, and IsJoined of section to list.
func AppendSection(list []byte, section *snapshot.Section) []byte {
	keyField := 2 * int64(len(section.Key))
	if section.IsJoined {
		keyField++
	}
	for _, field := range listSectionFields(section, &keyField) {
		list = binary.AppendVarint(list, *field)
	}
	return append(list, section.Key...)
}

// DecodeSections decodes the results of AppendSection for sections of tenant.
func DecodeSections(list []byte, tenant string) (sections []*snapshot.Section, _ error) {
	for len(list) > 0 {
		section := &snapshot.Section{}
		var keyField int64
		for _, field := range listSectionFields(section, &keyField) {
			var size int
			if *field, size = binary.Varint(list); size <= 0 {
				return nil, fmt.Errorf("section %d of a task has a malformed integer", len(sections))
			}
			list = list[size:]
		}
		keyLength := uint64(keyField) / 2
		if keyLength > uint64(len(list)) {
			return nil, fmt.Errorf("section %d of a task has %d of the %d bytes of its key", len(sections), len(list), keyLength)
		}
		section.Key = string(list[:keyLength])
		section.IsJoined = keyField%2 == 1
		section.Summary.Tenant = tenant
		sections = append(sections, section)
		list = list[keyLength:]
	}
	return sections, nil
}
