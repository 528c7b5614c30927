package main

import (
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/localcluster/clustertest"
)

func TestGetFileLabels(t *testing.T) {
	cases := []struct {
		path     string
		flags    []string
		expected string
	}{
		{"-", nil, `{job="stdin"}`},
		{"/var/log/app.log.gz", nil, `{filename="/var/log/app.log.gz", job="app"}`},
		{".log", nil, `{filename=".log", job=".log"}`},
		{"a\xff.txt", nil, "{filename=\"a\uFFFD.txt\", job=\"a\uFFFD\"}"},
		{"app.log", []string{`job=a="b",c`, "filename=", "env=prod"}, `{env="prod", job="a=\"b\",c"}`},
	}
	for _, c := range cases {
		overrides, err := parseLabelFlags(c.flags)
		if actual := getFileLabels(c.path, overrides).String(); actual != c.expected || err != nil {
			t.Errorf("labels of %q with %q are %s, error %v; expected %s", c.path, c.flags, actual, err, c.expected)
		}
	}
}

func TestClientErrorsNameTheCause(t *testing.T) {
	t.Setenv("RINGLOG_URL", "http://"+clustertest.FindFreeAddress(t))
	directory := t.TempDir()
	for expected, arguments := range map[string][]string{
		"start a cluster with 'ringlog cluster'": {"push"},
		"missing.log: no such file":              {"push", "-", filepath.Join(directory, "missing.log")},
		"is a directory":                         {"push", directory},
		`invalid --label "1a=b"`:                 {"push", "--label", "1a=b"},
		"expected one query in quotes":           {"query", "{a=", `"b"}`},
		`invalid --since "soon"`:                 {"query", "{}", "--since", "soon"},
		`invalid --from "noon"`:                  {"query", "{}", "--from", "noon"},
		"is after --to":                          {"query", "{}", "--from", "1h", "--to", "2h"},
		`invalid --direction "up"`:               {"query", "{}", "--direction", "up"},
		`invalid output format "xml"`:            {"query", "{}", "--output", "xml"},
	} {
		command := newRootCommand()
		command.SetArgs(arguments)
		command.SetIn(strings.NewReader("line\n"))
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v; expected one with %q", arguments, err, expected)
		}
	}
}
