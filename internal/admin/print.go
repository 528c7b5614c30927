package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/ring/membership"
	"ringlog/internal/storage/verify"
	"ringlog/internal/tenant"
)

const (
	emptyCell = "-"
	// maxPrintedKeys bounds the unreferenced keys in the text form of a report.
	maxPrintedKeys = 10
)

// printTable aligns rows, and escapes the control characters in their cells.
func printTable(output io.Writer, rows [][]string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = strings.ReplaceAll(string(client.AppendEscaped(nil, cmp.Or(cell, emptyCell))), "\t", " ")
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	table.Flush()
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(size)) }

// PrintRing prints a summary, the nodes, and the partitions that lack a ready replica or, with showsAllPartitions, all.
func PrintRing(output io.Writer, cluster membership.ClusterStatus, showsAllPartitions bool) {
	var degradedCount, unavailableCount, drainingCount int
	partitionRows := [][]string{{"PARTITION", "QUORUM", "DRAINING", "REPLICAS"}}
	for _, partition := range cluster.Partitions {
		isDegraded := slices.Contains(partition.Ready[:], false)
		if !partition.HasQuorum {
			unavailableCount++
		} else if isDegraded {
			degradedCount++
		}
		if partition.Draining {
			drainingCount++
		}
		if isDegraded || showsAllPartitions {
			partitionRows = append(partitionRows, formatPartition(partition))
		}
	}
	fmt.Fprintf(output, "Cluster %s, ring version %d, controller %s\n", cluster.ClusterID, cluster.Version, cmp.Or(cluster.Controller, "unknown"))
	fmt.Fprintf(output, "%d partitions: %d without a quorum, %d with two ready replicas, %d draining\n",
		len(cluster.Partitions), unavailableCount, degradedCount, drainingCount)
	fmt.Fprintf(output, "Cluster version %d\n", cluster.GetClusterVersion())
	if slices.ContainsFunc(cluster.Nodes, func(node membership.NodeStatus) bool {
		return node.IsServing() && node.Versions.GetMax() > cluster.GetClusterVersion()
	}) {
		fmt.Fprintln(output, "An upgrade is in progress: once all nodes have the new release, run 'ringlog admin finalize-upgrade'")
	}
	if len(cluster.Placements) > 1 {
		fmt.Fprintf(output, "A ring change is in progress: %d placements are live\n", len(cluster.Placements))
	}
	nodeRows := [][]string{{"NODE", "ZONE", "ROLES", "HTTP", "STATE", "REPLICAS", "CPU", "MEMORY", "BACKLOG", "VERSIONS", "HEALTH"}}
	for _, node := range cluster.Nodes {
		nodeRows = append(nodeRows, formatNode(node))
	}
	fmt.Fprintln(output)
	printTable(output, nodeRows)
	if len(partitionRows) > 1 {
		fmt.Fprintln(output)
		printTable(output, partitionRows)
	}
}

func formatNode(node membership.NodeStatus) []string {
	var cpu, memory, backlog, health string
	if node.Reachable {
		cpu = fmt.Sprintf("%.0f%% of %d", 100*node.CPULoad, node.CPUCount)
		memory = formatBytes(node.MemoryBytes) + " of " + formatBytes(node.MemoryLimitBytes)
		backlog, health = formatBytes(node.BacklogBytes), "ready"
		if !node.Ready {
			health = "not ready: " + node.NotReadyReason
		}
	} else if node.IsServing() || node.ReplicaCount > 0 {
		health = "unreachable"
	}
	return []string{
		string(node.ID), node.Zone, node.Roles.String(), node.HTTPAddress, node.State.String(),
		strconv.Itoa(node.ReplicaCount), cpu, memory, backlog, node.Versions.String(), health,
	}
}

func formatPartition(partition membership.PartitionStatus) []string {
	var replicas []string
	for rank, node := range partition.Replicas {
		switch {
		case partition.Lost[rank]:
			node += " (lost)"
		case !partition.Ready[rank]:
			node += " (not ready)"
		case partition.InSync[rank]:
			node += " (in sync)"
		}
		replicas = append(replicas, string(node))
	}
	answers := map[bool]string{true: "yes", false: "no"}
	return []string{fmt.Sprint(partition.ID), answers[partition.HasQuorum], answers[partition.Draining], strings.Join(replicas, ", ")}
}

// PrintFlushResult prints how many nodes flushed, and why the others did not.
func PrintFlushResult(output io.Writer, result FlushResult) {
	fmt.Fprintf(output, "Flushed %d nodes. Every acknowledged line is in the bucket.\n", result.FlushedNodeCount)
	for _, id := range slices.Sorted(maps.Keys(result.SkippedNodes)) {
		fmt.Fprintf(output, "Skipped %s: %s\n", id, result.SkippedNodes[id])
	}
}

