package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"ringlog/internal/usage"
)

// DryRunParameter is "true" in a request that only checks a file.
const DryRunParameter = "dry_run"

// ApplyResult describes the effect of a file with tenants.
type ApplyResult struct {
	IsDryRun    bool `json:"dry_run"`
	TenantCount int  `json:"tenant_count"`
	// NewCount tenants had no overrides, and ChangedCount had other values.
	NewCount     int `json:"new_count"`
	ChangedCount int `json:"changed_count"`
	// IgnoredKeys is that of tenant.File.
	IgnoredKeys map[string]int `json:"ignored_keys,omitempty"`
}

// yamlBody is a request body that is sent as it is.
type yamlBody []byte

// ApplyTenantFile merges the tenants of content into their overrides. isConfirmed is as in SetLimits.
func (c *Client) ApplyTenantFile(ctx context.Context, content []byte, isConfirmed, isDryRun bool) (ApplyResult, error) {
	parameters := encodeConfirmation(isConfirmed)
	parameters.Set(DryRunParameter, strconv.FormatBool(isDryRun))
	return changeSettings[ApplyResult](ctx, c, http.MethodPost, "/tenants", parameters, yamlBody(content))
}

// PrintApplyResult prints the counts of result, and the keys that have no effect.
func PrintApplyResult(output io.Writer, result ApplyResult) {
	verb := "Applied"
	if result.IsDryRun {
		verb = "Would apply"
	}
	fmt.Fprintf(output, "%s the overrides of %d tenants: %d new, %d changed, %d unchanged.\n",
		verb, result.TenantCount, result.NewCount, result.ChangedCount, result.TenantCount-result.NewCount-result.ChangedCount)
	if len(result.IgnoredKeys) == 0 {
		return
	}
	rows := [][]string{{}, {"KEY WITH NO EFFECT", "OCCURRENCES"}}
	for _, key := range slices.Sorted(maps.Keys(result.IgnoredKeys)) {
		rows = append(rows, []string{key, strconv.Itoa(result.IgnoredKeys[key])})
	}
	printTable(output, rows)
}

// SuggestBaselines derives baselines from the usage of selection, which is as in TakeUsageSample.
func (c *Client) SuggestBaselines(ctx context.Context, selection url.Values) ([]usage.BaselineSuggestion, error) {
	return fetchJSON[[]usage.BaselineSuggestion](ctx, c, http.MethodGet, "/usage/baselines", selection, nil)
}

// PrintBaselineSuggestions prints a file for ApplyTenantFile.
func PrintBaselineSuggestions(output io.Writer, suggestions []usage.BaselineSuggestion) {
	fmt.Fprintln(output, "tenants:")
	for _, suggestion := range suggestions {
		messageSuffix := ""
		if suggestion.HasRefusals {
			messageSuffix = "; some pushes were refused"
		}
		fmt.Fprintf(output, "  %q: {baseline_bytes_per_second: %d} # now %s/s; mean %s/s on %s%s\n", suggestion.Tenant, suggestion.SuggestedRate,
			formatBytes(suggestion.CurrentRate), formatBytes(suggestion.MeanRate), suggestion.BusiestDay, messageSuffix)
	}
}
