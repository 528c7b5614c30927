package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/admin"
	"ringlog/internal/localcluster"
	"ringlog/internal/tenant"
)

func (c testCluster) listTenants(t *testing.T) map[string]admin.Tenant {
	t.Helper()
	byID := map[string]admin.Tenant{}
	for _, described := range decodeOutput[admin.TenantList](c.runAdmin(t, "tenant", "list", "--json")).Tenants {
		byID[described.ID] = described
	}
	return byID
}

func TestTenantsAreOnboardedFromAFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const tenantCount = 300
	content := "overrides:\n"
	for index := range tenantCount {
		content += fmt.Sprintf("  c%03d: {max_line_size: 100B, retention_period: %dd, max_streams_per_user: 5}\n", index, []int{7, 90}[index%2])
	}
	path := writeTemporaryFile(t, "overrides.yaml", content)
	cluster.getClient(t, 1, "unnamed").push(newStream(labels{"app": "a"}, baseTime, "line"))
	cluster.runAdmin(t, "tenant", "apply", path, "--dry-run").requireExit(0, "Would apply", "300 new", "max_streams_per_user")
	cluster.runAdmin(t, "tenant", "apply", writeTemporaryFile(t, "short.yaml", content+"  unnamed: {retention_period: 1d}")).requireExit(1, `"unnamed" from 30d to 1d`)
	cluster.runAdmin(t, "tenant", "apply", writeTemporaryFile(t, "invalid.yaml", content+"  a/b: {}")).requireExit(1, "line 302")
	listed := cluster.listTenants(t)
	requireEqual(t, 1, len(listed))
	requireEqual(t, "active", listed["unnamed"].State)

	cluster.runAdmin(t, "tenant", "apply", path).requireExit(0, "300 new")
	for index := range cluster.Nodes {
		longLine := encodeJSONPush(newStream(labels{"app": "a"}, baseTime, strings.Repeat("x", 101)))
		cluster.getClient(t, index, "c299").sendJSONPush(longLine).requireStatus(http.StatusBadRequest, "100")
	}
	cluster.runAdmin(t, "tenant", "apply", path).requireExit(0, "300 unchanged")

	cluster.getClient(t, 0, "").createToken("c000", "write")
	cluster.getClient(t, 0, "").createToken("c001", "read")
	cluster.getClient(t, 0, "").createToken("token-only", "read")
	output := cluster.runAdmin(t, "token", "create", "--tenants-from", path, "--scope", "write", "--skip-existing").requireExit(0).stdout
	lines := strings.Split(strings.TrimSpace(output), "\n")
	requireEqual(t, tenantCount-1, len(lines))
	var created tenant.CreatedToken
	requireNoError(t, json.Unmarshal([]byte(lines[0]), &created))
	cluster.getClient(t, 2, "").withToken(testToken{Credential: created.Credential}).push(newStream(labels{"app": "a"}, baseTime, "own line"))
	requireEqual(t, []string{"own line"}, cluster.getClient(t, 1, "c001").queryLines(`{app="a"}`))

	// This also publishes the lines, so the listing must find "unnamed" by its manifest.
	suggested := cluster.runAdminUntilSuccess(t, "tenant", "suggest-baselines").stdout
	listed = cluster.listTenants(t)
	requireEqual(t, tenantCount+2, len(listed))
	requireEqual(t, []string{"1w", "90d"}, []string{listed["c000"].Limits.Retention.String(), listed["c001"].Limits.Retention.String()})
	cluster.runAdmin(t, "tenant", "apply", writeTemporaryFile(t, "baselines.yaml", suggested)).requireExit(0, "3 tenants: 1 new, 2 changed")
	cluster.runAdmin(t, "tenant", "get", "c001").requireExit(0, "65536", "90d")
	cluster.runAdmin(t, "tenant", "get", "c299").requireExit(0, "4194304") // Its pushes were refused.
}

func TestConcurrentChangesApplyAtOnceWhileEachNodeIsKilledInTurn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const clientCount = 16
	for killedIndex, killed := range cluster.Nodes {
		var clients errgroup.Group
		for index := range clientCount {
			if index == clientCount/2 {
				killed.Kill()
			}
			id := fmt.Sprintf("c%d-%d", killedIndex, index)
			writer, reader := cluster.getClient(t, (killedIndex+1+index%2)%3, id), cluster.getClient(t, (killedIndex+2-index%2)%3, id)
			clients.Go(func() error {
				changed, err := writer.trySend(http.MethodPatch, "/admin/tenants/"+id, []byte("retention: 41d"))
				if err != nil || !strings.Contains(string(changed.body), `"41d"`) {
					return fmt.Errorf("the change of %s returned %s: %w", id, changed.body, err)
				}
				read, err := reader.trySend(http.MethodGet, lokiAPIPath+"drilldown-limits", nil)
				if err != nil || !strings.Contains(string(read.body), `"41d"`) {
					return fmt.Errorf("another node returned %s for %s: %w", read.body, id, err)
				}
				return nil
			})
		}
		requireNoError(t, clients.Wait())
		restartProcesses(t, killed)
	}
	requireEqual(t, 3*clientCount, len(cluster.listTenants(t)))
}
