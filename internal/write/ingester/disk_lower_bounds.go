package ingester

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// ReadLowerBounds returns what the directory shows about the ring and the node's registration.
func (d *Disk) ReadLowerBounds() (ring.VersionLowerBounds, error) {
	identity := d.GetIdentity()
	lowerBounds := ring.VersionLowerBounds{Source: "the node's data directory", RingVersion: identity.RingVersion}
	for _, start := range identity.Proof.StartPositions {
		lowerBounds.Generation = start.Generation
	}
	entries, err := os.ReadDir(d.getReplicaDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return ring.VersionLowerBounds{}, err
	}
	for _, entry := range entries {
		var partition model.PartitionID
		if _, err := fmt.Sscanf(entry.Name(), "%d", &partition); err == nil {
			lowerBounds.PartitionID = max(lowerBounds.PartitionID, partition)
		}
	}
	return lowerBounds, nil
}

func (d *Disk) recordRingVersion(version uint64) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if version <= d.identity.RingVersion || d.GetFault() != nil {
		return nil
	}
	d.identity.RingVersion = version
	return d.writeFile(d.getIdentityPath(), d.identity)
}

// recordRingVersion does not wait for the disk, so that a hung disk cannot keep a ring from the node's other services.
func (i *Ingester) recordRingVersion(version uint64) {
	i.startTask(func() {
		if err := i.config.Disk.recordRingVersion(version); err != nil {
			i.config.Logger.Warn("cannot record the ring version in the data directory", "error", err)
		}
	})
}
