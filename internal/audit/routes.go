package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/module"
	"ringlog/internal/parallel"
	"ringlog/internal/status"
)

const (
	day              = 24 * time.Hour
	maxRangeDays     = 366
	maxParallelReads = 16
	// maxListingBytes bounds the memory of a response, at about 100,000 entries.
	maxListingBytes = 32 << 20
)

// Listing is the response of GET /admin/audit.
type Listing struct {
	// Entries is oldest first.
	Entries []Entry `json:"entries"`
	// UnreachableNodes may hold further entries.
	UnreachableNodes []model.NodeID `json:"unreachable_nodes,omitempty"`
}

// selection names the entries from start until before end. An empty tenant or actor matches all.
type selection struct {
	start, end    time.Time
	tenant, actor string
}

func (s selection) includesEntry(entry Entry) bool {
	return !entry.Time.Before(s.start) && entry.Time.Before(s.end) &&
		cmp.Or(s.tenant, entry.Tenant) == entry.Tenant && cmp.Or(s.actor, entry.Actor) == entry.Actor
}

// projectEntry returns the selected tenant's part of a bulk request, or else its summary.
func (s selection) projectEntry(entry Entry) Entry {
	if details, exists := entry.DetailsByTenant[s.tenant]; exists && s.tenant != "" {
		entry.Tenant, entry.Details = s.tenant, details
	}
	entry.DetailsByTenant = nil
	return entry
}

// RegisterRoutes registers the endpoint.
func (l *Log) RegisterRoutes(router module.Router) {
	router.HandleOperator("GET /admin/audit", l.serveListing, "start", "end", "tenant", "actor")
}

func parseTime(parameters url.Values, name string, defaultTime time.Time) (time.Time, error) {
	if !parameters.Has(name) {
		return defaultTime, nil
	}
	parsed, err := time.Parse(time.RFC3339, parameters.Get(name))
	if err != nil {
		return parsed, status.Errorf(status.InvalidArgument, "%s is %.100q; expected an RFC 3339 time, such as 2027-01-31T00:00:00Z", name, parameters.Get(name))
	}
	return parsed, nil
}

func parseSelection(parameters url.Values, now time.Time) (selected selection, err error) {
	// An unset variable in a script must not give one customer the entries of all.
	for name, values := range parameters {
		if len(values) > 1 || values[0] == "" {
			return selected, status.Errorf(status.InvalidArgument, "the parameter %s must have one value, or be omitted", name)
		}
	}
	selected.tenant, selected.actor = parameters.Get("tenant"), parameters.Get("actor")
	// The clock of another node may be ahead.
	if selected.end, err = parseTime(parameters, "end", now.Add(time.Minute)); err != nil {
		return selected, err
	}
	selected.start, err = parseTime(parameters, "start", selected.end.Add(-day))
	if length := selected.end.Sub(selected.start); err == nil && (length <= 0 || length > maxRangeDays*day) {
		err = status.Errorf(status.InvalidArgument, "start must precede end, by at most %d days", maxRangeDays)
	}
	return selected, err
}

func (l *Log) serveListing(writer http.ResponseWriter, request *http.Request) error {
	selected, err := parseSelection(request.URL.Query(), l.config.Now())
	if err != nil {
		return err
	}
	listing := Listing{UnreachableNodes: l.config.SaveOnAllNodes(request.Context())}
	if listing.Entries, err = l.readSelection(request.Context(), selected); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(writer).Encode(listing)
}

func (l *Log) readSelection(ctx context.Context, selected selection) ([]Entry, error) {
	var mutex sync.Mutex
	entries, size := []Entry{}, 0
	for current := selected.start.Truncate(day); current.Before(selected.end); current = current.Add(day) {
		keys, err := listKeysUnder(ctx, l.config.Bucket, getDayPrefix(current))
		if err != nil {
			return nil, status.Errorf(status.Unavailable, "list the audit log: %w", err)
		}
		if err := (parallel.Runner{}).RunUntilError(ctx, len(keys), maxParallelReads, func(ctx context.Context, index int) error {
			stored, err := readEntries(ctx, l.config.Bucket, keys[index])
			if err != nil {
				return status.Errorf(status.Unavailable, "read the audit log: %w", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, entry := range stored {
				if entry = selected.projectEntry(entry); selected.includesEntry(entry) {
					entries, size = append(entries, entry), size+entry.measureBytes()
				}
			}
			if size > maxListingBytes {
				return status.Errorf(status.InvalidArgument, "at least %d entries match, too many for one response; narrow start, end, tenant or actor", len(entries))
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.Time.Compare(b.Time) })
	return entries, nil
}
