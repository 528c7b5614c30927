package httpserver

import (
	"fmt"
	"testing"

	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func TestRequestsOfManyTenantsLeaveRoomForAnother(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ tenantCount, requestCount int }{{2, testRequestLimit / 2}, {32, testRequestLimit / 32}, {4, testRequestLimit}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			server := startLimitedServer(t)
			for index := range test.tenantCount {
				server.startRequests(test.requestCount, fmt.Sprintf("/tenant%d?work", index), false)
			}
			require.NoError(t, server.sendRequest("/other"))
			if actual, expected := server.runningCount.Load(), int64(testRequestLimit*7/8); actual < expected {
				t.Errorf("%d requests were admitted, expected at least %d", actual, expected)
			}
		})
	}
}
