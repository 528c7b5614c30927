package main

import (
	"io"
	"strings"
	"testing"
)

func TestShellCompletion(t *testing.T) {
	// The completion scripts call the hidden command __complete.
	for arguments, expected := range map[string]string{
		"completion bash":               "__start_ringlog",
		"completion zsh":                "#compdef ringlog",
		"completion fish":               "complete -c ringlog",
		"completion powershell":         "Register-ArgumentCompleter",
		"__complete ta":                 "tail\t",
		"__complete tail --del":         "--delay\t",
		"__complete tail --output ":     "text\nraw\njson\ncsv\n:4\n",
		"__complete query --direction ": "backward\nforward\n:4\n",
	} {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Split(arguments, " "))
		if err := root.Execute(); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("ringlog %s: expected %q, actual %.300q with error %v", arguments, expected, output.String(), err)
		}
	}
}
