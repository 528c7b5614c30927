package linetemplate

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"
)

// zoneArchive is release 2025c of the IANA Time Zone Database, which is in the public domain. To update it, copy
// $GOROOT/lib/time/zoneinfo.zip.
//
//go:embed zoneinfo.zip
var zoneArchive string

var openZoneArchive = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
})

// loadLocation gives all nodes the same rules. time.LoadLocation would prefer the database of the host.
func loadLocation(zone string) (*time.Location, error) {
	if zone == "" || zone == "Local" || path.Base(zone) == "localtime" {
		return time.UTC, nil
	}
	archive, err := openZoneArchive()
	if err != nil {
		return nil, err
	}
	data, err := fs.ReadFile(archive, zone)
	if err != nil {
		return nil, fmt.Errorf("unknown time zone %.100q", zone)
	}
	return time.LoadLocationFromTZData(zone, data)
}
