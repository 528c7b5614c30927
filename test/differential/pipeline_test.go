package differential

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// stage is the text of a pipeline stage and its meaning: apply changes the entry and reports whether it is kept.
type stage struct {
	text  string
	apply func(*entry) bool
}

func newMutation(text string, mutate func(*entry)) stage {
	return stage{text, func(e *entry) bool { mutate(e); return true }}
}

// logQuery is a selector and its stages.
type logQuery struct {
	selector string
	matchers []stage
	stages   []stage
}

func (q logQuery) format() string {
	text := q.selector
	for _, s := range q.stages {
		text += " " + s.text
	}
	return text
}

// evaluateLogQuery returns the output of q for all entries, ordered by timestamp, stream and push order.
func (g *generator) evaluateLogQuery(q logQuery) (results []entry) {
	for _, e := range g.entries {
		isDropped := func(s stage) bool { return !s.apply(&e) }
		e.labels = maps.Clone(g.streams[e.streamIndex])
		if slices.ContainsFunc(q.matchers, isDropped) {
			continue
		}
		e.labels["detected_level"] = e.level
		for name, value := range e.metadata {
			if e.labels[name] != "" {
				name += "_extracted"
			}
			e.labels[name] = value
		}
		if !slices.ContainsFunc(q.stages, isDropped) {
			results = append(results, e)
		}
	}
	slices.SortStableFunc(results, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.streamIndex, b.streamIndex))
	})
	return results
}

func newMatcher(name, operator, value string) stage {
	source := value
	if !strings.HasSuffix(operator, "~") {
		source = regexp.QuoteMeta(value)
	}
	expression := regexp.MustCompile("^(?:" + source + ")$")
	return stage{fmt.Sprintf("%s%s%q", name, operator, value), func(e *entry) bool {
		return expression.MatchString(e.labels[name]) != (operator[0] == '!')
	}}
}

func (g *generator) generateMatcher(names ...string) stage {
	name := pick(g, names...)
	values := map[string][]string{
		"app": {"api", "db", "a.*", "ap", "api|db"}, "host": {"h00", "h01", "h0[1-4]", "other"}, "zone": {"east", "", ".+", "t1|west"},
		"user": {"bob", "", "(?i)zoË", "e.e"}, "code": {"200", "[45].."}, "trace": {"t1", "", "t."}, "attempt": {"1", "[02]"},
		"detected_level": {"error", "unknown", "warn|info"}, "__error__": {"", "JSONParserErr"},
	}
	if name == "ref" {
		return newMatcher(name, "=", pick(g, g.references...))
	}
	if name == "trace_id" {
		return newMatcher(name, pick(g, "=", "=", "!=", "=~"), pick(g, g.entries...).metadata[name])
	}
	return newMatcher(name, pick(g, "=", "!=", "=~", "!~"), pick(g, values[name]...))
}

// generateLogQuery prefers queries with a result, since most random combinations of filters drop every entry.
func (g *generator) generateLogQuery() logQuery {
	for {
		if q := g.generateCandidateQuery(); g.IntN(10) == 0 || len(g.evaluateLogQuery(q)) > 0 {
			return q
		}
	}
}

func (g *generator) generateCandidateQuery() logQuery {
	q := logQuery{matchers: []stage{pick(g, newMatcher("service_name", "=~", ".+"), newMatcher("host", "!=", ""),
		newMatcher("app", "=~", "a.+"), newMatcher("app", "=", pick(g, "api", "auth", "db")))}}
	q.selector = "{" + q.matchers[0].text
	for range pick(g, 0, 0, 0, 1, 2) {
		matcher := g.generateMatcher("app", "host", "zone")
		q.matchers, q.selector = append(q.matchers, matcher), q.selector+", "+matcher.text
	}
	q.selector += "}"
	for range g.IntN(5) {
		q.stages = append(q.stages, pick(g, g.generateLineFilter, g.generateParser, g.generateParser, g.generateFormatter, func() stage {
			filter := g.generateLabelFilter(2)
			return stage{"| " + filter.text, filter.apply}
		})())
	}
	return q
}

func (g *generator) generateLineFilter() stage {
	operator := pick(g, "|=", "!=", "|~", "!~", "|>", "!>")
	var operands, sources []string
	for range pick(g, 1, 1, 2) {
		var operand, source string
		switch operator[1] {
		case '=':
			operand = pick(g, "bob", "BOB", "500", "Zoë", "id=1", `"Full\"`, "GET /", "error", "")
			operand = pick(g, operand, g.pickSubstring())
			source = regexp.QuoteMeta(operand)
		case '~':
			operand = pick(g, "(?i)full", "(?i)DISK", "(?i)ok", "(?i)ZOË", "^GET", `\}$`, "code.{1,2}[45]0", "bob|eve.*404", `v=-?\d\b`, "(warn)?", `^\S+$`)
			source = operand
		default:
			operand = pick(g, "GET <_>", "<_> code=200 <_>", `<_>"eve"<_>}`)
			source = "^" + strings.ReplaceAll(regexp.QuoteMeta(operand), "<_>", ".+") + "$"
		}
		operands, sources = append(operands, strconv.Quote(operand)), append(sources, "(?:"+source+")")
	}
	expression := regexp.MustCompile(strings.Join(sources, "|"))
	return stage{operator + " " + strings.Join(operands, " or "), func(e *entry) bool {
		return expression.MatchString(e.line) == (operator[0] == '|')
	}}
}

