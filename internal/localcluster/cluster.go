// Package localcluster runs one object store and several nodes as child processes on this machine.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"ringlog/internal/atomicfile"
)

// Config describes a local cluster.
type Config struct {
	// Executable is the path of the ringlog binary.
	Executable    string
	DataDirectory string
	NodeCount     int
	// LateNodeCount is the number of the last nodes that Start only plans. StartProcesses adds them to the cluster.
	LateNodeCount int
	// BasePort is the first of 2*NodeCount+1 ports: HTTP of each node, RPC of each node, then the object store.
	BasePort int
	// ConfigFile and MemoryLimit are passed to each node, unless they are empty.
	ConfigFile, MemoryLimit string
	ObjstoreLatency         time.Duration
	// ExternalBucket, unless it is nil, replaces the object store process.
	ExternalBucket *ExternalBucket
	// ServeArguments are appended to the arguments of each node.
	ServeArguments []string
	// HasLinks sets Cluster.Links.
	HasLinks bool
	// NodeEnvironment holds further environment variables of each node, as NAME=VALUE.
	NodeEnvironment []string
	// Logger reports processes that exit unexpectedly. The default is slog.Default().
	Logger *slog.Logger
}

// ExternalBucket is a bucket on an S3 server that the cluster does not run.
type ExternalBucket struct {
	URL, CredentialsFile string
}

// Cluster is a running local cluster. Its JSON encoding is the content of cluster.json.
type Cluster struct {
	// Objstore is nil if the cluster uses an ExternalBucket.
	Objstore        *Process   `json:"objstore"`
	Nodes           []*Process `json:"nodes"`
	BucketURL       string     `json:"bucket_url"`
	CredentialsFile string     `json:"credentials_file"`
	Links           *Links     `json:"-"`

	descriptionPath string
	stopLinks       func() // nil without Links
}

// Start starts the processes, waits until every node is ready, and writes cluster.json in the data directory. The
// processes run until Stop is called; ctx only limits the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := planCluster(config)
	if err != nil {
		return nil, err
	}
	if err := CheckPorts(config.BasePort, config.NodeCount); err != nil {
		return nil, err
	}
	warnOfUnstartedNodes(config)
	if config.HasLinks {
		err = cluster.addLinks(config)
	}
	if err == nil {
		err = cluster.startProcesses(ctx, config.NodeCount-config.LateNodeCount)
	}
	if err != nil {
		cluster.stopProcesses()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) addLinks(config Config) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	c.stopLinks = cancel
	if c.Links, err = startLinks(ctx, config); err != nil {
		return err
	}
	for index, node := range c.Nodes {
		node.Argv = append(node.Argv, "--advertise-addr", c.Links.addresses[index])
	}
	return nil
}

// warnOfUnstartedNodes reports a data directory that a cluster with more nodes has used.
func warnOfUnstartedNodes(config Config) {
	count := config.NodeCount
	for ; ; count++ {
		if _, err := os.Stat(filepath.Join(config.DataDirectory, formatNodeID(count))); err != nil {
			break
		}
	}
	if count > config.NodeCount {
		cmp.Or(config.Logger, slog.Default()).Warn(fmt.Sprintf("the data directory has %d nodes, but --nodes is %d; "+
			"pass --nodes %[1]d unless 'ringlog admin remove-node' removed the others, or partitions may lack a quorum", count, config.NodeCount))
	}
}

func (c *Cluster) startProcesses(ctx context.Context, nodeCount int) error {
	// The object store locks its directory, so no other cluster is using the data directory once it is ready.
	if c.Objstore != nil {
		if err := StartProcesses(ctx, c.Objstore); err != nil {
			return err
		}
	}
	if err := c.removeDescription(); err != nil {
		return err
	}
	if err := StartProcesses(ctx, c.Nodes[:nodeCount]...); err != nil {
		return err
	}
	description, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(c.descriptionPath, append(description, '\n'))
}

func (c *Cluster) removeDescription() error {
	if err := os.Remove(c.descriptionPath); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// GetNodeURLs returns the base URL of each node.
func (c *Cluster) GetNodeURLs() []string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.HTTPURL)
	}
	return urls
}

// Stop removes cluster.json, stops the nodes, then stops the object store.
func (c *Cluster) Stop() error {
	defer c.stopProcesses()
	return c.removeDescription()
}

func (c *Cluster) stopProcesses() {
	if c.stopLinks != nil {
		defer c.stopLinks()
	}
	if c.Objstore != nil {
		defer c.Objstore.Stop()
	}
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(node.Stop)
	}
	group.Wait()
}
