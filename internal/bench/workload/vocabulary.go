package workload

import (
	"strings"

	"ringlog/internal/model"
)

// event is what a line reports.
type event struct {
	weight  int // out of 1,024
	level   model.Level
	status  int
	message string
	// unit, unless it is empty, follows message and a random number.
	unit string
}

var events = []event{
	{380, model.LevelInfo, 200, "request completed", ""},
	{120, model.LevelInfo, 200, "served from cache with age ", "s"},
	{80, model.LevelInfo, 201, "resource created", ""},
	{60, model.LevelInfo, 200, "query returned ", " rows"},
	{50, model.LevelInfo, 204, "message published to topic", ""},
	{40, model.LevelInfo, 304, "resource not modified", ""},
	{30, model.LevelInfo, 302, "session refreshed for user", ""},
	{70, model.LevelDebug, 200, "acquired connection from pool in ", "us"},
	{50, model.LevelDebug, 200, "feature flag evaluated", ""},
	{40, model.LevelWarn, 404, "resource not found", ""},
	{25, model.LevelWarn, 401, "access token expired", ""},
	{20, model.LevelWarn, 200, "slow query took ", "ms"},
	{14, model.LevelWarn, 429, "rate limit exceeded, retry in ", "ms"},
	{15, model.LevelError, 504, timeoutMessage, "ms"},
	{10, model.LevelError, 502, resetMessage, ""},
	{12, model.LevelError, 500, "transaction aborted: deadlock detected", ""},
	{8, model.LevelError, 500, "unhandled exception in handler", ""},
}

// The messages that filters select.
const (
	timeoutMessage = "upstream timeout after "
	resetMessage   = "read failed: connection reset by peer"
)

// In each list, earlier values are more frequent.
var (
	serviceNames = strings.Fields(`checkout payments gateway search cart auth catalog inventory shipping billing orders
		users notifications recommendations reviews pricing media email scheduler indexer sessions ledger fraud tax
		coupons geo feed chat exports imports webhooks audit reports analytics assets accounts returns loyalty quotes cdn`)
	namespaceNames = strings.Fields("shop platform finance edge data identity")
	containerNames = strings.Fields("app server worker sidecar")
	methods        = strings.Fields("GET POST PUT DELETE PATCH")
	resources      = strings.Fields(`orders users products carts invoices sessions payments shipments addresses reviews
		categories subscriptions refunds tokens images events`)
	operations = strings.Fields("items status history summary details validate confirm cancel export preview")
	regions    = strings.Fields("us-east-1 eu-west-1 us-west-2 ap-southeast-2 eu-central-1 sa-east-1")
	words      = strings.Fields(`customer account order batch record queue cache shard replica lease partition offset
		commit retry backoff handler worker request response payload schema column index cursor token session policy
		quota region bucket object version checksum stream buffer channel socket route header tenant invoice amount
		currency discount warehouse carrier parcel label address country locale device browser campaign segment
		created updated deleted pending accepted rejected skipped loaded stored resolved scheduled expired matched`)
	userAgents = []string{
		"Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 Chrome/131.0.0.0 Safari/537.36",
		"Mozilla/5.0 (iPhone; CPU iPhone OS 18_1 like Mac OS X) AppleWebKit/605.1.15 Mobile/15E148",
		"okhttp/4.12.0",
		"Mozilla/5.0 (X11; Linux x86_64; rv:133.0) Gecko/20100101 Firefox/133.0",
		"Go-http-client/2.0",
		"python-requests/2.32.3",
		"curl/8.11.0",
	}
)
