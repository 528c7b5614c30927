package diskcache

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// readFromPageCache fills ranges without waiting for the disk, and reports whether it could. file may be closed concurrently.
func readFromPageCache(file *os.File, ranges []Range) (isComplete bool) {
	connection, err := file.SyscallConn()
	if err != nil {
		return false
	}
	err = connection.Control(func(descriptor uintptr) {
		isComplete = !slices.ContainsFunc(ranges, func(requested Range) bool {
			count, err := unix.Preadv2(int(descriptor), [][]byte{requested.Data}, requested.Offset, unix.RWF_NOWAIT)
			return err != nil || count < len(requested.Data)
		})
	})
	return err == nil && isComplete
}
