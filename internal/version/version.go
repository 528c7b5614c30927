// Package version describes the running binary, and defines the cluster version by which two releases share a cluster.
package version

import (
	"runtime"
	"runtime/debug"
)

// Info describes a build. The values that the toolchain did not record are "unknown".
type Info struct {
	Version, Revision, CommitTime, GoVersion string
}

// GetInfo describes the running binary.
func GetInfo() Info {
	info := Info{Version: "unknown", Revision: "unknown", CommitTime: "unknown", GoVersion: runtime.Version()}
	build, isRecorded := debug.ReadBuildInfo()
	if !isRecorded {
		return info
	}
	info.Version = build.Main.Version
	for _, setting := range build.Settings {
		switch setting.Key {
		case "vcs.revision":
			info.Revision = setting.Value
		case "vcs.time":
			info.CommitTime = setting.Value
		}
	}
	return info
}
