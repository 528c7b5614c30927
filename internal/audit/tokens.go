package audit

import (
	"context"
	"fmt"
	"strings"

	"ringlog/internal/tenant"
)

func formatToken(token tenant.Token) string {
	text := fmt.Sprintf("id=%s scopes=%s", token.ID, token.Scopes)
	if len(token.Selectors) > 0 {
		text += fmt.Sprintf(" selectors=%s", token.Selectors)
	}
	return text
}

// DescribeToken is Describe for a change of token.
func DescribeToken(ctx context.Context, token tenant.Token) {
	Describe(ctx, token.Tenant, "%s", formatToken(token))
}

// DescribeCreatedTokens is DescribeToken for any number of new tokens.
func DescribeCreatedTokens(ctx context.Context, created []tenant.CreatedToken) {
	if len(created) == 1 {
		DescribeToken(ctx, created[0].Token)
		return
	}
	texts, details := map[string][]string{}, map[string]string{}
	for _, token := range created {
		texts[token.Tenant] = append(texts[token.Tenant], formatToken(token.Token))
	}
	for id := range texts {
		details[id] = strings.Join(texts[id], " ")
	}
	Describe(ctx, "", "count=%d without_tenant=[%s]", len(created), details[""])
	DescribeTenants(ctx, details)
}
