package pipeline

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// maxNameBytes is the length limit of an extracted name. Flattening repeats a key for every field below it.
const maxNameBytes = 1024

func compileParser(node *syntax.Parser) (compiledStage, error) {
	extractionCount := len(node.Extractions) + strings.Count(node.Expression, "(")
	compiled := compiledStage{
		addInputs: func(d *demand) {
			d.addLine()
			d.hasParser = true
		},
		onlyExtracts:    node.Type != syntax.ParserUnpack,
		isParser:        true,
		parser:          node,
		flattensJSON:    node.Type == syntax.ParserJSON && len(node.Extractions) == 0,
		labelExpansion:  copyExpansion * extractionCount,
		extractionCount: extractionCount,
	}
	var err error
	switch node.Type {
	case syntax.ParserJSON:
		compiled.newInstance = newJSONFlattener
		compiled.canFail = true
		compiled.testShape = newJSONShapeTest(slices.ContainsFunc(node.Extractions, entersArray))
		compiled.newReducer = newFlattenerReducer
		if len(node.Extractions) > 0 {
			compiled.newReducer = newKeyReducerFactory(listJSONKeys(node.Extractions)...)
			compiled.newInstance, err = compileJSONPaths(node.Extractions)
		}
		// The first path of a name wins, wherever its value lies, so the prefix of a line does not decide that name.
		if hasRepeatedName(node.Extractions) {
			compiled.testShape, compiled.newReducer = nil, nil
		}
	case syntax.ParserLogfmt:
		compiled.newInstance = compileLogfmt(node)
		compiled.canFail = node.Strict
		compiled.labelExpansion += flatNameExpansion
		if !node.Strict {
			compiled.testShape = newLogfmtShapeTest(node.KeepEmpty)
			compiled.newReducer = newLogfmtReducer
		}
	case syntax.ParserUnpack:
		compiled.newInstance = newUnpacker
		compiled.labelExpansion += flatNameExpansion
		compiled.isUnpack = true
		compiled.testShape = newJSONShapeTest(false)
		compiled.newReducer = newKeyReducerFactory(packedEntryKey)
	case syntax.ParserRegexp:
		compiled.newInstance, err = compileRegexpParser(node.Expression)
	case syntax.ParserPattern:
		compiled.newInstance, err = compilePatternParser(node.Expression)
	}
	return compiled, err
}

func hasRepeatedName(extractions []syntax.Extraction) bool {
	names := make(map[string]bool, len(extractions))
	for _, extraction := range extractions {
		names[extraction.Name] = true
	}
	return len(names) < len(extractions)
}

var isNameCharacter = func() (table [256]bool) {
	for character := range table {
		table[character] = syntax.IsNameCharacter(byte(character))
	}
	return table
}()

// appendSanitized appends key to the label name, with _ for each character that a name cannot hold.
func appendSanitized(name, key []byte) []byte {
	if len(name) == 0 && len(key) > 0 && '0' <= key[0] && key[0] <= '9' {
		name = append(name, '_')
	}
	for {
		length := 0
		for length < len(key) && isNameCharacter[key[length]] {
			length++
		}
		if name = append(name, key[:length]...); length == len(key) {
			return name
		}
		_, size := utf8.DecodeRune(key[length:])
		name, key = append(name, '_'), key[length+size:]
	}
}

// includesExtracted reports whether a parser produces the label name.
func (p *projection) includesExtracted(name []byte) bool {
	return p.includes(name) && len(name) > 0 && len(name) <= maxNameBytes
}

func compileRegexpParser(pattern string) (stageFactory, error) {
	expression, err := textsearch.CompileRegexp(pattern)
	if err != nil {
		return nil, err
	}
	var names [][]byte
	for _, name := range expression.SubexpNames() {
		names = append(names, appendSanitized(nil, []byte(name)))
	}
	if !slices.ContainsFunc(names, func(name []byte) bool { return len(name) > 0 }) {
		return nil, errors.New("the expression needs a named group, such as (?P<status>...)")
	}
	return func(needed projection) stage {
		finder := expression.NewSubmatchFinder()
		return func(s *state) bool {
			line := model.TrimFraming(s.line)
			bounds := finder.FindSubmatchIndex(line, s.checkpoints)
			for group := 1; 2*group < len(bounds); group++ {
				if bounds[2*group] >= 0 && needed.includesExtracted(names[group]) {
					s.add(names[group], line[bounds[2*group]:bounds[2*group+1]], categoryParsed)
				}
			}
			// A group that took no part in the match gives an empty value, unless another group with its name did.
			for group := 1; 2*group < len(bounds); group++ {
				if bounds[2*group] < 0 && needed.includesExtracted(names[group]) {
					s.add(names[group], nil, categoryParsed)
				}
			}
			return true
		}
	}, nil
}
