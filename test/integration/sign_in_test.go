//go:build integration

package integration

import (
	"strings"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// TestSignIn runs node/sign_in.test.js, which starts the OIDC provider after the cluster.
func TestSignIn(t *testing.T) {
	t.Parallel()
	issuer := "http://" + clustertest.FindFreeAddress(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{
		"--auth=token", "--oidc-issuer=" + issuer, "--oidc-client-id=web", "--oidc-audience=agents",
	}})
	output := runCommand(t, newNodeCommand(t, "--test", "--test-reporter=spec", "sign_in.test.js"),
		"CHROMIUM_PATH="+findProgram(t, "chromium"), "RINGLOG_PATH="+clustertest.GetProgramPath(t, "ringlog"),
		"ISSUER_URL="+issuer, "NODE_URL="+cluster.Nodes[0].HTTPURL, "TLS_PROXY_URL="+serveTLSProxy(t, cluster.Nodes[0]))
	t.Log(output)
	const auditText = `actor=oidc:lead@example.com`
	if log := cluster.Nodes[0].ReadLogTail(1000); !strings.Contains(log, auditText) || strings.Contains(log, "eyJ") {
		t.Errorf("expected %q and no JSON web token in the log:\n%s", auditText, log)
	}
}
