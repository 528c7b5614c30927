package test

import "testing"

func TestDeploymentFilesAgreeWithEachOther(t *testing.T) {
	for _, redirection := range findInFile(t, "../deploy/README.md", `(?m) > [\w.-]+$`) {
		secretName := redirection[len(" > "):]
		findInFile(t, "../.gitignore", `(?m)^`+secretName+`$`)
		findInFile(t, "../deploy/Dockerfile.dockerignore", `(?m)/`+secretName+`$`)
	}
	findInFile(t, "../deploy/kubernetes/tls/kustomization.yaml", `(?s)--tls-cert-file.*readinessProbe/httpGet/scheme, value: HTTPS`)
	findInFile(t, "../deploy/kubernetes/statefulset.yaml", `preStop:\s+sleep:`)
	requireEqual(t, []string{"User=ringlog"}, findInFile(t, "../deploy/systemd/ringlog.service", `(?m)^\w*User=.*`))
	findInFile(t, "../deploy/systemd/sysusers.conf", `(?m)^u ringlog `)
}
