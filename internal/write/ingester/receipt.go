package ingester

import "ringlog/internal/model"

// AddReceipt calls replica.Replica.AddReceipt, if the node has a replica of the receipt's partition.
func (i *Ingester) AddReceipt(receipt model.CommitReceipt) {
	if p, _ := i.findPartition(receipt.Partition); p != nil {
		p.withLock(func() { p.replica.AddReceipt(receipt) })
	}
}
