package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestTokensExpireAndAreNamedInTheAuditLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--log-level=error"}})
	anonymous := cluster.getClient(t, 0, "")
	operatorToken := anonymous.createToken("", "operator")
	createToken := func(expiry time.Time) (token testToken) {
		body := fmt.Appendf(nil, `{"tenant":"acme","scopes":["read"],"expires":%q}`, expiry.Format(time.RFC3339))
		requireNoError(t, json.Unmarshal(anonymous.withToken(operatorToken).send(http.MethodPost, "/admin/tokens", body).requireStatus(http.StatusOK).body, &token))
		return token
	}
	anonymous.withToken(createToken(time.Now().Add(time.Hour))).get("labels").requireStatus(http.StatusOK)
	anonymous.withToken(createToken(time.Now().Add(-time.Minute))).get("labels").requireStatus(http.StatusUnauthorized, "expired")
	requireSubstring(t, "msg=audit actor=token:"+operatorToken.ID, cluster.Nodes[0].ReadLogTail(100))
}
