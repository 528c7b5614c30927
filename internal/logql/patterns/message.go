package patterns

import (
	"slices"
	"strings"
)

// A structured line has many constant words, such as its keys, so any two messages of one length would be within the
// allowed number of differences. The words of a message must therefore be equal, unless minMessageVariants show that one
// of them is a parameter.
const minMessageVariants = 5

var messageKeys = []string{"msg", "message", "event", "log", "body", "error", "err", "@m", "@mt"}

// findMessageWords returns a bit for each word in the value of one of messageKeys.
func (p *Pattern) findMessageWords() (mask uint64) {
	isQuoted := false
	for index := 1; index < len(p.words); index++ {
		previous, delimiter := p.words[index-1], p.delimiters[index]
		if isQuoted {
			if isQuoted = !strings.Contains(delimiter, `"`) || strings.HasSuffix(previous, `\`); isQuoted {
				mask |= 1 << index
			}
			continue
		}
		isAssignment := strings.HasPrefix(delimiter, "=") || strings.HasPrefix(delimiter, `":`)
		isMessageKey := func(key string) bool { return strings.EqualFold(key, previous) }
		if isAssignment && !strings.ContainsAny(delimiter, ",{") && slices.ContainsFunc(messageKeys, isMessageKey) {
			mask, isQuoted = mask|1<<index, strings.Count(delimiter[1:], `"`) == 1
		}
	}
	return mask
}
