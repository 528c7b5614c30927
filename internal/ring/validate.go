package ring

import (
	"errors"
	"fmt"

	"ringlog/internal/model"
)

// validate checks the invariants on which the lookups depend.
func (s *State) validate() error {
	if err := s.validateNodes(); err != nil {
		return err
	}
	if err := s.validatePartitions(); err != nil {
		return err
	}
	return s.validatePlacements()
}

func (s *State) validateNodes() error {
	for i, node := range s.Nodes {
		if err := node.Validate(); err != nil {
			return err
		}
		if i > 0 && s.Nodes[i-1].ID >= node.ID {
			return fmt.Errorf("node %q is repeated or out of order", node.ID)
		}
	}
	return nil
}

func (s *State) validatePartitions() error {
	for i, partition := range s.Partitions {
		isAscending := i == 0 || s.Partitions[i-1].ID < partition.ID
		if !isAscending || partition.ID >= s.NextPartitionID {
			return fmt.Errorf("partition %d is repeated, out of order or not below next_partition_id", partition.ID)
		}
		for rank, id := range partition.Replicas {
			if _, found := s.FindNode(id); !found || partition.GetRank(id) != rank {
				return fmt.Errorf("replica %q of partition %d is unknown or repeated", id, partition.ID)
			}
		}
	}
	return nil
}

func (s *State) validatePlacements() error {
	if len(s.Placements) == 0 || !s.Placements[0].Writable {
		return errors.New("the oldest placement is missing or not writable")
	}
	for i := range s.Placements {
		placement := &s.Placements[i]
		isAscending := i == 0 || s.Placements[i-1].Number < placement.Number
		if !isAscending || placement.Number > s.Version {
			return fmt.Errorf("placement %d is repeated, out of order or above the ring version", placement.Number)
		}
		if err := s.validatePlacement(placement); err != nil {
			return fmt.Errorf("placement %d: %w", placement.Number, err)
		}
	}
	if number := s.GetWritePlacement().Number; s.Fence > number {
		return fmt.Errorf("fence %d is above the newest writable placement %d", s.Fence, number)
	}
	return nil
}

func (s *State) validatePlacement(placement *Placement) error {
	if len(placement.Partitions) == 0 {
		return errors.New("it has no partitions")
	}
	if placement.DefaultShardSize < MinShardSize {
		return fmt.Errorf("default shard size %d is below %d", placement.DefaultShardSize, MinShardSize)
	}
	for tenant, size := range placement.ShardSizes {
		if size < MinShardSize {
			return fmt.Errorf("shard size %d of tenant %q is below %d", size, tenant, MinShardSize)
		}
	}
	tokens := make(map[uint32]model.PartitionID, len(placement.Partitions))
	for _, id := range placement.Partitions {
		partition, found := s.GetPartition(id)
		if !found {
			return fmt.Errorf("partition %d is unknown", id)
		}
		if other, repeated := tokens[partition.Token]; repeated {
			return fmt.Errorf("partitions %d and %d have the same token %d", other, id, partition.Token)
		}
		tokens[partition.Token] = id
	}
	return nil
}
