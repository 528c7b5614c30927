package logql_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
)

// listValueFormats make IDs, names with a long common part, numbers, and short words that contain each other.
var listValueFormats = []func(*rand.Rand) string{
	func(random *rand.Rand) string { return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()) },
	func(random *rand.Rand) string { return fmt.Sprintf("customer-Desk-%05d", random.IntN(2000)) },
	func(random *rand.Rand) string { return fmt.Sprint(random.IntN(1e6)) },
	func(random *rand.Rand) string { return strconv.FormatInt(1300+random.Int64N(60_000), 36) },
	func(random *rand.Rand) string { return fmt.Sprintf("10.%d.0.%d", random.IntN(9), random.IntN(200)) },
}

// filterStoredRun returns the rows that the stages keep of a run that scan reads.
func filterStoredRun(t *testing.T, scan func(block.ScanOptions, func(*block.Rows) error) error, stages string) (kept []uint32) {
	t.Helper()
	pipeline := parseQuery(t, `{app="a"} `+stages).Log
	processor := pipeline.NewProcessor()
	if err := scan(pipeline.NewScanOptions(block.KeyRange{}, model.AllTime), func(rows *block.Rows) error {
		err := processor.FilterRows(rows)
		kept = append(kept, rows.ListRows(nil)...)
		return err
	}); err != nil {
		t.Fatalf("%.200s: %v", stages, err)
	}
	return kept
}

func TestEveryFormOfAListSelectsItsValues(t *testing.T) {
	t.Parallel()
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 1))
		formatIndex := int(seed) % len(listValueFormats)
		run := model.Run{Key: makeKey(map[string]string{"app": "a"})}
		var values, list []string
		for row := range 500 {
			values = append(values, listValueFormats[formatIndex](random))
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: int64(row), Metadata: makeMetadata(map[string]string{"stored": values[row]}),
				Line: fmt.Appendf(nil, pickOne(random, `{"id":%q,"n":%d}`, `{"id":%q,"msg":"done in %d"}`), values[row], random.IntN(1e4)),
			})
		}
		for range []int{3, 20, 250}[seed%3] {
			list = append(list, pickOne(random, pickOne(random, values...), listValueFormats[formatIndex](random)))
		}
		if random.IntN(2) == 0 {
			slices.Sort(list) // The parser of regular expressions joins the prefixes of adjacent alternatives.
		}
		join := func(format, separator string, convert func(string) string) string {
			var parts []string
			for _, value := range list {
				parts = append(parts, fmt.Sprintf(format, convert(value)))
			}
			return strings.Join(parts, separator)
		}
		texts, alternation := join("%q", " or ", strings.Clone), join("%s", "|", regexp.QuoteMeta)
		isListed := func(row int) bool { return slices.Contains(list, values[row]) }
		matchPattern := func(pattern string) func(int) bool {
			expression := regexp.MustCompile(pattern)
			return func(row int) bool { return expression.Match(run.Entries[row].Line) }
		}
		type forms struct {
			matches           func(row int) bool
			positive, negated []string
		}
		cases := []forms{
			{matchPattern(alternation), []string{"|= " + texts, "|~ " + join("`%s`", " or ", regexp.QuoteMeta), "|~ `.*(" + alternation + ").*`"},
				[]string{"!= " + texts, join("!= %q", " ", strings.Clone)}},
			{isListed, []string{"| stored=~`" + alternation + "`", "| json | " + join("id=%q", " or ", strings.Clone), "| stored=~`^(" + alternation + ")$`"},
				[]string{"| json | id!~`" + alternation + "`", join("| stored!=%q", " ", strings.Clone), "| " + join("stored!=%q", ", ", strings.Clone)}},
		}
		for _, pattern := range []string{alternation, "(?i)" + strings.ToUpper(alternation), `"id":"(` + alternation + `)"`, `\b(` + alternation + `)\b.*n":\d+}`} {
			cases = append(cases, forms{matchPattern(pattern), []string{"|~ `" + pattern + "`"}, []string{"!~ `" + pattern + "`"}})
		}
		if formatIndex == 2 {
			cases = append(cases, forms{isListed, []string{"| " + join("stored=%s", " or ", strings.Clone)}, []string{"| json " + join("| id!=%s", " ", strings.Clone)}})
		} else if _, err := netip.ParseAddr(list[0]); err == nil {
			addresses := join("ip(%q)", " or ", strings.Clone)
			cases = append(cases, forms{isListed, []string{"|= " + addresses, "| " + join("stored=ip(%q)", " or ", strings.Clone)},
				[]string{"!= " + addresses, join("| stored!=ip(%q)", " ", strings.Clone)}})
		}
		for _, codec := range []block.Codec{block.CodecShred, block.CodecMinLZ} {
			scan := blocktest.StoreRuns(t, codec, run)
			for _, current := range cases {
				var matches [2][]uint32
				for row := range run.Entries {
					index := map[bool]int{true: 0, false: 1}[current.matches(row)]
					matches[index] = append(matches[index], uint32(row))
				}
				for index, group := range [][]string{current.positive, current.negated} {
					for _, stages := range group {
						if actual := filterStoredRun(t, scan, stages); !slices.Equal(actual, matches[index]) {
							t.Fatalf("seed %d, codec %d: %.300s kept the rows %v, expected %v", seed, codec, stages, actual, matches[index])
						}
					}
				}
			}
		}
	}
}

