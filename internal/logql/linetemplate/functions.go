package linetemplate

import (
	"encoding/base64"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"text/template"
	"time"

	"ringlog/internal/logql/syntax"
)

const lineFunction = "__line__"

// The limits on the regular expressions and time zones that an executor keeps.
const (
	maxCachedValues = 16
	maxRegexpBytes  = 4096
	maxRegexpSize   = 16384
)

// getFunctions returns the functions that a template may call. A function whose result can be much larger than its
// arguments charges the work budget before it allocates.
func (e *Executor) getFunctions() template.FuncMap {
	functions := template.FuncMap{
		lineFunction: func() string {
			e.charge(len(e.entry.GetLine()))
			return string(e.entry.GetLine())
		},
		"__timestamp__": func() timeValue { return newUTCValue(time.Unix(0, e.entry.GetTimestamp())) },

		"lower":      strings.ToLower,
		"upper":      strings.ToUpper,
		"title":      strings.Title, //nolint:staticcheck // LogQL defines title by this function's word boundaries.
		"trim":       strings.TrimSpace,
		"b64enc":     func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) },
		"b64dec":     decodeBase64,
		"urlencode":  url.QueryEscape,
		"urldecode":  url.QueryUnescape,
		"fromJson":   e.decodeJSON,
		"trimAll":    func(characters, text string) string { return e.trimBothEnds(text, characters) },
		"trimPrefix": func(prefix, text string) string { return strings.TrimPrefix(text, prefix) },
		"trimSuffix": func(suffix, text string) string { return strings.TrimSuffix(text, suffix) },
		"replace":    func(old, replacement, text string) string { return e.replace(text, old, replacement, -1) },
		"trunc":      truncateText,
		"substr":     getSubstring,
		"repeat":     e.repeat,
		"indent":     e.indent,
		"nindent":    func(width any, text string) string { return "\n" + e.indent(width, text) },
		"alignLeft":  func(width any, text string) string { return e.align(width, text, true) },
		"alignRight": func(width any, text string) string { return e.align(width, text, false) },
		"default":    getDefault,
		"contains":   func(part, text string) bool { e.charge(len(text)); return strings.Contains(text, part) },
		"hasPrefix":  func(prefix, text string) bool { return strings.HasPrefix(text, prefix) },
		"hasSuffix":  func(suffix, text string) bool { return strings.HasSuffix(text, suffix) },

		"count":                  func(pattern, text string) int { return len(e.findMatches(pattern, text).bounds) },
		"regexReplaceAll":        e.replaceMatches,
		"regexReplaceAllLiteral": e.replaceMatchesLiterally,

		"now":          e.getCurrentTime,
		"toDateInZone": e.parseTimeInZone,

		"ToLower": strings.ToLower, "ToUpper": strings.ToUpper, "Replace": e.replace,
		"Trim":       e.trimBothEnds,
		"TrimLeft":   func(text, characters string) string { return e.trim(strings.TrimLeftFunc, text, characters) },
		"TrimRight":  func(text, characters string) string { return e.trim(strings.TrimRightFunc, text, characters) },
		"TrimPrefix": strings.TrimPrefix, "TrimSuffix": strings.TrimSuffix, "TrimSpace": strings.TrimSpace,

		"printf": e.formatValues,
		"print":  e.limitArguments(printOperands), "println": e.limitArguments(fmt.Sprintln),
		"html": e.limitArguments(template.HTMLEscaper), "js": e.limitArguments(template.JSEscaper),
		"urlquery": e.limitArguments(template.URLQueryEscaper),
	}
	maps.Copy(functions, numberFunctions)
	maps.Copy(functions, comparisonFunctions)
	maps.Copy(functions, timeFunctions)
	return functions
}

func (e *Executor) trimBothEnds(text, characters string) string {
	return e.trim(strings.TrimFunc, text, characters)
}

// trim looks characters up in a set. strings.Trim searches them for each character of text, unless all are ASCII.
func (e *Executor) trim(trimFunction func(string, func(rune) bool) string, text, characters string) string {
	e.charge(len(characters))
	isTrimmed := map[rune]bool{}
	for _, character := range characters {
		isTrimmed[character] = true
	}
	return trimFunction(text, func(character rune) bool { return isTrimmed[character] })
}

func decodeBase64(text string) (string, error) {
	decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	return string(decoded), err
}

// decodeJSON returns nil for invalid JSON.
func (e *Executor) decodeJSON(text string) any {
	const workPerByte = 8
	e.chargeEach(len(text), workPerByte)
	return e.entry.DecodeJSON([]byte(text))
}

func (e *Executor) replace(text, old, replacement string, limit int) string {
	e.charge(len(text))
	e.chargeEach(strings.Count(text, old), len(replacement))
	return strings.Replace(text, old, replacement, limit)
}

func (e *Executor) repeat(count any, text string) string {
	e.chargeEach(toInt(count), len(text))
	return strings.Repeat(text, toInt(count))
}

func (e *Executor) indent(width any, text string) string {
	padding := e.repeat(width, " ")
	return padding + e.replace(text, "\n", "\n"+padding, -1)
}

