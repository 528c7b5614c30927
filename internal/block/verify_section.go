package block

import "ringlog/internal/model"

// verifyReadBytes is the size of the reads of VerifySection.
const verifyReadBytes = 2 << 20

// VerifySection checks the checksum of every frame of section. It decodes only the index.
func VerifySection(section model.Section, read ReadFunc) error {
	index, err := ReadIndex(section, read)
	if err != nil {
		return err
	}
	source := NewSectionSource(index.GetBlocks(), read, verifyReadBytes)
	defer source.close()
	blockCount, err := source.open(allFrames)
	for position := 0; position < blockCount && err == nil; position++ {
		if err = source.fetchFrames(position, allFrames); err == nil {
			err = verifyFrames(source, position)
		}
	}
	return err
}