// A term with another label between two elements keeps them from forming a list.
func TestListsOfLabelFiltersEqualTheirElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []string{"", "1", "1.0", "2", "x", "1s", "1000ms", "9007199254740993", "9007199254740992", "10.0.0.1", "10.0.1.1", "::1", "info", "NaN"}
	for range 2000 {
		name, isOr := pickOne(random, "a", "a", "detected_level"), random.IntN(2) == 0
		literals := pickOne(random, []string{`""`, `"1"`, `"x"`, `"info"`, "~`1|2`"}, []string{"1", "2", "9007199254740993", "1s", "2s"},
			[]string{`ip("10.0.0.0/24")`, `ip("10.0.0.0/8")`, `ip("::1")`, `ip("10.0.0.2-10.0.1.1")`})
		var terms []string
		for range 2 + random.IntN(3) {
			operator := pickOne(random, "=", "!=", map[bool]string{true: "=", false: "!="}[isOr])
			terms = append(terms, strings.Replace(name+operator+pickOne(random, literals...), "!=~", "!~", 1))
		}
		separator, neutral := pickOne(random, " and ", " | "), `other=""`
		if isOr {
			separator, neutral = " or ", `other="x"`
		}
		list := parseQuery(t, `{app="a"} | `+strings.Join(terms, separator)).Log.NewProcessor()
		elements := parseQuery(t, `{app="a"} | `+strings.Join(terms, separator+neutral+separator)).Log.NewProcessor()
		for _, value := range values {
			key, entry := makeKey(map[string]string{"app": "a", name: value}), model.Entry{Level: model.LevelInfo}
			list.SetStream(key)
			elements.SetStream(key)
			if isKept := elements.Matches(&entry); list.Matches(&entry) != isKept || isKept && !cmp.Equal(list.Materialize(&entry).Labels(), elements.Materialize(&entry).Labels()) {
				t.Fatalf("%q joined by %q differ from their elements for the value %q", terms, separator, value)
			}
		}
	}
}

func TestFiltersOfDashboardVariablesReadNoMoreThanTheirPlainForms(t *testing.T) {
	describe := func(text string) string {
		pipeline := parseQuery(t, "sum(count_over_time("+text+"[1m]))").Metric.Leaves()[0].Pipeline
		options := pipeline.NewScanOptions(block.KeyRange{}, model.AllTime)
		return fmt.Sprint(pipeline.Selector(), pipeline.Columns(), options.MetadataEquals, options.ParsedLabel != nil, options.LineFilter != nil)
	}
	for generated, plain := range map[string]string{
		`{app=~"a", pod=~"(?s).*"} |~ ".*" |~ "(?i)" |= "" | user=~"(?s:.*)"`: `{app="a"}`,
		`{app=~"(a\\.b)"} | trace=~"0123456789abcdef"`:                        `{app="a.b"} | trace="0123456789abcdef"`,
		`{app="a"} | json | trace=~"0123456789abcdef"`:                        `{app="a"} | json | trace="0123456789abcdef"`,
	} {
		if actual, expected := describe(generated), describe(plain); actual != expected {
			t.Errorf("%s reads %s, expected %s", generated, actual, expected)
		}
	}
}

