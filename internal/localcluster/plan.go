package localcluster

import (
	"fmt"
	"path/filepath"
	"strconv"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

const (
	descriptionFileName = "cluster.json"
	zoneCount           = 3
)

func formatNodeID(index int) string { return fmt.Sprintf("node-%d", index) }

// planCluster returns the processes of config with their arguments, and starts none.
func planCluster(config Config) (*Cluster, error) {
	if config.NodeCount < model.ReplicaCount {
		return nil, fmt.Errorf("--nodes is %d; a cluster needs at least %d, one for each replica", config.NodeCount, model.ReplicaCount)
	}
	// Each argv must work from any working directory.
	if err := makePathsAbsolute(&config.Executable, &config.DataDirectory, &config.ConfigFile); err != nil {
		return nil, err
	}
	cluster := &Cluster{descriptionPath: filepath.Join(config.DataDirectory, descriptionFileName)}
	if external := config.ExternalBucket; external != nil {
		cluster.BucketURL, cluster.CredentialsFile = external.URL, external.CredentialsFile
	} else {
		cluster.CredentialsFile = filepath.Join(config.DataDirectory, "credentials")
		cluster.Objstore = config.planProcess("objstore", "objstore", config.BasePort+2*config.NodeCount,
			"--credentials-file", cluster.CredentialsFile, "--latency", config.ObjstoreLatency.String())
		cluster.BucketURL = bucket.FormatURL(objstore.DefaultBucketName, cluster.Objstore.HTTPURL)
	}
	for index := range config.NodeCount {
		cluster.Nodes = append(cluster.Nodes, config.planNode(index, cluster.BucketURL, cluster.CredentialsFile))
	}
	return cluster, nil
}

// makePathsAbsolute replaces each path that is not empty.
func makePathsAbsolute(paths ...*string) error {
	for _, path := range paths {
		if *path == "" {
			continue
		}
		absolutePath, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolutePath
	}
	return nil
}

func (c *Config) planNode(index int, bucketURL, credentialsFile string) *Process {
	id := formatNodeID(index)
	arguments := []string{
		"--local-cluster",
		"--node-id", id,
		"--zone", fmt.Sprintf("zone-%c", 'a'+index%zoneCount),
		"--rpc-addr", formatAddress(c.BasePort + c.NodeCount + index),
		"--expected-nodes", strconv.Itoa(c.NodeCount - c.LateNodeCount),
		"--bucket", bucketURL,
		"--bucket-credentials-file", credentialsFile,
	}
	if c.ConfigFile != "" {
		arguments = append(arguments, "--config", c.ConfigFile)
	}
	if c.MemoryLimit != "" {
		arguments = append(arguments, "--memory-limit", c.MemoryLimit)
	}
	node := c.planProcess(id, "serve", c.BasePort+index, append(arguments, c.ServeArguments...)...)
	node.environment = c.NodeEnvironment
	return node
}

func (c *Config) planProcess(id, subcommand string, httpPort int, arguments ...string) *Process {
	directory, address := filepath.Join(c.DataDirectory, id), formatAddress(httpPort)
	argv := append([]string{c.Executable, subcommand, "--data-dir", directory, "--http-addr", address}, arguments...)
	return &Process{ID: id, Argv: argv, HTTPURL: "http://" + address, DataDirectory: directory, logger: c.Logger}
}
