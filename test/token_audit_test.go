package test

import (
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestMisplacedTokenIsInNoResponseLogOrAuditEntry(t *testing.T) {
	t.Parallel()
	const fileCredential = "operator-token-from-file"
	arguments := []string{"--auth=token", "--slow-query-threshold=1ns", "--operator-token-file", writeTemporaryFile(t, "token", fileCredential)}
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: arguments})
	anonymous, operatorFlag := cluster.getClient(t, 0, ""), "--token="+fileCredential
	operator := anonymous.withToken(testToken{Credential: fileCredential})
	first, second := operator.createToken("acme", "read"), operator.createToken("acme", "read")

	var texts strings.Builder
	anonymous.withToken(first).queryLines(`{app="a"} |= "` + first.Credential + `"`)
	texts.Write(anonymous.withBasicAuth(first.Credential, first).get("labels").requireStatus(http.StatusForbidden).body)
	texts.Write(operator.send(http.MethodDelete, "/admin/tokens/"+fileCredential, nil).requireStatus(http.StatusNotFound).body)
	texts.Write(operator.send(http.MethodDelete, "/admin/queries/"+first.Credential, nil).body)
	operator.send(http.MethodDelete, "/admin/tokens/"+first.Credential, nil).requireStatus(http.StatusNoContent)
	cluster.runAdmin(t, operatorFlag, "token", "revoke", second.Credential).requireExit(0, second.ID)
	for _, token := range []testToken{first, second} {
		anonymous.withToken(token).get("labels").requireStatus(http.StatusUnauthorized, "revoked")
	}
	texts.WriteString(cluster.runAdmin(t, operatorFlag, "audit").requireExit(0, first.ID, second.ID).stdout + cluster.readNodeLog(t, 0))
	for _, secret := range []string{first.Credential, second.Credential, fileCredential} {
		if strings.Contains(texts.String(), secret) {
			t.Errorf("expected no %s in:\n%s", secret, &texts)
		}
	}
}

func TestEachCreatedTokenHasAnAuditEntry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	bucketToken := decodeOutput[testToken](cluster.runAdmin(t, "token", "create", "--scope=operator", "--json",
		"--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile))
	nodeToken := cluster.getClient(t, 2, "").createToken("", "operator")
	cluster.Nodes[2].Kill()
	cluster.runAdmin(t, "audit").requireExit(0, nodeToken.ID, bucketToken.ID, "bucket-credentials")
}

func TestRevocationInTheBucketSucceedsOnlyWithoutRunningNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "")
	token := client.createToken("acme", "read")
	arguments := []string{"token", "revoke", token.ID, "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile}
	cluster.runAdmin(t, arguments...).requireExit(1, "the change is stored", "without --bucket")
	waitUntil(t, "the node has read the revocation", func() bool { return client.withToken(token).get("labels").statusCode == http.StatusUnauthorized })
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	cluster.runAdmin(t, arguments...).requireExit(0, "Revoked")
}

func TestAuditEntryOfATenantSurvivesACrash(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	id := cluster.getClient(t, 2, "acme").requestDeletion(`{app="a"}`)
	cluster.Nodes[2].Kill()
	cluster.runAdmin(t, "audit").requireExit(0, id)
}
