package model

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestStreamKeyRoundTripsAndLeadsWithService(t *testing.T) {
	for expected, values := range map[string]map[string]string{
		"api\xffprod\xffapp\xffa\x00b\xffzone\xffé\xff": {"zone": "é", "app": "a\x00b", "service_name": "api", "namespace": "prod"},
		"\xff\xffapp\xffa\xff":                          {"app": "a"},
	} {
		labels := LabelsFromMap(values)
		key := AppendStreamKey(nil, labels)
		if string(key) != expected || !slices.Equal(key.Labels(), labels) {
			t.Errorf("key of %v = %q with labels %v, expected %q", labels, key, key.Labels(), expected)
		}
	}
}

func TestMatcherRegexpSpansWholeValue(t *testing.T) {
	for _, test := range []struct {
		pattern, value string
		expected       bool
	}{
		{"a|ab", "ab", true}, {"a.*?", "abc", true}, {"b", "abc", false}, {"a|b", "ab", false},
		{".*", "", true}, {".+", "", false}, {".*", "a\nb", false}, {"(?s).*", "a\nb", true}, {"a.*", "a\nb", false}, {`\Qa.`, "a.", true},
	} {
		for matchType, expected := range map[MatchType]bool{MatchRegexp: test.expected, MatchNotRegexp: !test.expected} {
			matcher, err := NewMatcher(matchType, "name", test.pattern)
			if err != nil || matcher.Matches([]byte(test.value)) != expected {
				t.Errorf("%v on %q: expected %v, error = %v", matcher, test.value, expected, err)
			}
		}
	}
}

func TestValidateTenantID(t *testing.T) {
	for tenant, expected := range map[string]bool{
		"acme": true, "A-1_!.*'()": true, "...": true, strings.Repeat("a", 150): true, strings.Repeat("a", 151): false,
		"": false, ".": false, "..": false, "a/b": false, "a|b": false, "a b": false, "é": false, "a\xff": false,
	} {
		if err := ValidateTenantID(tenant); (err == nil) != expected {
			t.Errorf("ValidateTenantID(%q) = %v, expected valid = %v", tenant, err, expected)
		}
	}
}

func TestIsValidLabelNameEqualsThePattern(t *testing.T) {
	pattern := regexp.MustCompile("^" + LabelNamePattern + "$")
	names := []string{""}
	for character := range 256 {
		text := string([]byte{byte(character)})
		names = append(names, text, "a"+text, text+"a")
	}
	for _, name := range names {
		if actual, expected := IsValidLabelName(name), pattern.MatchString(name); actual != expected {
			t.Errorf("IsValidLabelName(%q) is %t, expected %t", name, actual, expected)
		}
	}
}
