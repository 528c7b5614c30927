package diskcache

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/memory/bufferpool"
)

const (
	// operationTimeout is how long a caller waits for the disk.
	operationTimeout = 2 * time.Second
	// maxOpenFiles bounds the descriptors, and the goroutines that a stalled disk blocks.
	maxOpenFiles = 16
	// chunkBytes is the size of one system call.
	chunkBytes = 256 << 10
)

var (
	errBusy    = errors.New("the disk operation was not started")
	errTimeout = errors.New("the disk operation timed out")
)

// disk runs file operations with a timeout. A system call cannot be canceled, so each operation has its own goroutine, which
// may outlive the call. While one does, the disk counts as stalled, and no other starts.
type disk struct {
	openFiles    chan struct{}
	overdueCount atomic.Int64
}

// operation is shared by a caller and its goroutine.
type operation struct {
	mutex                   sync.Mutex
	isFinished, isAbandoned bool
}

// copyBytes is the only access of the goroutine to the caller's memory. It fails once the caller has returned.
func (o *operation) copyBytes(dst, source []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isAbandoned {
		return errTimeout
	}
	copy(dst, source)
	return nil
}

// runOperation returns the result of work, errBusy or errTimeout.
func (d *disk) runOperation(work func(*operation) error) error {
	if d.overdueCount.Load() > 0 {
		return errBusy
	}
	timer := time.NewTimer(operationTimeout)
	defer timer.Stop()
	select {
	case d.openFiles <- struct{}{}:
	case <-timer.C:
		return errBusy
	}
	o, result := new(operation), make(chan error, 1)
	go func() {
		result <- work(o)
		<-d.openFiles
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if o.isFinished = true; o.isAbandoned {
			d.overdueCount.Add(-1)
		}
	}()
	select {
	case err := <-result:
		return err
	case <-timer.C:
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFinished {
		return <-result
	}
	o.isAbandoned = true
	d.overdueCount.Add(1)
	return errTimeout
}

// transferRanges reads ranges from the file at path if flags is os.O_RDONLY, and otherwise writes them. It then passes
// the open file to release.
func (d *disk) transferRanges(path string, flags int, ranges []Range, release func(*os.File) error) error {
	ranges = append([]Range(nil), ranges...) // The goroutine may outlive the caller's slice.
	return d.runOperation(func(o *operation) error {
		file, err := os.OpenFile(path, flags, 0o600)
		if err != nil {
			return err
		}
		buffer := bufferpool.Get(chunkBytes)
		defer bufferpool.Put(buffer)
		for _, remaining := range ranges {
			for err == nil && len(remaining.Data) > 0 {
				chunk := buffer[:min(len(remaining.Data), chunkBytes)]
				if flags == os.O_RDONLY {
					if _, err = file.ReadAt(chunk, remaining.Offset); err == nil {
						err = o.copyBytes(remaining.Data, chunk)
					}
				} else if err = o.copyBytes(chunk, remaining.Data); err == nil {
					_, err = file.WriteAt(chunk, remaining.Offset)
				}
				remaining = Range{remaining.Offset + int64(len(chunk)), remaining.Data[len(chunk):]}
			}
		}
		return errors.Join(err, release(file))
	})
}
