package pipeline

import (
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// Field is a label that a parser extracts from a line.
type Field struct {
	Name, Value string
	// JSONPath lists the keys that lead to the value. It is nil for logfmt.
	JSONPath []string
}

// ExtractFields returns what the json stage extracts from line if it is a JSON object, and otherwise what the logfmt
// stage does. parser is "json" or "logfmt", or "" if there are no fields. The fields past the label limit are omitted.
// storedNames are those of the labels that the entry has before any stage.
func ExtractFields(line []byte, storedNames ...string) (parser string, fields []Field) {
	paths := map[string][]string{}
	parser, s := string(syntax.ParserJSON), &state{}
	var stored []label
	for _, name := range storedNames {
		stored = append(stored, label{name: []byte(name), category: categoryStream, isStored: true})
	}
	s.reset(stored)
	s.startLine(line)
	flattener := jsonFlattener{needed: projection{all: true, needsErrors: true}, observe: func(keys [][]byte) {
		// The last label is that of the field, after any renaming.
		name := string(s.labels[len(s.labels)-1].name)
		for _, key := range keys {
			paths[name] = append(paths[name], string(key))
			s.extractedBytes += len(key) + LabelOverheadBytes
		}
	}}
	if flattener.run(s); s.hasError() {
		parser, paths = string(syntax.ParserLogfmt), nil
		s.reset(stored)
		(&logfmtParser{needed: flattener.needed}).run(s)
	}
	for _, extracted := range s.copyLabels(categoryParsed) {
		value := string(model.ReplaceInvalidUTF8([]byte(extracted.Value)))
		fields = append(fields, Field{extracted.Name, value, paths[extracted.Name]})
	}
	if len(fields) == 0 {
		return "", nil
	}
	return parser, fields
}
