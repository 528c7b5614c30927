package model

// A pack is a level-0 object that replaces others; see replica/pack.go. Each packing has a block of sequences, and numbers its packs
// from the start of that block. The write that adds the replaced objects to the ledger also adds the rest of the block. The ledger
// alone therefore names the packs that must exist, and its ranges join again when those are published.
const (
	// firstPackSequence exceeds the sequences of flushes of small tenants.
	firstPackSequence = LargeTenantSequence / 2
	// PackBlockSize exceeds the number of packs of one packing. It divides firstPackSequence.
	PackBlockSize = 10_000
)

// IsPack reports whether the level-0 object id is a pack.
func (id ID) IsPack() bool {
	return id.Sequence >= firstPackSequence && id.Sequence < LargeTenantSequence
}

// NewPackBlock returns the IDs of the packing of writer with index packingIndex.
func NewPackBlock(writer Incarnation, packingIndex uint64) IDRange {
	from := firstPackSequence + packingIndex*PackBlockSize
	return IDRange{Writer: writer, From: from, To: from + PackBlockSize}
}

// ListRequiredPacks returns the packs that ledger lacks, although they hold entries of objects that it lists. If there is none, the
// manifests cover all objects of ledger.
func ListRequiredPacks(ledger IDSet) IDSet {
	var required IDSet
	for _, ids := range ledger {
		blockStart := ids.From - ids.From%PackBlockSize
		if ids.first().IsPack() && ids.From > blockStart && ids.To >= blockStart+PackBlockSize {
			required = append(required, IDRange{Writer: ids.Writer, From: blockStart, To: ids.From})
		}
	}
	return required.Subtract(ledger)
}
