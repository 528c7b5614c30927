package main

import (
	"cmp"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/httpserver"
	"ringlog/internal/sched"
)

func newObjstoreCommand() *cobra.Command {
	var config objstore.Config
	var address, credentialsFile string
	command := &cobra.Command{
		Use:   "objstore",
		Short: "Run the simulated object store: an S3-compatible server on a directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			credentialsFile = cmp.Or(credentialsFile, filepath.Join(config.DataDirectory, "credentials"))
			if config.KeyPair, err = objstore.LoadOrCreateKeyPair(credentialsFile); err != nil {
				return err
			}
			server, err := objstore.Open(config)
			if err != nil {
				return err
			}
			defer server.Close()
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			logger.Info("object store is ready", "address", listener.Addr(), "bucket", config.BucketName, "credentials_file", credentialsFile)
			go sched.AdaptProcessorCount(command.Context())
			return httpserver.Serve(command.Context(), listener, server, logger)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "./data/objstore", "directory that holds the objects")
	flags.StringVar(&address, "http-addr", "127.0.0.1:9000", "address to listen on")
	flags.StringVar(&config.BucketName, "bucket-name", objstore.DefaultBucketName, "name of the bucket")
	flags.StringVar(&credentialsFile, "credentials-file", "",
		"AWS credentials file with the accepted key pair, generated if missing (default DATA-DIR/credentials)")
	flags.AddGoFlagSet(config.Faults.NewFlagSet())
	return command
}
