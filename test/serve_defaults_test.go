package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestServeHasSafeDefaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=token"}})
	node := cluster.Nodes[0]
	node.Stop()
	node.Argv = slices.DeleteFunc(node.Argv, func(argument string) bool { return argument == "--local-cluster" })

	// A reverse proxy on the same machine makes every client look like this one.
	t.Run("a loopback client is no operator", func(t *testing.T) {
		restartProcesses(t, node)
		defer node.Stop()
		cluster.getClient(t, 0, "").send(http.MethodGet, "/admin/tokens", nil).requireStatus(http.StatusUnauthorized)
	})
	t.Run("a zone is required off loopback", func(t *testing.T) {
		zoneIndex := slices.Index(node.Argv, "--zone")
		node.Argv = slices.Delete(node.Argv, zoneIndex, zoneIndex+2)
		address := getFlag(node, "--rpc-addr")
		node.Argv = append(node.Argv, "--advertise-addr", address, "--rpc-addr", strings.TrimPrefix(address, "127.0.0.1"))
		requireRefusedStart(t, node, "--zone is required")
	})
}
