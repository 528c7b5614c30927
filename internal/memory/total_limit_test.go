package memory_test

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
)

func TestReservationsAndOverflowsTogetherStayWithinTheLimit(t *testing.T) {
	const limitBytes, overflowBytes, tenantCount = memorytest.MinLimitBytes, 1 << 20, memorytest.MinLimitBytes >> 20
	manager := memorytest.NewManager(t, limitBytes)
	var totalBytes int64
	for class := memory.QueuedQuery; class <= memory.RPC; class++ {
		defer memorytest.ExhaustClass(manager, class, "acme").Release()
		reservedBytes, _ := manager.GetUsage(class)
		totalBytes += reservedBytes
	}
	for class := memory.BodyOverflow; class <= memory.TailOverflow; class++ {
		for index := range tenantCount {
			defer manager.TryAcquireOverflow(memory.OverflowRequest{Class: class, Tenant: fmt.Sprint(index), Bytes: overflowBytes}).Release()
		}
	}
	knownbug.Expect(t, "Mixed heavy load can exceed the memory limit", "bytes are granted", func() error {
		if totalBytes += manager.GetOverflowBytes(); totalBytes > limitBytes {
			return fmt.Errorf("%d bytes are granted, expected at most %d", totalBytes, limitBytes)
		}
		return nil
	})
}
