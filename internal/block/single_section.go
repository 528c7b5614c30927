package block

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// AppendSectionFooter makes data, which holds the stored bytes of section, an object with only that section.
func AppendSectionFooter(data []byte, section model.Section) []byte {
	return appendFooter(data, new(frame.Encoder), []model.Section{section})
}
