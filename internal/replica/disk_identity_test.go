package replica

import "testing"

func TestI10DirectoryIsBoundToTheBucketOfItsLastStart(t *testing.T) {
	var current DiskIdentity
	current.RecordStart(DiskStart{RPCName: "id/old", Token: "last", Position: GenerationPosition{Generation: 5}})
	earlierRelease := current
	earlierRelease.RPCName = ""
	for _, test := range []struct {
		name       string
		disk       DiskIdentity
		rpcName    string
		generation uint64
		token      string
		expected   bool
	}{
		{"moved bucket", current, "id/new", 5, "last", false},
		{"later start on another disk", current, "id/new", 6, "other", false},
		{"lost registration", current, "id/new", 0, "", false},
		{"rollback within one bucket", current, "id/old", 4, "other", false},
		{"directory of an earlier release", earlierRelease, "id/new", 4, "other", false},
		{"new directory", DiskIdentity{}, "id/new", 4, "other", false},
		{"start on the other bucket", current, "id/new", 4, "other", true},
		{"start on each bucket", current, "id/new", 5, "other", true},
	} {
		if actual := test.disk.HasRunOnOtherBucket(test.rpcName, test.generation, test.token); actual != test.expected {
			t.Errorf("%s: HasRunOnOtherBucket returned %v, expected %v", test.name, actual, test.expected)
		}
	}
}
