package version_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/envelope"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

func TestFeatureIsActiveFromItsVersion(t *testing.T) {
	gate, feature := version.NewGate(version.Range{Min: 1, Max: 2}), version.Feature{Name: "deletion", Version: 2}
	for _, active := range []version.Cluster{0, 1} {
		gate.RaiseVersion(active)
		if err := gate.RequireFeature(feature); gate.IsActive(feature) || status.GetCode(err) != status.Unimplemented {
			t.Errorf("version %d: expected an inactive feature and status 501, actual error %v", active, err)
		}
	}
	for _, active := range []version.Cluster{2, 1} {
		gate.RaiseVersion(active)
		if err := gate.RequireFeature(feature); !gate.IsActive(feature) || err != nil {
			t.Errorf("after RaiseVersion(%d): expected an active feature, actual error %v", active, err)
		}
	}
}

func TestPeersNeedACommonVersionThatIsNotOutdated(t *testing.T) {
	first, second, third := version.Range{Min: 1, Max: 1}, version.Range{Min: 1, Max: 2}, version.Range{Min: 2, Max: 3}
	for _, test := range []struct {
		earlier, later version.Range
		active         version.Cluster
		isAccepted     bool
	}{
		{first, second, 0, true}, {first, second, 1, true}, {first, second, 2, false},
		{second, third, 2, true}, {second, third, 3, false}, {first, third, 0, false},
	} {
		earlier, later := version.NewGate(test.earlier), version.NewGate(test.later)
		later.RaiseVersion(test.active)
		for _, err := range []error{earlier.CheckPeer(test.later, test.active), later.CheckPeer(test.earlier, 0)} {
			if errors.Is(err, envelope.ErrUnsupportedVersion) == test.isAccepted {
				t.Errorf("%+v: unexpected result %v", test, err)
			}
		}
	}
}

func TestCorruptDirectoryRecordIsIgnored(t *testing.T) {
	directory, expected := t.TempDir(), version.DirectoryRecord{ClusterID: "cluster", Version: 2}
	err := version.WriteDirectoryRecord(directory, expected)
	if actual := version.ReadDirectoryRecord(directory); err != nil || actual != expected {
		t.Fatalf("expected %+v, actual %+v and error %v", expected, actual, err)
	}
	err = os.WriteFile(filepath.Join(directory, "cluster-version"), []byte(`{"cluster_version":2,"cluster_id":7}`), 0o600)
	if actual := version.ReadDirectoryRecord(directory); err != nil || actual != (version.DirectoryRecord{}) {
		t.Fatalf("expected no record, actual %+v and error %v", actual, err)
	}
}
