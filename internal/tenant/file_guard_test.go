package tenant

import (
	"strings"
	"testing"

	"ringlog/internal/require"
)

func TestRepeatedKeyOfAFileGivesOneError(t *testing.T) {
	repeatedKeys := "{" + strings.Repeat("k: 1,", 500) + "}"
	for _, text := range []string{
		repeatedKeys, "limits: " + repeatedKeys, "tenants: {acme: " + repeatedKeys + "}", "overrides: {acme: " + repeatedKeys + "}",
		"tenants: {acme: {retention_stream: '[" + repeatedKeys + "]'}}",
	} {
		_, err := ParseFile([]byte(text))
		require.ErrorContains(t, err, `mapping key "k" already defined`)
		require.Equal(t, 1, strings.Count(err.Error(), "already defined"))
	}
}

func TestSelectorMayBeABlockThatBeginsWithABlankLine(t *testing.T) {
	overrides, err := ParseOverrides([]byte("retention_stream:\n- period: 48h\n  selector: |\n\n    {app=\"a\"}\n"))
	require.NoError(t, err)
	require.Equal(t, true, strings.Contains(overrides.StreamRetention.String(), "app="))
}