// align pads or cuts text to width characters.
func (e *Executor) align(width any, text string, isLeft bool) string {
	e.charge(len(text))
	characters, count := []rune(text), toInt(width)
	switch {
	case count < 0:
		return text
	case count > len(characters) && isLeft:
		return text + e.repeat(count-len(characters), " ")
	case count > len(characters):
		return e.repeat(count-len(characters), " ") + text
	case isLeft:
		return string(characters[:count])
	}
	return string(characters[len(characters)-count:])
}

// truncateText keeps the first length characters of text, or the last -length.
func truncateText(length any, text string) string {
	count := toInt(length)
	if count < 0 {
		return getSubstring(len([]rune(text))+count, -1, text)
	}
	return getSubstring(0, count, text)
}

// getSubstring returns the characters from start up to end, or up to the end of text if end is negative.
func getSubstring(start, end any, text string) string {
	from, to := len(text), len(text)
	first, last, count := max(toInt(start), 0), toInt(end), 0
	for offset := range text {
		if count == first {
			from = offset
		}
		if count == last {
			to = offset
			break
		}
		count++
	}
	return text[min(from, to):to]
}

func getDefault(fallback any, values ...any) any {
	if len(values) > 0 {
		if isSet, _ := template.IsTrue(values[0]); isSet {
			return values[0]
		}
	}
	return fallback
}

// getCached returns cache[key], which it loads if it is missing. It panics if load fails.
func getCached[Value any](cache *map[string]Value, key string, load func(string) (Value, error)) Value {
	value, ok := (*cache)[key]
	if ok {
		return value
	}
	value, err := load(key)
	if err != nil {
		panic(err)
	}
	if *cache == nil || len(*cache) == maxCachedValues {
		*cache = map[string]Value{}
	}
	(*cache)[key] = value
	return value
}

func compileRegexp(pattern string) (sizedRegexp, error) {
	if len(pattern) > maxRegexpBytes {
		return sizedRegexp{}, fmt.Errorf("the regular expression has more than %d bytes", maxRegexpBytes)
	}
	size, err := syntax.MeasureRegexp(pattern, maxRegexpSize)
	if err != nil {
		return sizedRegexp{}, err
	}
	if size > maxRegexpSize {
		return sizedRegexp{}, fmt.Errorf("the regular expression has more than %d elements", maxRegexpSize)
	}
	expression, err := regexp.Compile(pattern)
	return sizedRegexp{expression, size}, err
}

type matches struct {
	expression *regexp.Regexp
	bounds     [][]int
}

func (e *Executor) findMatches(pattern, text string) matches {
	const elementsPerWork, workPerGroup = 16, 16
	expression := sharedRegexps.getRegexp(pattern)
	e.chargeEach(expression.size, stepWork)
	e.chargeEach(1+expression.size/elementsPerWork, len(text))
	matchWork := workPerGroup * (1 + expression.NumSubexp())
	bounds := expression.FindAllStringSubmatchIndex(text, e.remainingWork/matchWork+1)
	e.chargeEach(len(bounds), matchWork)
	return matches{expression.Regexp, bounds}
}

func (e *Executor) replaceMatches(pattern, text, replacement string) string {
	found, referenceCount := e.findMatches(pattern, text), strings.Count(replacement, "$")
	var result []byte
	position := 0
	for _, bounds := range found.bounds {
		e.charge(len(replacement) + referenceCount*(bounds[1]-bounds[0]))
		result = found.expression.ExpandString(append(result, text[position:bounds[0]]...), replacement, text, bounds)
		position = bounds[1]
	}
	return string(append(result, text[position:]...))
}

func (e *Executor) replaceMatchesLiterally(pattern, text, replacement string) string {
	return e.replaceMatches(pattern, text, strings.ReplaceAll(replacement, "$", "$$"))
}

// chargeArguments charges the printed size of each argument. It returns the largest size, and a bound on the number
// of elements of any one argument.
func (e *Executor) chargeArguments(arguments []any) (maxSize, maxElementCount int) {
	maxElementCount = 1
	for _, argument := range arguments {
		text, isString := argument.(string)
		if !isString {
			text = fmt.Sprint(argument)
			maxElementCount = max(maxElementCount, len(text))
		}
		e.charge(len(text))
		maxSize = max(maxSize, len(text))
	}
	return maxSize, maxElementCount
}

func (e *Executor) limitArguments(function func(...any) string) func(...any) string {
	return func(arguments ...any) string {
		e.chargeArguments(arguments)
		return function(arguments...)
	}
}

var (
	// verbPattern matches the flags, argument indexes, width and precision of a printf verb.
	verbPattern   = regexp.MustCompile(`%[-+# .*\d\[\]]+`)
	numberPattern = regexp.MustCompile(`\d+|\*`)
)

// formatValues is printf. A width applies to each element of an argument, and an index repeats an argument.
func (e *Executor) formatValues(format string, arguments ...any) string {
	maxSize, maxElementCount := e.chargeArguments(arguments)
	for _, verb := range verbPattern.FindAllString(format, -1) {
		if strings.Contains(verb, "[") {
			e.charge(maxSize)
		}
		for _, number := range numberPattern.FindAllString(verb, -1) {
			width, err := strconv.Atoi(number)
			if err != nil {
				panic(fmt.Errorf("printf width %q is not supported; use alignLeft or alignRight", number))
			}
			e.chargeEach(width, maxElementCount)
		}
	}
	hideAddresses(format, arguments)
	return fmt.Sprintf(format, arguments...)
}
