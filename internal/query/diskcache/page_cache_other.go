//go:build !linux

package diskcache

import "os"

func readFromPageCache(*os.File, []Range) (isComplete bool) { return false }
