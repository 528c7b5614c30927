package ruler

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/require"
)

func TestCostlyYAMLIsRefusedBeforeItIsDecoded(t *testing.T) {
	var distinctKeys strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&distinctKeys, "k%d:\n", index)
	}
	for text, expected := range map[string]string{
		strings.Repeat("k:\n", 1000):                         `line 2: mapping key "k" already defined at line 1`,
		flowGroup + "\n---\n" + strings.Repeat("k:\n", 1000): `line 4: mapping key "k" already defined at line 3`,
		distinctKeys.String():                                "the mapping has 2000 keys",
		"name: g\nrules: [&r {? " + strings.Repeat("k", 100_000) + ": v}" + strings.Repeat(", *r", 200) + "]": "aliases expanded, the document exceeds",
		"name: g\nrules: &r [*r]": "not preceded by the end of its anchor",
	} {
		_, groupErr := parseTestGroup(text)
		_, fileErr := ParseFile([]byte(text))
		for _, err := range []error{groupErr, fileErr} {
			if err == nil || len(err.Error()) > 300 || !strings.Contains(err.Error(), expected) {
				t.Errorf("%.40q: expected a short error with %q, actual %.300v", text, expected, err)
			}
		}
	}
}

func FuzzListedRulesDecodeToTheStoredOnes(f *testing.F) {
	for _, text := range []string{
		"\nsum(x)\n", " a\nb", "\ta\nb", "a\n\n", "a\n b\n\nc\n", "a\n \n", "a\u2028b\n", "a\r\nb", "<<", "yes", "null", "1:20", "", "é", "a\n---\n...\n",
		strings.Repeat("\x01", maxNameBytes), strings.Repeat("long ", 50),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			return
		}
		rule := Rule{Alert: text, Expression: text, For: 1e9, Labels: map[string]string{"a": text, "null": text}, Annotations: map[string]string{"a": text}}
		group := Group{Name: text, Interval: 1e9, QueryOffset: 2e9, Limit: 3, Rules: []Rule{rule, {Record: "a", Expression: text, KeepFiringFor: 1e9}}}
		var decodedGroup Group
		require.NoError(t, yaml.Unmarshal(require.Value(group.encodeYAML()), &decodedGroup))
		require.Equal(t, group, decodedGroup)
		namespaces, decoded := Namespaces{text: {group, group}, text + "z": {group}}, Namespaces{}
		require.NoError(t, yaml.Unmarshal(require.Value(namespaces.encodeYAML()), &decoded))
		require.Equal(t, namespaces, decoded)
	})
}
