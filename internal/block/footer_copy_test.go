package block

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func writeObjectWithFooterCopy(t *testing.T) ([]byte, []model.Section) {
	writer := NewObjectWriter(nil, WriterOptions{HasFooterCopy: true})
	for _, tenant := range []string{"a", "b", "c"} {
		require.NoError(t, writer.WriteRun(newSequentialRun(newKey("app", tenant), 1000, 1, 3)))
		_, err := writer.EndSection(tenant)
		require.NoError(t, err)
	}
	data, sections, err := writer.Finish()
	require.NoError(t, err)
	return data, sections
}

func TestStoredObjectWithAFooterCopyStaysReadable(t *testing.T) {
	current, _ := writeObjectWithFooterCopy(t)
	data := goldentest.Read(t, "v2-footer.object", current)
	size, read := int64(len(data)), NewBytesReader(data, 0)
	sections, err := ReadSections(size, read)
	require.NoError(t, errors.Join(err, VerifyHeader(size, read, sections)))
	requireEqual(t, "section count", 3, len(sections))
	for _, section := range sections {
		require.NoError(t, VerifySection(section, read))
	}
}

func TestEachCorruptByteIsDetectedAndHidesNoSection(t *testing.T) {
	intact, expected := writeObjectWithFooterCopy(t)
	for offset := range intact {
		data := bytes.Clone(intact)
		data[offset] ^= 1 << (offset % 8)
		size, read := int64(len(data)), NewBytesReader(data, 0)
		actual, err := RecoverSections(size, read)
		require.NoError(t, err)
		requireEqualSlices(t, "sections", expected, actual)

		_, err = ReadSections(size, read)
		for _, section := range expected {
			err = errors.Join(err, VerifySection(section, read))
		}
		err = errors.Join(err, VerifyHeader(size, read, expected))
		requireEqual(t, fmt.Sprint("corruption is detected at offset ", offset), true, errors.Is(err, ErrCorrupt))
	}
}

func TestTruncationMakesOnlyTheIncompleteSectionsCorrupt(t *testing.T) {
	intact, expected := writeObjectWithFooterCopy(t)
	for size := range int64(len(intact)) {
		read := NewBytesReader(intact[:size], 0)
		actual, err := RecoverSections(size, read)
		isTruncated := func(section model.Section) bool { return section.Offset+section.Length > size }
		requireEqual(t, fmt.Sprint("object is corrupt at size ", size), isTruncated(expected[2]), errors.Is(err, ErrCorrupt))
		if size < expected[0].Offset {
			requireEqual(t, "section count without a header", 0, len(actual))
			continue
		}
		for index, section := range expected {
			requireEqual(t, "tenant", section.Tenant, actual[index].Tenant)
			if isTruncated(section) {
				requireEqual(t, "section is corrupt", true, errors.Is(VerifySection(actual[index], read), ErrCorrupt))
			} else {
				requireEqual(t, "section", section, actual[index])
			}
		}
	}
}
