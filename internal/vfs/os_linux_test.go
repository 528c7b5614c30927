package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestReusedInodeHasAnotherIdentityWithoutBirthTimes(t *testing.T) {
	original := unix.Statx_t{Mask: unix.STATX_BASIC_STATS, Ino: 7, Ctime: unix.StatxTimestamp{Sec: 100}}
	changed := original
	changed.Ctime.Sec++
	if identity := formatIdentity(&original); identity == formatIdentity(&changed) {
		t.Errorf("two files without birth times have the identity %s", identity)
	}
	changed.Mask |= unix.STATX_BTIME
	changed.Btime = unix.StatxTimestamp{Sec: 34, Nsec: 56}
	if expected, actual := "7@34.000000056", formatIdentity(&changed); actual != expected {
		t.Errorf("expected the identity %s, actual %s", expected, actual)
	}
}
