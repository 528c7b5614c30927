package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/vfs"
	"ringlog/internal/wait"
)

const diskCheckInterval = 2 * time.Second

// guardDisk returns an error once the local servers' data exceeds TargetConfig.MaxDataBytes, or nil when ctx ends.
func (s *localServers) guardDisk(ctx context.Context) error {
	freeBytes, err := vfs.GetFreeBytes(s.directory)
	if err != nil {
		return err
	}
	maxBytes := cmp.Or(s.config.Target.MaxDataBytes, freeBytes/4*3)
	for wait.Sleep(ctx, diskCheckInterval) {
		// A directory that is deleted meanwhile fails one measurement.
		if size, _ := measureDirectory(s.directory); size > maxBytes {
			return fmt.Errorf("the servers hold %s, which exceeds the limit of %s; lower --scale or --duration, or raise --max-data-size",
				humanize.IBytes(uint64(size)), humanize.IBytes(uint64(maxBytes)))
		}
	}
	return nil
}
