package test

import "testing"

func TestDeploymentFilesAgreeWithEachOther(t *testing.T) {
	for _, redirection := range findInFile(t, "../deploy/README.md", `(?m) > [\w.-]+$`) {
		secretName := redirection[len(" > "):]
		findInFile(t, "../.gitignore", `(?m)^`+secretName+`$`)
		findInFile(t, "../deploy/Dockerfile.dockerignore", `(?m)/`+secretName+`$`)
	}
	// No example sends a token without TLS.
	findInFile(t, "../deploy/kubernetes/statefulset.yaml", `(?s)--tls-cert-file.*--tls-key-file.*scheme: HTTPS`)
	findInFile(t, "../deploy/systemd/ringlog.service", `(?s)--tls-cert-file.*--tls-key-file`)
	findInFile(t, "../deploy/README.md", `scheme: https`)
	for _, path := range []string{"../deploy/README.md", "../docs/clients.md", "../docs/json-inputs.md"} {
		for _, scheme := range findInFile(t, path, `https?://(ringlog|NODE)`) {
			requireEqual(t, "https", scheme[:len("https")])
		}
	}
	findInFile(t, "../deploy/kubernetes/statefulset.yaml", `preStop:\s+sleep:`)
	requireEqual(t, []string{"User=ringlog"}, findInFile(t, "../deploy/systemd/ringlog.service", `(?m)^\w*User=.*`))
	findInFile(t, "../deploy/systemd/sysusers.conf", `(?m)^u ringlog `)
}
