package block

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// AppendSectionFooter makes data, which holds the stored bytes of sections in their order, an object with only those sections.
func AppendSectionFooter(data []byte, sections ...model.Section) []byte {
	return appendFooter(data, new(frame.Encoder), sections, footerVersion)
}
