package ingester

import "context"

// EraseRecords flushes the records that the node holds, and returns when no file of the WAL has one of them, or an earlier one.
func (i *Ingester) EraseRecords(ctx context.Context) error { return i.log.Erase(ctx, i.Flush) }