// quantity is a label with a typed value, as label filters and unwrap read it.
type quantity struct {
	name, unwrapText string
	literals         []string
	parse            func(string) (float64, error)
}

func parseNumber(text string) (float64, error) { return strconv.ParseFloat(text, 64) }

func (g *generator) generateQuantity() quantity {
	value := quantity{"v", "v", []string{"0", "2.5", "-3"}, parseNumber}
	return pick(g, value, value, quantity{"code", "code", []string{"200", "404"}, parseNumber},
		quantity{"took", "duration(took)", []string{"1s", "1500ms"}, func(text string) (float64, error) {
			duration, err := time.ParseDuration(text)
			return duration.Seconds(), err
		}},
		quantity{"size", "bytes(size)", []string{"1KiB", "2kB"}, func(text string) (float64, error) {
			return parseNumber(strings.NewReplacer("1KiB", "1024", "kB", "000", "B", "").Replace(text))
		}})
}

var comparisonOperators = []string{"==", "!=", ">", ">=", "<", "<="}

func compareNumbers(operator string, a, b float64) bool {
	return []bool{a == b, a != b, a > b, a >= b, a < b, a <= b}[slices.Index(comparisonOperators, operator)]
}

func (g *generator) generateLabelFilter(depth int) stage {
	switch choice := g.IntN(4); {
	case choice == 0 && depth > 0:
		left, right := g.generateLabelFilter(depth-1), g.generateLabelFilter(depth-1)
		return pick(g, stage{"(" + left.text + " or " + right.text + ")", func(e *entry) bool { return left.apply(e) || right.apply(e) }},
			stage{left.text + pick(g, " and ", ", ", " ") + right.text, func(e *entry) bool { return left.apply(e) && right.apply(e) }})
	case choice == 1:
		q, operator := g.generateQuantity(), pick(g, comparisonOperators...)
		literal := pick(g, q.literals...)
		threshold, _ := q.parse(literal)
		return stage{q.name + operator + literal, func(e *entry) bool {
			text := e.labels[q.name]
			if text == "" {
				return false
			}
			value, err := q.parse(text)
			if err != nil {
				e.setError("LabelFilterErr")
			}
			return err != nil || compareNumbers(operator, value, threshold)
		}}
	default:
		return g.generateMatcher("host", "zone", "user", "code", "trace", "trace_id", "ref", "attempt", "detected_level", "__error__")
	}
}

func (g *generator) generateFormatter() stage {
	name, other := pick(g, "user", "host", "code", "detected_level", "trace"), pick(g, "app", "v", "zone")
	matcher := g.generateMatcher("host", "code", "detected_level")
	matcherName := matcher.text[:strings.IndexAny(matcher.text, "=!")]
	return pick(g,
		newMutation(fmt.Sprintf(`| line_format "user={{upper .%s}} v={{.v}}"`, name), func(e *entry) {
			e.line = "user=" + strings.ToUpper(e.labels[name]) + " v=" + e.labels["v"]
		}),
		newMutation(`| line_format "bob {{__line__}}"`, func(e *entry) { e.line = "bob " + e.line }),
		newMutation("| decolorize", func(e *entry) { e.line = strings.NewReplacer("\x1b[31m", "", "\x1b[0m", "").Replace(e.line) }),
		newMutation(fmt.Sprintf(`| label_format tag="{{.%s}}-{{.%s}}"`, name, other), func(e *entry) {
			e.labels["tag"] = e.labels[name] + "-" + e.labels[other]
		}),
		newMutation("| label_format tag="+name, func(e *entry) {
			if value, exists := e.labels[name]; exists {
				e.labels["tag"] = value
				delete(e.labels, name)
			}
		}),
		newMutation("| drop "+other+", "+matcher.text, func(e *entry) {
			if delete(e.labels, other); matcher.apply(e) {
				delete(e.labels, matcherName)
			}
		}),
		// After a bare name, a following line filter would parse as a matcher.
		newMutation("| keep "+name+", "+other+`=~".*"`, func(e *entry) { e.labels = e.labels.project(true, name, other, "__error__") }),
	)
}

// project returns the labels that are among names if isKept, or else the others.
func (l labels) project(isKept bool, names ...string) labels {
	result := maps.Clone(l)
	maps.DeleteFunc(result, func(name, _ string) bool { return slices.Contains(names, name) != isKept })
	return result
}

// format returns a text that identifies l and sorts like its pairs.
func (l labels) format() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(l)) {
		pairs = append(pairs, name, l[name])
	}
	return strings.Join(pairs, "\x00")
}
