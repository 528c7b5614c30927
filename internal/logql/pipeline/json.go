package pipeline

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"ringlog/internal/logql/linetemplate"
	"ringlog/internal/logql/syntax"
)

var errInvalidJSON = newStageError("JSONParserErr", "the line is not a valid JSON object")

// jsonFlattener is the json stage without arguments. It keeps the labels that precede a syntax error.
type jsonFlattener struct {
	needed  projection
	scanner jsonScanner
	// name is the flattened name of the current member, and keys its path if observe is not nil.
	name []byte
	keys [][]byte
	// observe, if not nil, is called for each extracted field.
	observe func(keys [][]byte)
}

func newJSONFlattener(needed projection) stage { return (&jsonFlattener{needed: needed}).run }

func (f *jsonFlattener) run(s *state) bool {
	if f.needed.isComplete(s) {
		return true
	}
	f.scanner, f.name = newJSONScanner(s.line), f.name[:0]
	if isComplete := f.flattenObject(s); !isComplete && !f.scanner.isValidAtEnd() {
		s.setError(errInvalidJSON)
	}
	return true
}

// flattenObject reports whether it stopped because the projection is complete or the labels exceed their limit.
func (f *jsonFlattener) flattenObject(s *state) bool {
	scanner, prefixLength, depth := &f.scanner, len(f.name), f.scanner.depth
	for hasMore := scanner.open('{'); hasMore; hasMore = scanner.next('{') {
		if prefixLength == 0 {
			scanner.skipExcludedMembers(&f.needed)
		}
		key := scanner.readKey().decode(s)
		if prefixLength == 0 && f.needed.excludesKey(key) {
			scanner.readValue()
			continue
		}
		f.name = appendSanitized(f.name[:prefixLength], key)
		if f.observe != nil {
			f.keys = append(f.keys[:depth], key)
		}
		first := scanner.peek()
		if first == '{' {
			if len(f.name) > 0 {
				f.name = append(f.name, '_')
			}
			if f.flattenObject(s) {
				return true
			}
			continue
		}
		value := scanner.readValue()
		if first == '[' || first == 'n' || scanner.hasFailed || !f.needed.includesExtracted(f.name) {
			continue
		}
		if arenaBytes := s.getArenaBytes(); !s.add(s.store(f.name), value.decode(s), categoryParsed) {
			s.truncateArena(arenaBytes)
		} else if f.observe != nil {
			f.observe(f.keys)
		}
		if f.needed.isComplete(s) || s.isOverLimit() {
			return true
		}
	}
	return false
}

// measureJSONNames reads an object, and returns an upper bound of what flattenObject counts for it, without the values.
// prefixBytes is the length of the object's own name.
func measureJSONNames(scanner *jsonScanner, prefixBytes int) (size int) {
	for hasMore := scanner.open('{'); hasMore; hasMore = scanner.next('{') {
		nameBytes := prefixBytes + len("_") + len(scanner.readKey().text)
		if scanner.peek() == '{' {
			size += measureJSONNames(scanner, nameBytes)
		} else {
			scanner.readValue()
			size += min(nameBytes, maxNameBytes) + LabelOverheadBytes
		}
	}
	return size
}

// pathElement is an object key, or an array index if opener is '['.
type pathElement struct {
	opener byte
	key    string
	index  int
}

// pathElementPattern matches .key, ["key"] and [index].
var pathElementPattern = regexp.MustCompile(`^\s*(?:\.\s*([^\s.\[\]"]+)|\.?\[\s*(?:("(?:[^"\\]|\\.)*")|(\d+))\s*\])\s*`)

func parseJSONPath(text string) ([]pathElement, error) {
	var path []pathElement
	for rest := "." + text; rest != ""; {
		match := pathElementPattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf(`%.100q is not a JSON path such as a.b[0]["c-d"]`, text)
		}
		element := pathElement{opener: '{', key: match[1]}
		var err error
		if match[2] != "" {
			element.key, err = strconv.Unquote(match[2])
		} else if match[3] != "" {
			element.opener = '['
			element.index, err = strconv.Atoi(match[3])
		}
		if err != nil {
			return nil, fmt.Errorf("JSON path %.100q: %w", text, err)
		}
		path, rest = append(path, element), rest[len(match[0]):]
	}
	return path, nil
}

func entersArray(extraction syntax.Extraction) bool {
	path, _ := parseJSONPath(extraction.Path)
	return slices.ContainsFunc(path, func(element pathElement) bool { return element.opener == '[' })
}

