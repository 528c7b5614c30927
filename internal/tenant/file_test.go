package tenant

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/require"

	"github.com/google/go-cmp/cmp"
)

var checkEqual = require.Equal[any]

func TestParseFileAcceptsYAMLVariants(t *testing.T) {
	month := Overrides{BaselineBytesPerSecond: 4 << 20, Retention: Duration(720 * time.Hour)}
	million := Overrides{BaselineBytesPerSecond: 1_000_000}
	for content, expected := range map[string]File{
		"":                         {},
		"# comment\n---\n":         {},
		"limits:\ntenants:\n":      {},
		"limits: {}\n---\n":        {},
		"limits: {spreading: off}": {Limits: Overrides{Spreading: SpreadOff}},
		"\uFEFFlimits:\r\n  baseline_bytes_per_second: 4MiB # comment\r\n  retention: 30d\r\n": {Limits: month},
		`{"limits": {"baseline_bytes_per_second": "4194304", "retention": "720h"}}`:            {Limits: month},
		"tenants:\n  1: &base {baseline_bytes_per_second: 1_000_000}\n  no: *base\n  c: {<<: *base, max_line_bytes: 2 KiB}\n" +
			"  d: {baseline_bytes_per_second: 1e6}\n  e: {baseline_bytes_per_second: 1MB}\n  f:\n": {Tenants: map[ID]Overrides{
			"1": million, "no": million, "c": million.Merge(Overrides{MaxLineBytes: 2048}), "d": million, "e": million, "f": {}}},
	} {
		actual, err := ParseFile([]byte(content))
		if err != nil {
			t.Fatalf("%q: %v", content, err)
		}
		checkEqual(t, expected, actual)
	}
}

func TestParseFileErrorsNameTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"\nlimit: {}":                                     `line 2: unknown key "limit"`,
		"tenants:\n  acme:\n    retension: 1d":            `line 3: unknown key "retension"`,
		"limits:\n  retention: 30":                        `line 2: invalid value "30": expected a positive duration`,
		"limits:\n  retention: 0s":                        `line 2: invalid value "0s"`,
		"limits:\n  baseline_bytes_per_second: 0":         `line 2: invalid value "0"`,
		"limits:\n  baseline_bytes_per_second: NaN":       `line 2: invalid value "NaN"`,
		"limits:\n  max_line_bytes: [1]":                  `line 2: invalid value`,
		"limits:\n  spreading: random":                    `line 2: invalid value "random"`,
		"tenants:\n  a/b: {}":                             `line 2: tenant ID "a/b"`,
		"tenants:\n  a: {}\n  a: {}":                      `line 3: mapping key "a" already defined`,
		"limits: {}\n---\nlimits: {}":                     "line 2: a second YAML document",
		"limits:\n\tretention: 1d":                        `line 2 has "\t"`,
		"limits:\n  retention:\u00a01d\n  spreading: off": `line 2 has "\u00a0"`,
		"```yaml\nlimits: {}\n```":                        "line 1 has \"```\"",
	} {
		if _, err := ParseFile([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected an error with %q, actual %v", content, expected, err)
		}
	}
}

func TestUnquotedTenantIDEqualsQuotedOne(t *testing.T) {
	for _, id := range []string{"null", "Null", "NULL", "~", "true", "off", "1e3", "010", "0x1f", "1_000", "1.50", ".inf", ".nan", "2027-01-08"} {
		for _, format := range []string{
			"tenants:\n  %s: {retention: 1d}",
			"tenants:\n  <<: {%s: {retention: 1d}}",
			"tenants:\n  <<: [{a: {}}, {<<: {%s: {retention: 1d}}}]",
			"limits:\n  %s: 1d",
			"%s: {retention: 1d}",
		} {
			expected, expectedError := ParseFile(fmt.Appendf(nil, format, `"`+id+`"`))
			actual, actualError := ParseFile(fmt.Appendf(nil, format, id))
			if fmt.Sprint(expectedError) != fmt.Sprint(actualError) || !cmp.Equal(expected, actual) {
				t.Errorf("%q with %s: expected %v and error %v, actual %v and error %v", format, id, expected, expectedError, actual, actualError)
			}
		}
	}
}
