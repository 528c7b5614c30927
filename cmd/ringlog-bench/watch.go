package main

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ringlog/internal/bench"
	"ringlog/internal/bench/machine"
	"ringlog/internal/client"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch DIRECTORY ROLE-INDEX",
		Short: "Record the use of this machine and of its server until interrupted, for the report",
		Long: "watch writes DIRECTORY/ROLE-INDEX" + machine.FileSuffix + ". ROLE is node, store or generator. It needs Linux, " +
			"and a node's operator token in $RINGLOG_TOKEN.",
		Example: "  ringlog-bench watch results node-3 --url http://127.0.0.1:3100",
		Args:    cobra.ExactArgs(2),
	}
	serverURL := command.Flags().String("url", "", "`URL` of the server on this machine, if it has one")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var server *client.Client
		if *serverURL != "" {
			if server, err = client.New(client.Config{URL: *serverURL, Token: os.Getenv("RINGLOG_TOKEN")}); err != nil {
				return err
			}
		}
		isNode := server != nil && strings.HasPrefix(arguments[1], bench.RoleNode+"-")
		return machine.Watch(command.Context(), filepath.Join(arguments[0], arguments[1]+machine.FileSuffix), server, isNode)
	}
	return command
}

// readMachineRecords reads the files among paths that the watch command has written, and returns the other paths.
func readMachineRecords(paths []string) (records []*machine.Record, otherPaths []string, _ error) {
	for _, path := range paths {
		if !strings.HasSuffix(path, machine.FileSuffix) {
			otherPaths = append(otherPaths, path)
			continue
		}
		record, err := machine.ReadRecord(path)
		if err != nil {
			return nil, nil, err
		}
		records = append(records, record)
	}
	return records, otherPaths, nil
}
