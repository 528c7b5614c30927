package ingester

import (
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/transport"
)

var (
	goldenID     = model.ID{Writer: model.Incarnation([]byte("0123456789abcdef")), Sequence: 7}
	goldenRange  = model.TimeRange{Min: 1_800_000_000e9, Max: 1_800_000_001e9}
	goldenVote   = replica.Vote{Rank: 1, IsReady: true, Generation: 5, Seen: [model.ReplicaCount]uint64{4, 5, 6}}
	goldenHeader = replica.Header{ID: goldenID, Tenant: "acme", Placement: 3, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700, Size: 900}

	goldenWatermark = replica.Watermark{Base: goldenRange.Min, Tenants: map[string]int64{"acme": goldenRange.Max}}
	goldenSection   = model.Section{Tenant: "acme", Offset: 1, Length: 900, IndexLength: 40, TimeRange: goldenRange, EntryCount: 10, RawBytes: 3700}
	goldenNotice    = replica.Notice{
		Object: model.Level0Object{Partition: 2, ID: goldenID, Sections: []model.Section{goldenSection}},
		Covers: newGoldenIDs(1), Placement: 3,
	}
)

func newGoldenIDs(from uint64) model.IDSet {
	return model.IDSet{{Writer: goldenID.Writer, From: from, To: from + 2}}
}

func requireFileFormat[Value any](t *testing.T, name string, value Value) {
	t.Helper()
	disk, path := &Disk{}, filepath.Join(t.TempDir(), name)
	goldentest.RequireCodec(t, name, value, func(value Value) ([]byte, error) {
		if err := disk.writeFile(path, value); err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	}, func([]byte) (decoded Value, err error) {
		err = disk.readFile(path, &decoded)
		return decoded, err
	})
}

// The files are CBOR maps whose keys are the names of Go fields, so renaming one of those changes the format.
func TestVersion1Files(t *testing.T) {
	identity := replica.DiskIdentity{
		ClusterID: "cluster", StartToken: "token", WALIdentity: "12@34.000000056",
		Proof: replica.Disk{Epoch: "epoch", StartPositions: []replica.GenerationPosition{{Generation: 5, Position: 100}}},
	}
	requireFileFormat(t, "v1.identity", diskIdentity{DiskIdentity: identity})
	identity.NodeID = "node-0"
	requireFileFormat(t, "v1.identity-with-node", diskIdentity{DiskIdentity: identity, ReplicaFiles: []string{"2.state"}})
	requireFileFormat(t, "v1.state", stateFile{Partition: 2, State: replica.State{
		Seen: goldenVote.Seen, CaughtUpEpoch: "epoch", Published: newGoldenIDs(10), OlderPublished: newGoldenIDs(20),
		Watermark: goldenWatermark, Aborted: newGoldenIDs(30),
	}})
	requireFileFormat(t, "v1.notice", goldenNotice)
}

func TestVersion1FileNames(t *testing.T) {
	disk := &Disk{directory: "data"}
	for actual, expected := range map[string]string{
		disk.getIdentityPath():          "data/identity",
		disk.getWALDirectory():          "data/wal",
		disk.getStatePath(2):            "data/replicas/2.state",
		disk.getNoticePath(2, goldenID): "data/replicas/2-30313233343536373839616263646566-7.notice",
	} {
		if actual != expected {
			t.Errorf("path is %s, expected %s", actual, expected)
		}
	}
}

func requireMessageFormat[Message any](t *testing.T, name string, message Message) {
	t.Helper()
	goldentest.RequireCodec(t, name, message, func(message Message) ([]byte, error) { return transport.Marshal(message) },
		func(data []byte) (decoded Message, err error) {
			err = transport.Unmarshal(data, &decoded)
			return decoded, err
		})
}

// A receiver ignores a key that it does not know, so a renamed field would silently be empty during an upgrade.
func TestVersion1Messages(t *testing.T) {
	job := replica.JobSummary{Running: newGoldenIDs(70), Requested: newGoldenIDs(80), IsFailing: true}
	requireMessageFormat(t, "v1.exchange-request", exchangeRequest{Partition: 2, RingVersion: 9, Summary: replica.Summary{
		Vote: goldenVote, Sequence: 11, HasCompleteDisk: true, Position: 100, IsReceiverReachable: true,
		ReceiverPosition: replica.GenerationPosition{Generation: 4, Position: 90},
		Records:          newGoldenIDs(10), Damaged: newGoldenIDs(20), Notices: newGoldenIDs(30), Covered: newGoldenIDs(40),
		Published: newGoldenIDs(50), Aborted: newGoldenIDs(60), Watermark: goldenWatermark, Flush: job, Publish: job,
	}})
	requireMessageFormat(t, "v1.fetch-request", FetchRequest{Partition: 2, IDs: []model.ID{goldenID}})
	requireMessageFormat(t, "v1.fetch-response", replica.Fetched{
		Records: []replica.FetchedRecord{{Header: goldenHeader, Payload: []byte("payload")}}, Notices: []*replica.Notice{&goldenNotice},
	})
}
