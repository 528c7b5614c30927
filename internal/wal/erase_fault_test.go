package wal

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/vfs/vfstest"
)

// failingRenameFS fails the first rename of a file with suffix.
type failingRenameFS struct {
	*vfstest.Memory
	suffix    string
	hasFailed atomic.Bool
}

func (f *failingRenameFS) Rename(oldPath, newPath string) error {
	if strings.HasSuffix(oldPath, f.suffix) && !f.hasFailed.Swap(true) {
		return syscall.EIO
	}
	return f.Memory.Rename(oldPath, newPath)
}

func TestEraseRemovesFileWhoseRenameFailed(t *testing.T) {
	for _, suffix := range []string{segmentSuffix, freeSuffix} {
		t.Run(suffix, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := &failingRenameFS{Memory: vfstest.NewMemory(), suffix: suffix}
				log, _, _ := openLog(t, fs)
				defer closeLog(t, log)
				for index := 0; !fs.hasFailed.Load(); index++ {
					key := fmt.Sprint("secret", index)
					log.Release(appendKeys(t, log, key)[key])
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := log.Erase(ctx, func(context.Context) error { return nil }); err != nil {
					t.Fatal(err)
				}
				checkSecretErased(t, fs)
			})
		})
	}
}

func TestEraseRemovesQueuedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfstest.NewMemory()
		log, _, _ := openLog(t, fs)
		defer closeLog(t, log)
		synctest.Wait()
		if err := log.AppendWithDelay([]byte("secret"), nil, time.Hour, func(location Location, _ error) { log.Release(location) }); err != nil {
			t.Fatal(err)
		}
		if err := log.Erase(t.Context(), func(context.Context) error { return nil }); err != nil {
			t.Fatal(err)
		}
		checkSecretErased(t, fs)
	})
}
