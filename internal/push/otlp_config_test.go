package push

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/require"
)

// formatAttributes formats keys and values. A value that starts with { is an AnyValue.
func formatAttributes(keysAndValues ...string) string {
	var attributes []string
	for index := 0; index < len(keysAndValues); index += 2 {
		value := keysAndValues[index+1]
		if value[0] != '{' {
			value = fmt.Sprintf(`{"stringValue":%q}`, value)
		}
		attributes = append(attributes, fmt.Sprintf(`{"key":%q,"value":%s}`, keysAndValues[index], value))
	}
	return "[" + strings.Join(attributes, ",") + "]"
}

func TestOTLPConfigMapsAttributes(t *testing.T) {
	user := `{"kvlistValue":{"values":` + formatAttributes("email", "e", "id", `{"intValue":7}`) + `}}`
	var records []string
	for index, attributes := range [][]string{{"user", user, "kind", "a"}, {"team", "blue"}, {"user.email", "f", "kind", "a"}} {
		records = append(records, fmt.Sprintf(`{"timeUnixNano":%d,"body":{"stringValue":"%d"},"severityText":%q,"attributes":%s}`,
			testTime+int64(index), index, []string{"", "WARN", ""}[index], formatAttributes(attributes...)))
	}
	body := fmt.Sprintf(`{"resourceLogs":[{"resource":{"attributes":%s},"scopeLogs":[{"scope":{"attributes":%s},"logRecords":[%s]}]}]}`,
		formatAttributes("service.name", "shop", "cloud.region", "eu", "team", "red"), formatAttributes("method.name", "m"), strings.Join(records, ","))
	const defaultLabels, dropRest = `{cloud_region="eu", service_name="shop"}`, `{"action":"drop","regex":".*"}`
	const dropsOthers = `"scope_attributes":[` + dropRest + `],"log_attributes":[` + dropRest + `]`
	for config, expected := range map[string][3]string{
		`{}`: {
			defaultLabels + " map[kind:a method_name:m team:red user_email:e user_id:7]",
			defaultLabels + " map[method_name:m severity_text:WARN team:blue]",
			defaultLabels + " map[kind:a method_name:m team:red user_email:f]",
		},
		`{"resource_attributes":{"attributes_config":[` + dropRest + `]},"scope_attributes":[{"action":"drop","attributes":["method.name"]}],
			"log_attributes":[{"action":"drop","attributes":["user.email"]},{"action":"drop","regex":"k|team"}]}`: {
			defaultLabels + " map[kind:a user_id:7]", defaultLabels + " map[severity_text:WARN]", defaultLabels + " map[kind:a]",
		},
		`{"resource_attributes":{"attributes_config":[{"action":"drop","attributes":["cloud.region"]},{"action":"index_label","regex":"t.*"}]},
			"scope_attributes":[` + dropRest + `],"log_attributes":[{"action":"structured_metadata","attributes":["user"]},` + dropRest + `]}`: {
			`{service_name="shop", team="red"} map[user_email:e user_id:7]`,
			`{service_name="shop", team="red"} map[severity_text:WARN]`, `{service_name="shop", team="red"} map[]`,
		},
		`{"resource_attributes":{"ignore_defaults":true,"attributes_config":[{"action":"index_label","attributes":["team"]},
			{"action":"drop","regex":"cloud.*"}]},` + dropsOthers + `}`: {
			`{service_name="unknown_service", team="red"} map[service_name:shop]`,
			`{service_name="unknown_service", team="red"} map[service_name:shop severity_text:WARN]`,
			`{service_name="unknown_service", team="red"} map[service_name:shop]`,
		},
		`{"resource_attributes":{"ignore_defaults":true,"attributes_config":[{"action":"index_label","attributes":["team","service.name"]},` + dropRest + `]},
			"scope_attributes":[` + dropRest + `],"log_attributes":[{"action":"index_label","attributes":["kind","team"]},{"action":"drop","regex":".*email"}],
			"severity_text_as_label":true}`: {
			`{kind="a", service_name="shop", team="red"} map[user_id:7]`,
			`{service_name="shop", severity_text="WARN", team="blue"} map[severity_text:WARN]`, `{kind="a", service_name="shop", team="red"} map[]`,
		},
	} {
		limits := defaultLimits
		limits.OTLP = require.Value(CompileOTLPConfig([]byte(config)))
		entries, rejection, err := decodeEntriesWithin(newRequest(OTLPJSON, []byte(body)), limits)
		require.NoError(t, err)
		require.Equal(t, Rejection{}, rejection)
		var actual [3]string
		for _, entry := range entries {
			actual[entry.Timestamp-testTime] = fmt.Sprint(entry.Labels, " ", entry.Metadata)
		}
		require.Equal(t, expected, actual)
	}
}

func TestConfiguredLabelsSurviveAnyNumberOfAttributes(t *testing.T) {
	var attributes []string
	for index := range 2 * maxCollectedPairsFactor * defaultLimits.MaxMetadataPairs {
		attributes = append(attributes, fmt.Sprint("padding", index), "p")
	}
	const longName = "a.name.that.has.more.than.32.bytes"
	owner := `{"kvlistValue":{"values":` + formatAttributes("team", "red") + `}}`
	body := fmt.Sprintf(`{"resourceLogs":[{"resource":{"attributes":%s},"scopeLogs":[{"logRecords":[{"attributes":%s}]}]}]}`,
		formatAttributes(append(attributes, longName, "x", "owner", owner, "service.name", "shop")...),
		formatAttributes(append(attributes, "kind", "a")...))
	limits := defaultLimits
	limits.OTLP = require.Value(CompileOTLPConfig([]byte(`{"log_attributes":[{"action":"index_label","regex":"k.*"}],
		"resource_attributes":{"attributes_config":[{"action":"index_label","attributes":["owner","` + longName + `"]}]}}`)))
	entries, _, err := decodeEntriesWithin(newRequest(OTLPJSON, []byte(body)), limits)
	require.NoError(t, err)
	require.Equal(t, `{a_name_that_has_more_than_32_bytes="x", kind="a", owner_team="red", service_name="shop"}`,
		fmt.Sprint(entries[0].Labels))
}

// A resend must not be stored twice because the tenant has got a configuration that does not affect it.
func TestEmptyOTLPConfigChangesNoEntry(t *testing.T) {
	request := newRequest(OTLPJSON, []byte(otlpExample))
	for _, config := range []string{`{}`, `{"log_attributes":[{"action":"index_label","attributes":["absent"]}]}`} {
		limits := defaultLimits
		limits.OTLP = require.Value(CompileOTLPConfig([]byte(config)))
		actual, _, err := decodeEntriesWithin(request, limits)
		require.NoError(t, err)
		checkEqual(t, mustDecode(t, request), actual)
	}
}

func TestInvalidOTLPConfigNamesTheCause(t *testing.T) {
	for config, expected := range map[string]string{
		`{"log_attribute":[]}`:                                        `unknown key "log_attribute"`,
		`{"log_attributes":{}}`:                                       "log_attributes has a value of the wrong type",
		`{"log_attributes":[{"action":"keep","regex":"a"}]}`:          `log_attributes, element 1: action is "keep"`,
		`{"log_attributes":[{"action":"drop"}]}`:                      "either attributes or regex",
		`{"log_attributes":[{"action":"drop","regex":"("}]}`:          "error parsing regexp",
		`{"scope_attributes":[{"action":"index_label","regex":"a"}]}`: "a scope attribute cannot",
	} {
		_, err := CompileOTLPConfig([]byte(config))
		require.ErrorContains(t, err, expected)
	}
}
