package summary

import (
	"cmp"
	"maps"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const (
	// maxListedNames is the limit on the label names, and on the metadata names, that a summary knows of one service.
	maxListedNames = 128
	// entriesPerGroup is the least mean number of entries of a group. Fewer entries are cheap to count from the heads.
	entriesPerGroup = 128
)

// labelColumn holds the values of one label in the streams of a service.
type labelColumn struct {
	name string
	// codesByValue numbers the values from 1. It stops growing when the label has too many values to be kept.
	codesByValue map[string]uint16
	// codes is 0 for a stream without the label.
	codes []uint16
}

// groupStreams returns the group of each of keys, and the labels that the groups omit. It appends the key of each group
// to groupKeys. It keeps labels in the order of their number of values, as long as the groups stay few.
func groupStreams(keys *frame.Strings, entryCount int, groupKeys *frame.Strings) (groups []uint16, omittedLabels []string) {
	groupLimit := min(max(entryCount/entriesPerGroup, 1), maxGroups)
	columns, isComplete := listLabelColumns(keys, groupLimit)
	if !isComplete {
		omittedLabels = append(omittedLabels, anyName)
	}
	isKept := map[string]bool{}
	groups = make([]uint16, keys.Len())
	refined := make([]uint16, keys.Len())
	for _, column := range columns {
		if column.refineGroups(refined, groups, groupLimit) {
			groups, refined = refined, groups
			isKept[column.name] = true
		} else {
			omittedLabels = append(omittedLabels, column.name)
		}
	}
	var next uint16
	for stream, group := range groups {
		if group == next {
			groupKeys.Append(model.StreamKey(keys.Get(stream)).AppendSelected(nil, func(name []byte) bool { return isKept[string(name)] }))
			next++
		}
	}
	return groups, omittedLabels
}

// listLabelColumns returns the labels of keys, those with the fewest values first.
func listLabelColumns(keys *frame.Strings, valueLimit int) (columns []*labelColumn, isComplete bool) {
	columnsByName := map[string]*labelColumn{}
	isComplete = true
	for stream := range keys.Len() {
		for name, value := range model.StreamKey(keys.Get(stream)).All() {
			column := columnsByName[string(name)]
			if column == nil && len(columnsByName) == maxListedNames {
				isComplete = false
				continue
			}
			if column == nil {
				column = &labelColumn{name: string(name), codesByValue: map[string]uint16{}, codes: make([]uint16, keys.Len())}
				columnsByName[column.name] = column
			}
			if len(column.codesByValue) <= valueLimit {
				column.codes[stream] = column.internValue(value)
			}
		}
	}
	return slices.SortedFunc(maps.Values(columnsByName), func(a, b *labelColumn) int {
		return cmp.Or(cmp.Compare(len(a.codesByValue), len(b.codesByValue)), cmp.Compare(a.name, b.name))
	}), isComplete
}

func (c *labelColumn) internValue(value []byte) uint16 {
	code := c.codesByValue[string(value)]
	if code == 0 {
		code = uint16(len(c.codesByValue) + 1)
		c.codesByValue[string(value)] = code
	}
	return code
}

// refineGroups divides groups by the value of c, and numbers the result in the order of first use. It fails if that gives
// more than groupLimit groups.
func (c *labelColumn) refineGroups(refined, groups []uint16, groupLimit int) bool {
	if len(c.codesByValue) > groupLimit {
		return false
	}
	codeCount := len(c.codesByValue) + 1
	// numbers holds a refined group plus 1 for each pair of a group and a code.
	numbers := make([]uint16, (int(slices.Max(groups))+1)*codeCount)
	groupCount := 0
	for stream, group := range groups {
		number := &numbers[int(group)*codeCount+int(c.codes[stream])]
		if *number == 0 {
			if groupCount == groupLimit {
				return false
			}
			groupCount++
			*number = uint16(groupCount)
		}
		refined[stream] = *number - 1
	}
	return true
}
