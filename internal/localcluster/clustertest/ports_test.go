package clustertest

import (
	"testing"

	"ringlog/internal/require"
)

func TestAssignedPortIsSkippedWhileNothingListensOnIt(t *testing.T) {
	assignedPort, err := FindFreeBasePort(1)
	require.NoError(t, err)
	// Another process may start its search at any offset.
	reservations.nextOffset = assignedPort - firstSearchedPort
	nextPort, err := FindFreeBasePort(1)
	require.NoError(t, err)
	if nextPort == assignedPort {
		t.Errorf("port %d was assigned twice", assignedPort)
	}
}
