package httpserver

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
)

func TestRequestsOfManyTenantsLeaveRoomForAnother(t *testing.T) {
	const tenantCount = 32
	server := startLimitedServer(t)
	for index := range tenantCount {
		server.startRequests(testRequestLimit/tenantCount, fmt.Sprintf("/tenant%d?work", index), false)
	}
	knownbug.Expect(t, "Several tenants together can fill a node's request limit", func() error { return server.sendRequest("/other") })
}
