package node

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestDefaultMemoryLimit(t *testing.T) {
	unlimited := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, test := range map[string]struct {
		cgroup, machine memlimit.Provider
		expected        int64
	}{
		"cgroup":          {memlimit.Limit(512 << 20), memlimit.Limit(16 << 30), 512 << 20},
		"large machine":   {unlimited, memlimit.Limit(16 << 30), 8 << 30},
		"unknown machine": {unlimited, unlimited, 1 << 30},
	} {
		if actual := chooseMemoryLimit(test.cgroup, test.machine); actual != test.expected {
			t.Errorf("%s: expected %d bytes, actual %d", name, test.expected, actual)
		}
	}
}
