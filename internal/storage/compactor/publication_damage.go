package compactor

import (
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// ErrPublicationDamaged means that a damaged level-0 object, ledger or marker has kept PublishFlushed from publishing some lines.
// Their tenants are unknown, and no manifest shows that it lacks them.
var ErrPublicationDamaged = errors.New("damage keeps lines unpublished")

// markPublicationDamage wraps err in ErrPublicationDamaged if it shows damage.
func markPublicationDamage(err error) error {
	if catalog.IsDamage(err) || errors.Is(err, block.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrPublicationDamaged, err)
	}
	return err
}
