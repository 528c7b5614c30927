package tenant

import (
	"fmt"
	"strings"
	"testing"
)

// formatSections returns a file in which tenant-N has the baseline N+1, on line N+2.
func formatSections(tenantCount int) string {
	var content strings.Builder
	content.WriteString("tenants:\n")
	for index := range tenantCount {
		fmt.Fprintf(&content, "  tenant-%d: &section-%d {baseline_bytes_per_second: %d}\n", index, index, index+1)
	}
	return content.String()
}

func TestSectionsAreDecodedAcrossChunks(t *testing.T) {
	const tenantCount = 3 * sectionsPerChunk
	for name, suffix := range map[string]string{"alias": "  last: *section-0\n", "merge key": "  <<: {last: *section-0, tenant-1: *section-0}\n"} {
		file, err := ParseFile([]byte(formatSections(tenantCount) + suffix))
		if err != nil || len(file.Tenants) != tenantCount+1 || file.Tenants["last"].BaselineBytesPerSecond != 1 {
			t.Fatalf("%s: error %v and %d tenants; expected %d, and a baseline of 1 for the last", name, err, len(file.Tenants), tenantCount+1)
		}
		for index := range tenantCount {
			if actual := file.Tenants[ID(fmt.Sprint("tenant-", index))].BaselineBytesPerSecond; actual != Quantity(index+1) {
				t.Errorf("%s: tenant-%d has the baseline %v; expected %d", name, index, actual, index+1)
			}
		}
	}
	for suffix, expected := range map[string]string{
		"  tenant-0: {}\n":     `line 194: mapping key "tenant-0" already defined at line 2`,
		"  last: {other: 1}\n": `line 194: unknown key "other"`,
	} {
		if _, err := ParseFile([]byte(formatSections(tenantCount) + suffix)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v; expected %q", err, expected)
		}
	}
}

func BenchmarkParseFileOf30000Tenants(b *testing.B) {
	content := []byte(formatSections(30_000))
	for b.Loop() {
		if _, err := ParseFile(content); err != nil {
			b.Fatal(err)
		}
	}
}
