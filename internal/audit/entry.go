// Package audit records who changed what. A node writes each entry to its log at once, and a tenant's to the bucket in the
// background. An operator's request, which may be a repair, waits only briefly for the bucket, unless it returns a new token.
package audit

import (
	"context"
	"fmt"
	"strings"
	"time"

	"ringlog/internal/redact"
)

// maxTextBytes bounds each field that a client can influence.
const maxTextBytes = 2048

// Entry describes one authorized request that may have changed something.
type Entry struct {
	// Time is the end of the request.
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	// Actor is "token:ID", "oidc:NAME", "operator-token-file", "bucket-credentials" for a command with --bucket,
	// or "anonymous" where no token is required.
	Actor         string `json:"actor"`
	RemoteAddress string `json:"remote_address"`
	// Tenant is set if the request concerns one tenant.
	Tenant string `json:"tenant,omitzero"`
	// Action is the method and the URL. A tenant's request has only its route, since its text must remain erasable.
	Action  string `json:"action"`
	Details string `json:"details,omitzero"`
	// DetailsByTenant holds the Details of each tenant of a bulk request. Only the bucket has it.
	DetailsByTenant map[string]string `json:"details_by_tenant,omitempty"`
	// Status is 200 for any success, or the HTTP status of the error. With 499 or more, the change may have applied.
	Status int `json:"status"`
}

// measureBytes estimates the memory of e.
func (e *Entry) measureBytes() int {
	const overheadBytes = 224
	size := overheadBytes + len(e.Tenant) + len(e.Action) + len(e.Details)
	for tenant, details := range e.DetailsByTenant {
		size += len(tenant) + len(details)
	}
	return size
}

type entryKey struct{}

// WithEntry returns a context in which Describe completes entry.
func WithEntry(ctx context.Context, entry *Entry) context.Context {
	return context.WithValue(ctx, entryKey{}, entry)
}

// Describe sets the Tenant and the Details of the entry of ctx, if it has one. They must contain no secret.
func Describe(ctx context.Context, tenant, format string, arguments ...any) {
	if entry, exists := ctx.Value(entryKey{}).(*Entry); exists {
		entry.Tenant, entry.Details = tenant, fmt.Sprintf(format, arguments...)
	}
}

// DescribeTenants sets the DetailsByTenant of the entry of ctx, as Describe does.
func DescribeTenants(ctx context.Context, detailsByTenant map[string]string) {
	if entry, exists := ctx.Value(entryKey{}).(*Entry); exists {
		entry.DetailsByTenant = detailsByTenant
	}
}

// truncateText also redacts a misplaced token. It returns a copy, since text may alias a much larger request.
func truncateText(text string) string {
	return strings.Clone(redact.Tokens(text[:min(len(text), maxTextBytes)]))
}