// listJSONKeys returns the object keys in the paths of extractions.
func listJSONKeys(extractions []syntax.Extraction) (keys []string) {
	for _, extraction := range extractions {
		path, _ := parseJSONPath(extraction.Path)
		for _, element := range path {
			if element.opener == '{' {
				keys = append(keys, element.key)
			}
		}
	}
	return keys
}

func compileJSONPaths(extractions []syntax.Extraction) (stageFactory, error) {
	names, paths := make([][]byte, len(extractions)), make([][]pathElement, len(extractions))
	for index, extraction := range extractions {
		path, err := parseJSONPath(extraction.Path)
		if err != nil {
			return nil, err
		}
		names[index], paths[index] = []byte(extraction.Name), path
	}
	return func(needed projection) stage {
		return func(s *state) bool {
			for index, name := range names {
				if needed.includes(name) {
					if s.isOverLimit() || s.checkpoints.AddWork(len(s.line)) != nil {
						return true
					}
					if value, ok := findJSONValue(s, paths[index]); ok {
						s.add(name, value, categoryParsed)
					}
				}
			}
			if needed.needsErrors && !isJSONContainer(s.line) {
				s.setError(errInvalidJSON)
			}
			return true
		}
	}, nil
}

// startJSONContainer returns a scanner that has failed unless line starts an object or an array.
func startJSONContainer(line []byte) jsonScanner {
	scanner := newJSONScanner(line)
	if first := scanner.peek(); first != '{' && first != '[' {
		scanner.fail()
	}
	return scanner
}

func isJSONContainer(line []byte) bool {
	scanner := startJSONContainer(line)
	scanner.readValue()
	return scanner.isValidAtEnd()
}

// findJSONValue returns the value at path, which is empty if it is missing or null. It returns false if it meets a
// syntax error first.
func findJSONValue(s *state, path []pathElement) ([]byte, bool) {
	scanner := startJSONContainer(s.line)
	for index := range path {
		if !seekElement(&scanner, s, &path[index]) {
			return nil, !scanner.hasFailed
		}
	}
	isNull := scanner.peek() == 'n'
	value := scanner.readValue()
	if isNull {
		return nil, !scanner.hasFailed
	}
	return value.decode(s), !scanner.hasFailed
}

// seekElement advances scanner from the start of a value to the start of its element, and reports whether it exists.
func seekElement(scanner *jsonScanner, s *state, element *pathElement) bool {
	if scanner.peek() != element.opener {
		return false
	}
	for index, hasMore := 0, scanner.open(element.opener); hasMore; index, hasMore = index+1, scanner.next(element.opener) {
		if element.opener == '[' && index == element.index ||
			element.opener == '{' && string(scanner.readKey().decode(s)) == element.key {
			return true
		}
		scanner.readValue()
	}
	return false
}

// packedEntryKey names the member of a packed line that holds the original line.
const packedEntryKey = "_entry"

// newUnpacker returns the unpack stage.
func newUnpacker(needed projection) stage {
	var name []byte
	var properties []label
	return func(s *state) bool {
		var line []byte
		hasEntry, scanner := false, newJSONScanner(s.line)
		properties = properties[:0]
		for hasMore := scanner.open('{'); hasMore; hasMore = scanner.next('{') {
			key := scanner.readKey().decode(s)
			isString := scanner.peek() == '"'
			value := scanner.readValue()
			if name = appendSanitized(name[:0], key); isString && string(key) == packedEntryKey {
				line, hasEntry = value.decode(s), true
			} else if isString && needed.includesExtracted(name) {
				properties = append(properties, label{name: s.store(name), value: value.decode(s)})
			}
		}
		if !scanner.isValidAtEnd() {
			s.setError(errInvalidJSON)
		} else if hasEntry {
			s.line = line
			for _, property := range properties {
				s.add(property.name, property.value, categoryParsed)
			}
		}
		return true
	}
}

// readTemplateValue reads a value of any type, as the template function fromJson returns it.
func readTemplateValue(scanner *jsonScanner) any {
	switch first := scanner.peek(); first {
	case '{':
		object := map[string]any{}
		for hasMore := scanner.open(first); hasMore; hasMore = scanner.next(first) {
			key := string(scanner.readKey().appendValue(nil))
			object[key] = readTemplateValue(scanner)
		}
		return object
	case '[':
		array := []any{}
		for hasMore := scanner.open(first); hasMore; hasMore = scanner.next(first) {
			array = append(array, readTemplateValue(scanner))
		}
		return array
	case '"':
		return string(scanner.readValue().appendValue(nil))
	case 't', 'f':
		scanner.readValue()
		return first == 't'
	case 'n':
		scanner.readValue()
		return nil
	}
	return linetemplate.NewJSONNumber(string(scanner.readValue().text))
}
