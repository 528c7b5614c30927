package test

import (
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestAdministratorManagesOnlyTokensWithinItsAccess(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	anonymous := cluster.getClient(t, 1, "acme")
	runAs := func(caller testToken, arguments ...string) adminResult {
		t.Helper()
		return cluster.runRinglog(t, append([]string{"token", "--token", caller.Credential}, arguments...)...)
	}
	createAs := func(caller testToken, arguments ...string) testToken {
		t.Helper()
		return decodeOutput[testToken](runAs(caller, append([]string{"create", "--json"}, arguments...)...))
	}
	owner, foreign := anonymous.createToken("acme", "read", "write", "tokens"), anonymous.createToken(
		"other",
		"read",
		"tokens",
	)
	operator := anonymous.createToken("", "operator")
	agent := createAs(owner, "--scope=write")
	lead := createAs(owner, "--scope=read,tokens", `--selector={team="red"}`, `--selector={team="blue", env="dev"}`,
		"--expires=2h")
	anonymous.withToken(agent).push(newStream(labels{"team": "red", "env": "prod"}, baseTime, "red prod"),
		newStream(labels{"team": "red", "env": "dev"}, baseTime,
			"red dev"), newStream(labels{"team": "blue", "env": "prod"}, baseTime, "blue prod"))

	inherited := createAs(lead, "--scope=read", "--expires=1h")
	narrowed := createAs(lead, "--scope=read", "--expires=1h", `--selector={env="prod", team="red"}`)
	requireEqual(t, []string{"red dev", "red prod"}, anonymous.withToken(inherited).queryLines(`{team=~".+"}`))
	requireEqual(t, []string{"red prod"}, anonymous.withToken(narrowed).queryLines(`{team=~".+"}`))

	for arguments, expected := range map[string]string{
		"--scope=write --expires=1h":                                                `scopes has "write"`,
		"--scope=operator --expires=1h":                                             `scopes has "operator"`,
		"--scope=read":                                                              "expires must be set",
		"--scope=read --expires=3h":                                                 "expires must be set",
		`--scope=read --expires=1h --selector={team="blue"}`:                        "all matchers of one",
		`--scope=read --expires=1h --selector={team=~"red|.+"}`:                     "all matchers of one",
		`--scope=read --expires=1h --selector={team="red"} --selector={env="prod"}`: "all matchers of one",
		"--scope=read --expires=1h --selector={}":                                   "has no matcher",
	} {
		runAs(lead, append([]string{"create"}, strings.Fields(arguments)...)...).requireExit(1, expected)
	}
	sendCreation := func(client apiClient, body string) response {
		return client.send(http.MethodPost, lokiAPIPath+"tokens", []byte(body))
	}
	sendCreation(anonymous.withToken(owner),
		`{"tenant":"other","scopes":["read"]}`).requireStatus(http.StatusForbidden, `belongs to "acme"`)
	sendCreation(anonymous.withToken(owner),
		`{"scopes":["read"],"created_by":"a"}`).requireStatus(http.StatusBadRequest, "created_by")
	sendCreation(anonymous.withToken(owner), `{"scopes":[]}`).requireStatus(http.StatusBadRequest, "scopes")
	sendCreation(anonymous.withToken(lead),
		`{"scopes":["read"],"selectors":[]}`).requireStatus(http.StatusForbidden, "selector")
	sendCreation(anonymous.withToken(owner).withLabelPolicy("acme", `{team="red"}`),
		`{"scopes":["read"]}`).requireStatus(http.StatusForbidden)
	sendCreation(anonymous.withToken(inherited),
		`{"scopes":["read"]}`).requireStatus(http.StatusForbidden, "scope tokens")
	sendCreation(anonymous, `{"scopes":["read"]}`).requireStatus(http.StatusUnauthorized)
	anonymous.withToken(owner).send(http.MethodGet, "/admin/tokens", nil).requireStatus(http.StatusForbidden)

	listIDs := func(caller testToken) (ids []string) {
		for _, token := range decodeOutput[[]testToken](runAs(caller, "list", "--json")) {
			ids = append(ids, token.ID)
		}
		return ids
	}
	requireEqual(t, []string{owner.ID, agent.ID, lead.ID, inherited.ID, narrowed.ID}, listIDs(owner))
	requireEqual(t, []string{lead.ID, inherited.ID, narrowed.ID}, listIDs(lead))
	for _, token := range []testToken{owner, agent, foreign, operator, {ID: "unknown"}} {
		runAs(lead, "revoke", token.ID).requireExit(1, "no token has this ID")
	}
	runAs(lead, "revoke", narrowed.Credential).requireExit(0, narrowed.ID)
	anonymous.withToken(narrowed).get("labels").requireStatus(http.StatusUnauthorized, "revoked")
	runAs(owner, "list").requireExit(0, "token:"+lead.ID, `{team="red"} or {team="blue", env="dev"}`)
	cluster.runAdmin(t, "audit", "--tenant=acme", "--actor=token:"+lead.ID).
		requireExit(0, inherited.ID, "DELETE /loki/api/v1/tokens")
}
