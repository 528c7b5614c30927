package tenant

import (
	"encoding/json"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

const ingestionLimitsFile = `
tenants:
  acme:
    max_bytes_per_day: 1GB
    ingestion_rules:
      - {action: sample, query: '{app="shop"} |= "a&b"', ratio: 0.25}
      - {name: cards, action: redact, query: '{}', pattern: '[0-9]{16}', replacement: '<card>'}
overrides:
  loki:
    otlp_config:
      resource_attributes:
        attributes_config: [{action: index_label, attributes: [team]}]
`

func TestIngestionLimitsNeedClusterVersion3AndTheLaterFormat(t *testing.T) {
	objects, sections := buckettest.NewMemory(), require.Value(ParseFile([]byte(ingestionLimitsFile))).Tenants
	committer, store := newTestCommitter(t, objects)
	for id, section := range sections {
		requireError(t, committer.MergeOverrides(t.Context(), Sections{id: section}, false), status.Unimplemented, "cluster version 3")
	}
	requireNoError(t, store.applyFile([]byte("limits: {max_bytes_per_day: 5}")))
	checkEqual(t, int64(0), store.GetLimits("other").MaxBytesPerDay)
	require.ErrorContains(t, store.applyFile([]byte(ingestionLimitsFile)), "ingestion_rules is not allowed in a node's file")

	store.IsFeatureActive = func(feature version.Feature) bool { return feature == ingestionLimitsFeature }
	checkEqual(t, int64(5), store.GetLimits("other").MaxBytesPerDay)
	requireNoError(t, committer.MergeOverrides(t.Context(), sections, false))
	secret := store.GetRedactionSecret()
	requireNoError(t, committer.MergeOverrides(t.Context(), Sections{"second": sections["acme"]}, false))
	reader := newTestStore(t, objects, "")
	requireNoError(t, reader.Refresh(t.Context()))
	checkEqual(t, true, secret != "" && secret == reader.GetRedactionSecret())
	content := reader.content.Load()
	checkEqual(t, ingestionLimitsFormat, content.root.Value.Format)
	for id, section := range sections {
		checkEqual(t, section, reader.GetOverrides(string(id)))
		checkEqual(t, ingestionLimitsFormat, content.pages[getPageIndex(string(id))].Format)
	}
}

func TestIngestionLimitsKeepTheirValueInEveryForm(t *testing.T) {
	sections := require.Value(ParseFile([]byte(ingestionLimitsFile))).Tenants
	expected := sections["acme"].Merge(sections["loki"])
	encoded := require.Value(json.Marshal(expected))
	goldentest.RequireBytes(t, "v5-ingestion-limits.json", encoded)
	checkEqual(t, expected, require.Value(ParseOverrides(encoded)))
	var assignments []string
	for key, value := range expected.FormatValues() {
		assignments = append(assignments, key+"="+value)
	}
	checkEqual(t, expected, require.Value(ParseAssignments(assignments)))
}

func TestInvalidIngestionRulesNameTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		"ingestion_rules: []":                                    "line 1: the list has 0 rules",
		"ingestion_rules: {action: drop}":                        "expected a list of rules",
		`ingestion_rules: [{action: drop, query: {app="shop"}}]`: "rule 1: query must be a string; enclose it in single quotes",
		`ingestion_rules: "[{query: {a=1} |= 2}]"`:               "enclose each query",
		"ingestion_rules: [{action: sample, ratio: .nan}]":       "not finite",
	} {
		_, err := ParseOverrides([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}
