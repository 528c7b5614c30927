package tenant

import (
	"encoding/json"
	"strings"
	"testing"

	"ringlog/internal/model"
)

const lokiOverridesFile = `
overrides:
  acme: &large
    ingestion_rate_mb: "0.5"
    ingestion_burst_size_mb: 20
    max_line_size: 256KB
    retention_period: &month 744h
  "29":
    <<: *large
    max_line_size: 0B
    retention_period: 0s
    max_structured_metadata_size: 1mb
    max_structured_metadata_entries_count: 64
    shard_streams: {enabled: true}
  dev:
    retention_period: *month
    retention_stream:
      - {selector: '{namespace="dev"}', priority: 1, period: 24h}
  empty:
  reader: {max_query_length: 0s, max_query_bytes_read: 2GB}
multi_kv_config:
  primary: consul
`

func TestLokiOverridesAreConvertedAndOtherKeysNamed(t *testing.T) {
	file, err := ParseTenantFile([]byte(lokiOverridesFile + "limits: {retention: 1d}"))
	requireNoError(t, err)
	expected, err := ParseFile([]byte(`
tenants:
  acme: {baseline_bytes_per_second: 524288, max_line_bytes: 262144, retention: 31d}
  29: {baseline_bytes_per_second: 524288, retention: 200y, max_metadata_bytes: 1048576, max_metadata_pairs: 64}
  dev: {retention: 31d, retention_stream: [{selector: '{namespace="dev"}', priority: 1, period: 1d}]}
  reader: {max_query_length: 200y, max_query_bytes: 2GiB}
  empty: {}`))
	requireNoError(t, err)
	checkEqual(t, expected.Tenants, file.Tenants)
	checkEqual(t, map[string]int{
		"ingestion_burst_size_mb": 2, "max_line_size (zero or empty)": 1, "shard_streams": 1, "multi_kv_config": 1, "limits (only for --config)": 1,
	}, file.IgnoredKeys)
}

func TestInvalidTenantFileIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"": "names no tenant",
		"overrides:\n  a:\n    ingestion_rate_mb: 4MB":       `ingestion_rate_mb: line 3: invalid value "4MB"`,
		"overrides: {a: {ingestion_rate_mb: .nan}}":          "invalid value",
		"overrides: {a: {retention_period: 30}}":             `retention_period: line 1: invalid value "30"`,
		"overrides: {a: {retention_period: 0forever}}":       "invalid value",
		"overrides: {a/b: {}}":                               "tenant ID",
		"overrides: {a: {}, a: {}}":                          "already defined",
		"overrides: {a: 1}":                                  "line 1",
		"{overrides: {a: {}}, tenants: {a: {}}}":             "in both",
		"override: {a: {}}":                                  `unknown key "override"`,
		"tenants: {a: {ingestion_rate_mb: 4}}":               `unknown key "ingestion_rate_mb"`,
		"overrides: {a: {retention_stream: [{period: 1d}]}}": "line 1: parse error",
	} {
		if _, err := ParseTenantFile([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected an error with %q, actual %v", content, expected, err)
		}
	}
}

func FuzzParseTenantFile(f *testing.F) {
	f.Add([]byte(lokiOverridesFile))
	f.Add([]byte("tenants: {a: {retention: 1d, alertmanager_url: 'http://a'}}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, err := ParseTenantFile(content)
		if err != nil {
			return
		}
		for id, section := range file.Tenants {
			requireNoError(t, model.ValidateTenantID(string(id)))
			// Nodes must be able to read what is stored.
			encoded, err := json.Marshal(section)
			requireNoError(t, err)
			var stored Overrides
			requireNoError(t, json.Unmarshal(encoded, &stored))
			checkEqual(t, section, stored)
		}
	})
}

func TestRetentionRulesMayUseAliasesAndErrorsNameTheirLine(t *testing.T) {
	const start = "overrides:\n  a:\n    retention_stream:\n      - &debug {selector: '{level=\"debug\"}', period: 48h}\n  b:\n    retention_stream:\n      - "
	for _, rule := range []string{"*debug", "{<<: *debug, priority: 0}"} {
		file, err := ParseTenantFile([]byte(start + rule))
		requireNoError(t, err)
		if expected, actual := file.Tenants["a"].StreamRetention, file.Tenants["b"].StreamRetention; expected != actual || actual.String() == "" {
			t.Errorf("%s: expected %s, actual %s", rule, expected, actual)
		}
	}
	for _, rule := range []string{`{<<: *debug, priority: "1"}`, `{<<: *debug, priorty: 1}`, `{<<: *debug, period: 1h}`} {
		if _, err := ParseTenantFile([]byte(start + rule)); err == nil || !strings.Contains(err.Error(), "line 7") {
			t.Errorf("%s: expected an error that names line 7, actual %v", rule, err)
		}
	}
}

func TestLokiSizesHaveBinaryUnitsInEachSpelling(t *testing.T) {
	for _, size := range []string{"256KB", "256kb", "256K", "256 k", "256KiB"} {
		file, err := ParseTenantFile([]byte("overrides: {a: {max_line_size: " + size + "}}"))
		requireNoError(t, err)
		if actual := file.Tenants["a"].MaxLineBytes; actual != 256<<10 {
			t.Errorf("%s: expected %d, actual %d", size, 256<<10, actual)
		}
	}
}
