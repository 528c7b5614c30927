package distributor

import (
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/push"
)

func TestExemptionFromAnExpiryKeepsAStoredIdentity(t *testing.T) {
	c, now := startCluster(t, 3), time.Now()
	expiry := model.Deletion{Query: `{app="a"}`, TimeRange: model.TimeRange{Min: model.AllTime.Min, Max: now.UnixNano()}, ArrivalEnd: now.Add(time.Hour).UnixMicro()}
	for _, node := range c.nodes {
		node.config.GetExpiryDeletions = func(string) model.Deletions { return model.Deletions{expiry} }
	}
	readEntries := func() (entries []model.Entry) {
		var sources []block.Source
		for _, stored := range c.getStored() {
			sources = append(sources, block.NewRecordSource(stored.Payload))
		}
		c.visitEntries(sources, func(entry model.Entry) { entries = append(entries, entry) })
		return entries
	}
	importLine := func(line string, metadata ...model.Label) {
		var batch client.Batch
		batch.StartStream([]byte(expiry.Query))
		batch.AddEntry(now.UnixNano(), []byte(line), metadata...)
		request := newRequest(batch.Encode())
		request.Format, request.Encoding = push.LokiImport, push.Snappy
		_, err := c.getMembers()[0].Push(t.Context(), request)
		checkNoError(t, err)
	}
	importLine("resent")
	identity := model.Label{Name: model.StoredIdentityName, Value: model.StoredIdentity{Origin: readEntries()[0].Origin}.String()}
	importLine("resent", identity)
	importLine("lost with its only replica", identity)
	entries := readEntries()
	checkEqual(t, 2, len(entries))
	for _, entry := range entries {
		checkEqual(t, expiry.ArrivalEnd, entry.GetLastArrival())
	}
}
