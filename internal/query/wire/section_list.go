package wire

import (
	"encoding/binary"
	"errors"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/version"
)

// SectionListFeature gates Sources.SectionList.
var SectionListFeature = version.Feature{Name: "binary lists of sections", Version: 3}

// A list of sections is their number, and then for each sectionFieldCount signed varints and the end of its key. The
// first two varints are the length of the prefix that the key shares with the previous one, and that of its end. Each
// of the others is the difference from the previous section. A worker's objects are mostly its own consecutive slices,
// so a section takes about 25 bytes, and a twentieth of the time of its CBOR.
const sectionFieldCount = 12

var errInvalidSectionList = errors.New("a list of sections from another node is malformed")

// EncodeSections returns the value of Sources.SectionList. It omits the tenant, which the Header has.
func EncodeSections(sections []*snapshot.Section) []byte {
	if len(sections) == 0 {
		return nil
	}
	data := binary.AppendVarint(make([]byte, 0, 32*len(sections)+128), int64(len(sections)))
	var previous [sectionFieldCount]int64
	var previousKey string
	for _, section := range sections {
		key, summary, prefixLength, isJoined := section.Key, &section.Summary, 0, int64(0)
		for limit := min(len(key), len(previousKey)); prefixLength < limit && key[prefixLength] == previousKey[prefixLength]; {
			prefixLength++
		}
		if section.IsJoined {
			isJoined = 1
		}
		fields := [sectionFieldCount]int64{
			int64(prefixLength), int64(len(key) - prefixLength), summary.Offset, summary.Length, summary.IndexLength,
			summary.TimeRange.Min, summary.TimeRange.Max, summary.EntryCount, summary.RawBytes, isJoined,
			section.IDSketch.Offset, section.IDSketch.Length,
		}
		for index, field := range fields {
			data = binary.AppendVarint(data, field-previous[index])
		}
		data, previousKey = append(data, key[prefixLength:]...), key
		copy(previous[2:], fields[2:])
	}
	return data
}

// DecodeSections returns the sections of s, which belong to tenant.
func (s *Sources) DecodeSections(tenant string) ([]*snapshot.Section, error) {
	if len(s.SectionList) == 0 {
		for _, section := range s.Sections {
			section.Summary.Tenant = tenant
		}
		return s.Sections, nil
	}
	count, size := binary.Varint(s.SectionList)
	if size <= 0 || count < 0 || count > int64(len(s.SectionList)/sectionFieldCount) {
		return nil, errInvalidSectionList
	}
	data, decoded, sections := s.SectionList[size:], make([]snapshot.Section, count), make([]*snapshot.Section, count)
	var fields [sectionFieldCount]int64
	var key string
	for position := range decoded {
		fields[0], fields[1] = 0, 0
		for index := range fields {
			difference, size := binary.Varint(data)
			if size <= 0 {
				return nil, errInvalidSectionList
			}
			fields[index], data = fields[index]+difference, data[size:]
		}
		if uint64(fields[0]) > uint64(len(key)) || uint64(fields[1]) > uint64(len(data)) {
			return nil, errInvalidSectionList
		}
		// Each key has its own allocation, because caches retain it.
		var builder strings.Builder
		builder.Grow(int(fields[0] + fields[1]))
		builder.WriteString(key[:fields[0]])
		builder.Write(data[:fields[1]])
		key, data = builder.String(), data[fields[1]:]
		decoded[position] = snapshot.Section{
			Key: key, IsJoined: fields[9] != 0, IDSketch: block.Extent{Offset: fields[10], Length: fields[11]},
			Summary: model.Section{
				Tenant: tenant, Offset: fields[2], Length: fields[3], IndexLength: fields[4],
				TimeRange: model.TimeRange{Min: fields[5], Max: fields[6]}, EntryCount: fields[7], RawBytes: fields[8],
			},
		}
		sections[position] = &decoded[position]
	}
	return sections, nil
}
