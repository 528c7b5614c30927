package differential

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	invalidNameCharacter = regexp.MustCompile(`[^a-zA-Z0-9_]`)
	logfmtToken          = regexp.MustCompile(`(?:[^\x00- "]|"(?:[^"\\]|\\.)*")+`)
	// Without --strict, an unquoted value ends only at white space.
	lenientLogfmtToken = regexp.MustCompile(`[^\x00- ="]*="(?:[^"\\]|\\.)*"?|[^\x00- ]+`)
	lenientLogfmtPair  = regexp.MustCompile(`^([^="]+)(?:=([^"].*|"(?:[^"\\]|\\.)*"))?$`)
	logfmtPair         = regexp.MustCompile(`^([^="]+)(?:=([^="]*|"(?:[^"\\]|\\.)*"))?$`)
)

func (e *entry) setError(name string) {
	if e.labels["__error__"] == "" {
		e.labels["__error__"] = name
	}
}

// addParsedLabel applies the rules for the names that parsers extract.
func (g *generator) addParsedLabel(e *entry, name, value string) {
	name = invalidNameCharacter.ReplaceAllString(name, "_")
	if name[0] >= '0' && name[0] <= '9' {
		name = "_" + name
	}
	if g.streams[e.streamIndex][name] != "" || e.metadata[name] != "" {
		name += "_extracted"
	}
	if _, exists := e.labels[name]; !exists {
		e.labels[name] = value
	}
}

// decodeObject keeps the first value of a repeated key that is not null.
func (e *entry) decodeObject() map[string]any {
	if !strings.HasPrefix(e.line, "{") || !json.Valid([]byte(e.line)) {
		e.setError("JSONParserErr")
		return nil
	}
	decoder, object := json.NewDecoder(strings.NewReader(e.line)), map[string]any{}
	decoder.UseNumber()
	// The line is valid, so there is no error.
	for _, _ = decoder.Token(); decoder.More(); {
		key, _ := decoder.Token()
		var value any
		if _ = decoder.Decode(&value); object[key.(string)] == nil {
			object[key.(string)] = value
		}
	}
	return object
}

func (g *generator) flattenObject(e *entry, prefix string, object map[string]any) {
	for name, value := range object {
		switch value := value.(type) {
		case map[string]any:
			g.flattenObject(e, prefix+name+"_", value)
		case string, json.Number, bool:
			g.addParsedLabel(e, prefix+name, fmt.Sprint(value))
		}
	}
}

func (g *generator) extractJSONPaths(e *entry) {
	if object := e.decodeObject(); object != nil {
		http, _ := object["http"].(map[string]any)
		path, _ := http["path"].(string)
		g.addParsedLabel(e, "path", path)
		g.addParsedLabel(e, "v", fmt.Sprint(cmp.Or(object["v"], "")))
	}
}

func (g *generator) unpackLine(e *entry) {
	object := e.decodeObject()
	line, isPacked := object["_entry"].(string)
	if !isPacked {
		return
	}
	e.line = line
	for name, value := range object {
		if text, isString := value.(string); isString && name != "_entry" {
			g.addParsedLabel(e, name, text)
		}
	}
}

func (g *generator) parseLogfmt(e *entry, isStrict bool) {
	tokenPattern, pairPattern := lenientLogfmtToken, lenientLogfmtPair
	if isStrict {
		tokenPattern, pairPattern = logfmtToken, logfmtPair
	}
	for _, token := range tokenPattern.FindAllString(e.line, -1) {
		pair := pairPattern.FindStringSubmatch(token)
		if pair == nil && isStrict {
			e.setError("LogfmtParserErr")
			return
		}
		if pair != nil && pair[2] != "" {
			if unquoted, err := strconv.Unquote(pair[2]); err == nil {
				pair[2] = unquoted
			}
			g.addParsedLabel(e, pair[1], pair[2])
		}
	}
}

func (g *generator) generateParser() stage {
	newParser := func(text string, parse func(*entry)) stage { return newMutation("| "+text, parse) }
	switch g.IntN(10) {
	case 0, 1, 2:
		return newParser("json", func(e *entry) { g.flattenObject(e, "", e.decodeObject()) })
	case 3, 4, 5:
		flag := pick(g, "", "", " --strict")
		return newParser("logfmt"+flag, func(e *entry) { g.parseLogfmt(e, flag != "") })
	case 6:
		return newParser(`json path="http.path", v`, g.extractJSONPaths)
	case 7:
		return newParser("unpack", g.unpackLine)
	case 8:
		expression := regexp.MustCompile(pick(g, `(?P<code>[245]0\d) took (?P<took>\S+)`, `v"?[=:](?P<v>-?\d+)`, `user=(?P<user>\pL+)`,
			`^(?:GET|PUT) /(?P<user>.*?) (?P<code>\d{3})`))
		return newParser(fmt.Sprintf("regexp %q", expression), func(e *entry) {
			for index, value := range expression.FindStringSubmatch(e.line) {
				if index > 0 {
					g.addParsedLabel(e, expression.SubexpNames()[index], value)
				}
			}
		})
	default:
		return newParser(`pattern "GET /<user> <code> <_>"`, func(e *entry) {
			if rest, hasPrefix := strings.CutPrefix(e.line, "GET /"); hasPrefix {
				fields := strings.Split(rest, " ")
				g.addParsedLabel(e, "user", fields[0])
				g.addParsedLabel(e, "code", fields[1])
			}
		})
	}
}