// PrintReport prints the result of a verification.
func PrintReport(output io.Writer, report verify.Report) {
	copies := emptyCell
	if report.DistinctEntries > 0 {
		copies = fmt.Sprintf("%.3f", float64(report.StoredEntries)/float64(report.DistinctEntries))
	}
	printTable(output, [][]string{
		{"Tenants", fmt.Sprint(report.TenantCount)},
		{"Live objects", fmt.Sprintf("%d (%s), %d of them level-0", report.ObjectCount, formatBytes(report.StoredBytes), report.Level0ObjectCount)},
		{"Entries", fmt.Sprintf("%d (%s uncompressed)", report.DistinctEntries, formatBytes(report.RawBytes))},
		{"Stored copies per entry", copies},
		{"Unreferenced objects", fmt.Sprintf("%d (%s)", report.UnreferencedCount, formatBytes(report.UnreferencedBytes))},
		{"Problems", fmt.Sprint(report.ProblemCount)},
	})
	printList(output, "Unreferenced, awaiting deletion or being written:", report.UnreferencedKeys[:min(len(report.UnreferencedKeys), maxPrintedKeys)], report.UnreferencedCount)
	printList(output, "Problems:", report.Problems, report.ProblemCount)
	printList(output, "Not checked:", report.Limitations, int64(len(report.Limitations)))
}

func printList(output io.Writer, heading string, items []string, totalCount int64) {
	if totalCount == 0 {
		return
	}
	fmt.Fprintf(output, "\n%s\n  %s\n", heading, strings.Join(items, "\n  "))
	if omittedCount := totalCount - int64(len(items)); omittedCount > 0 {
		fmt.Fprintf(output, "  and %d more\n", omittedCount)
	}
}

// PrintTenant prints each limit of one tenant.
func PrintTenant(output io.Writer, described Tenant) {
	rows := [][]string{{"KEY", "VALUE", "SOURCE"}}
	limits, overrides := described.Limits.FormatValues(), described.Overrides.FormatValues()
	var structuredValues string
	for _, key := range slices.Sorted(maps.Keys(limits)) {
		source := "file or default"
		if overrides[key] != "" {
			source = "override"
		}
		// A structured value would widen the whole table.
		if key == "ingestion_rules" || key == "otlp_config" {
			structuredValues += fmt.Sprintf("\n%s: %s\n", key, limits[key])
			limits[key] = "(below)"
		}
		rows = append(rows, []string{key, limits[key], source})
	}
	printTable(output, rows)
	fmt.Fprint(output, structuredValues)
	fmt.Fprintf(output, "\nTenant %s writes to %d partitions.\n", described.ID, described.ShardSize)
	for _, cutoff := range described.Cutoffs {
		fmt.Fprintf(output, "Its lines of %s up to %s have expired under an earlier retention; see 'reset-cutoff'.\n",
			cutoff.Selector, formatTime(cutoff.Time))
	}
}

// PrintTenants prints the main limits of each tenant, after the defaults.
func PrintTenants(output io.Writer, list TenantList) {
	rows := [][]string{{"TENANT", "BASELINE", "RETENTION", "PARTITIONS", "OVERRIDES", "STATE"}}
	for _, described := range append([]Tenant{list.Default}, list.Tenants...) {
		rows = append(rows, []string{
			cmp.Or(described.ID, "(all others)"), formatBytes(int64(described.Limits.BaselineBytesPerSecond)) + "/s",
			described.Limits.Retention.String(), strconv.Itoa(described.ShardSize),
			strings.Join(slices.Sorted(maps.Keys(described.Overrides.FormatValues())), ","), described.State,
		})
	}
	printTable(output, rows)
	printUnreachableNodes(output, list.UnreachableNodes)
}

func printUnreachableNodes(output io.Writer, ids []model.NodeID) {
	if len(ids) > 0 {
		fmt.Fprintf(output, "\nThe list may be incomplete, since these nodes did not answer: %s\n", ids)
	}
}

// PrintTokens prints one row for each token.
func PrintTokens(output io.Writer, tokens []tenant.Token) {
	rows := [][]string{
		{"ID", "TENANT", "SCOPES", "CREATED", "REVOKED", "EXPIRES", "DESCRIPTION", "SELECTORS", "CREATOR"},
	}
	for _, token := range tokens {
		var scopes []string
		for _, scope := range token.Scopes {
			scopes = append(scopes, string(scope))
		}
		rows = append(rows, []string{
			token.ID, token.Tenant, strings.Join(scopes, ","), formatTime(token.Created), formatTime(token.Revoked), formatTime(token.Expires), token.Description,
			strings.Join(token.Selectors, " or "), token.CreatedBy,
		})
	}
	printTable(output, rows)
}

// formatTime returns "" for the zero time.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.Format(time.RFC3339)
}