func TestPoolOperands(t *testing.T) {
	const leaf = `rate({app="a"}[1m])`
	for text, expected := range map[string]string{
		`sum by (g) (label_replace(L, "g", "$1", "pod", "(.).*"))`:          `sum by (g) (label_replace(sum by (g, pod) (L), "g", "$1", "pod", "(.).*"))`,
		`sum without (pod, id) (60 * label_replace(L, "g", "", "pod", ""))`: `sum without (pod, id) (60 * label_replace(sum without (id) (L), "g", "", "pod", ""))`,
		`topk(3, sum by (a) (sum without (b) (L)))`:                         `topk(3, sum by (a) (sum by (a) (L)))`,
		`sum(L * on (pod) group_left (team) vector(1))`:                     `sum(sum by (pod, team) (L) * on (pod) group_left (team) vector(1))`,
		`sum(L > 0 or vector(0))`:                                           `sum(sum by () (L) > 0 or vector(0))`,
		`sum(L > bool 0)`:                                                   "", `sum(L)`: "", `sum(L + 1)`: "", `sum(1 / L)`: "", `sum(L > 1)`: "", `max(L * 2)`: "", `avg(L * 2)`: "", `sum(L * L)`: "",
	} {
		actual := ""
		if pooled := parseQuery(t, strings.ReplaceAll(text, "L", leaf)).PoolOperands(); pooled != nil {
			actual = pooled.String()
		}
		if expected != "" {
			expected = parseQuery(t, strings.ReplaceAll(expected, "L", leaf)).String()
		}
		if actual != expected {
			t.Errorf("%s gives %q, expected %q", text, actual, expected)
		}
	}
}

func generateOperators(random *rand.Rand, function string, depth int) string {
	if depth == 0 {
		return map[string]string{"sum": "sum_over_time", "min": "min_over_time", "max": "max_over_time"}[function] + `({app="a"} | logfmt | unwrap v [4ns])`
	}
	format := pickOne(random,
		`label_replace($X, "$1", "${1}", "$2", "(.).*")`, `label_replace($X, "$1", "x", "$2", "1.*")`, `($X * 3)`, `(-2 * $X)`, `($X / 4)`, `($X - 1)`, `(5 - $X)`,
		`($X > 3)`, `($X > 0)`, `($X or vector(0))`, `($X or vector(1))`, `$F by ($1, $2) ($X)`, `$F without ($1) ($X)`, `count by ($1) ($X)`, `($X and on ($1) $R)`, `($X unless on ($1) $R)`,
		`($X or on ($1) $R)`, `($X * on ($1) group_left ($2) $R)`, `($X / on ($1) group_left $R)`, `($X - on ($1) group_left $R)`)
	names := random.Perm(4)
	return strings.NewReplacer("$X", generateOperators(random, function, depth-1), "$F", function, "$R", fmt.Sprintf(`max by (%c) (count_over_time({app="a"} | logfmt [2ns]))`, 'a'+names[0]),
		"$1", string(rune('a'+names[0])), "$2", string(rune('a'+names[pickOne(random, 1, 1, 2)]))).Replace(format)
}

func TestPooledOperandsChangeNoResultAndHideNoError(t *testing.T) {
	t.Parallel()
	random, steps := rand.New(rand.NewPCG(1, 1)), logql.Steps{Start: 2, End: 12, Step: 2}
	var pooledCount, errorCount int
	for range 2500 {
		run := model.Run{Key: makeKey(map[string]string{"app": "a"})}
		for timestamp := range int64(12) {
			line := fmt.Appendf(nil, "v=%d a=%d b=%d c=%s", random.IntN(9), 10+random.IntN(3)*5, random.IntN(2), pickOne(random, "", "1", "1x"))
			run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: line})
		}
		function := pickOne(random, "sum", "sum", "min", "max")
		text := function + pickOne(random, "", " by (a)", " by (b, d)", " without (a, c)") + "(" + generateOperators(random, function, 1+random.IntN(3)) + ")"
		pooled := parseQuery(t, text).PoolOperands()
		if pooled == nil {
			continue
		}
		expected, expectedErr := evaluateCells(t, text, steps, logql.Limits{}, []model.Run{run})
		actual, err := evaluateCells(t, pooled.String(), steps, logql.Limits{}, []model.Run{run})
		if expectedErr != nil {
			errorCount++
		}
		if errors.Is(err, metric.ErrEqualLabels) {
			continue
		}
		pooledCount++
		if difference := cmp.Diff(expected, actual, cmpopts.EquateApprox(1e-12, 1e-12), cmpopts.EquateNaNs(), cmpopts.EquateEmpty()); (err == nil) != (expectedErr == nil) || difference != "" {
			t.Fatalf("%s has the error %v, and %s the error %v (-expected +actual):\n%s", text, expectedErr, pooled, err, difference)
		}
	}
	if pooledCount < 300 || errorCount < 10 {
		t.Errorf("%d queries were pooled and %d had an error, expected at least 300 and 10", pooledCount, errorCount)
	}
}
