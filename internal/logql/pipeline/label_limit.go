package pipeline

// One value can be extracted under thousands of names, and a nested key is repeated in the name of each field below it. So
// the labels of an entry are limited, and the stages end for an entry that exceeds the limit.
const (
	// maxLabelBytes bounds the names and values that parsers extract from one entry, beyond twice the length of its line.
	maxLabelBytes = 8 << 20
	// LabelOverheadBytes is the memory of a model.Label beyond its text.
	LabelOverheadBytes = 32
	// maxColumnBytes bounds the values of all columns of a block. No row that they decide can exceed maxLabelBytes.
	maxColumnBytes = maxLabelBytes - (maxProjectedNames+1)*(maxNameBytes+LabelOverheadBytes)
)

var errLabelLimit = newStageError("LabelLimitErr", "the extracted labels exceed 8 MiB; extract or group by fewer labels")

// startLine sets the stored line, before the first stage.
func (s *state) startLine(line []byte) { s.line, s.storedLineBytes = line, len(line) }

// isOverLimit also counts the arena, which holds the decoded and copied text of every stage.
func (s *state) isOverLimit() bool {
	limit := maxLabelBytes + 2*s.storedLineBytes
	return s.extractedBytes > limit || s.getArenaBytes() > limit+maxComputedBytes+maxComputedBytes/2
}

// exceedsColumnLimit reports whether the columns hold too much for the rows of the block to be decided on them.
func (p *predicate) exceedsColumnLimit() bool {
	size := 0
	for _, column := range p.columns {
		if column.Column != nil {
			size += column.Values.Size()
		}
	}
	return size > maxColumnBytes
}
