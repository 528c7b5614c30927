package syntax

import (
	"strings"
	"testing"
)

// canonicalTexts maps a query to its canonical text, or to "" if it is canonical.
var canonicalTexts = map[string]string{
	"( {a = `b`,c!~\"\\\\d\"} # comment\n |=\"x#\"or ip(\"::1\") )":                               "{a=\"b\", c!~`\\d`} |= \"x#\" or ip(\"::1\")",
	`{a="b"}|JSON!="x"|logfmt --keep-empty --strict k="k",l="m"`:                                  `{a="b"} | json != "x" | logfmt --strict --keep-empty k, l="m"`,
	`{a="b"} | a=1 b>1.5s,(c<1KiB or d=ip("::1")) or e!=-1e-3`:                                    `{a="b"} | a == 1 and b > 1.5s and (c < 1KiB or d = ip("::1")) or e != -1e-3`,
	`{a="b"} | duration > 1m | bytes="1" | ip=~"." | pattern="x"`:                                 `{a="b"} | duration > 1m | bytes="1" | ip=~"." | pattern="x"`,
	`{a="b"} | (json!="x") | unwrap="y" | drop a, b!="c" | keep d`:                                "",
	`{a="b"} | unpack | decolorize | label_format a=b, c="d" !> "<_>"`:                            "",
	`rate({a="b"}[90s] offset 1w |= "x" | unwrap bytes(s) | s>1)`:                                 `rate({a="b"} |= "x" | unwrap bytes(s) | s > 1 [1m30s] offset 7d)`,
	`rate((({a="b"}) | unwrap duration_seconds(d))[1.5h])`:                                        `rate({a="b"} | unwrap duration(d) [1h30m])`,
	`SUM(rate(({a="b"}[1000µs]))) BY (rate,count)`:                                                `sum by (rate, count) (rate({a="b"}[1ms]))`,
	`topk(2,quantile_over_time(.5,{a="b"}|unwrap v[1y])without())`:                                `topk(2, quantile_over_time(0.5, {a="b"} | unwrap v [365d]) without ())`,
	`(1+2)*(3^(4^5))-(6-7)+((8^9)^-1)`:                                                            `(1 + 2) * 3 ^ 4 ^ 5 - (6 - 7) + (8 ^ 9) ^ -1`,
	`vector(1)>bool on(a)group_left(vector(2)or vector(3))`:                                       `vector(1) > bool on (a) group_left () (vector(2) or vector(3))`,
	`label_replace(vector(1) / ignoring () group_right (a, b) vector(2), "a", "$1", "b", "(.*)")`: "",
}

func TestFormat(t *testing.T) {
	for text, expected := range canonicalTexts {
		if expected == "" {
			expected = text
		}
		for _, input := range []string{text, expected} {
			if tree, err := Parse(input); err != nil {
				t.Errorf("Parse(%s): %v", input, err)
			} else if actual := Format(tree); actual != expected {
				t.Errorf("Format(%s)\n actual: %s\nexpected: %s", input, actual, expected)
			}
		}
	}
}

func TestParseErrors(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                    "line 1, col 1: unexpected end of query",
		`{}`:                                  "col 1: a selector needs at least one matcher",
		`{a!="b"}`:                            "col 1: a selector needs at least one matcher",
		`{a="b"`:                              `col 7: unexpected end of query, expected "," or "}"`,
		`{a="é" b}`:                           `col 8: unexpected "b"`,
		"{a=\"b\"}\n  |= x":                   `line 2, col 6: unexpected "x", expected a string`,
		`{a="b}`:                              "col 4: string has no closing",
		`{a="\d"}`:                            "col 4: string \"\\d\" has an invalid escape",
		`{a='b'}`:                             "col 4: unexpected character",
		`{a=~"("}`:                            "col 5: invalid regular expression",
		`{a="b"} |~ ip("::1")`:                "col 12: ip() is valid only",
		`{a="b"} | jsno`:                      "expected a comparison with the label jsno",
		`{a="b"} | a > "1"`:                   "col 15: unexpected string",
		`{a="b"} | a > 1x`:                    `"1x" is not a number, a duration or a size`,
		`{a="b"} | label_format c=a, c="x"`:   "col 29: label_format sets the label c twice",
		`{a="b"} | unwrap v`:                  `col 11: unwrap is valid only in a range function`,
		`rate({a="b"})`:                       "expected a range such as [5m]",
		`rate({a="b"}[5])`:                    "col 14: invalid duration",
		`rate({a="b"}[0s])`:                   "must be positive",
		`rate({a="b"}[101y])`:                 "the limit is 100y",
		`rate({a="b"}[1m]) by (a)`:            "rate does not take a grouping",
		`bytes_rate({a="b"} | unwrap v [1m])`: "does not take an unwrap",
		`sum by (a) (vector(1)) by (b)`:       `col 24: unexpected "by"`,
		`sum({a="b"})`:                        "a log query is not valid here",
		`sum(1)`:                              "must be a vector",
		`topk(0.5, vector(1))`:                "must be an integer",
		`sort by (a) (vector(1))`:             "does not take a grouping",
		`vector(1) or 1`:                      "needs two vectors",
		`vector(1) + bool 1`:                  "bool is valid only",
		`vector(1) or on () group_left vector(1)`:     "not valid with the set operator",
		`label_replace(vector(1), "a-b", "", "", "")`: "not a valid label name",

		strings.Repeat(" ", MaxQueryBytes+1):                         "the limit is 65536",
		strings.Repeat("(", 30000) + `{a="b"}`:                       "nested more than 100 levels",
		`{a="b"} |~ "a"` + strings.Repeat(` or "a"`, MaxRegexpCount): "more than 256 regular expressions",
		`{a="b"}` + strings.Repeat(`|label_format a="",b=""`, 129):   "more than 256 templates",
		"{a=~`" + strings.Repeat(`\pL`, 20000) + "`}":                "more than 100000 elements",
		"{a=~`(?i)" + strings.Repeat(`[B-\x{1E000}]`, 3000) + "`}":   "more than 100000 elements",
		strings.Repeat("sum(", 10000):                                "nested more than 100 levels",
		strings.Repeat("2^", 10000) + "2":                            "nested more than 100 levels",
		`{a="b"} | ` + strings.Repeat("(", 30000):                    "nested more than 100 levels",
		`{a="b"}` + strings.Repeat("|json", MaxStages+1):             "more than 256 stages",
		`{a="b"} |~ "` + strings.Repeat("a{1000}", 101) + `"`:        "more than 100000 elements",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.80s) returned %v; expected %s", text, err, expected)
		}
	}
}

func TestParseSelector(t *testing.T) {
	for text, expectedCount := range map[string]int{`{}`: 0, `{a=""}`: 1, `{a=~".*", b!="c"}`: 2} {
		if selector, err := ParseSelector(text); err != nil || len(selector) != expectedCount {
			t.Errorf("ParseSelector(%s) = %v, %v; expected %d matchers", text, selector, err, expectedCount)
		}
	}
	if _, err := ParseSelector(`{a="b"} |= "c"`); err == nil {
		t.Error("ParseSelector accepts a line filter")
	}
}
