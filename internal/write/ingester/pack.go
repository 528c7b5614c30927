package ingester

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// PackStorage does the work of a replica.Packer. *compactor.Compactor implements it.
type PackStorage interface {
	Pack(ctx context.Context, request replica.PackRequest) ([]model.Level0Object, error)
	ReleasePacked(ctx context.Context, request replica.PackRequest, packCount int) error
	CommitSections(ctx context.Context, objects []model.Level0Object) error
}

// Pack implements replica.Packer.
func (p *partition) Pack(request replica.PackRequest, done func([]model.Level0Object, error)) {
	runOperation(p, "pack", publishTimeout, func(ctx context.Context) ([]model.Level0Object, error) {
		return p.ingester.config.PackStorage.Pack(ctx, request)
	}, done)
}

// ReleasePacked implements replica.Packer.
func (p *partition) ReleasePacked(request replica.PackRequest, packCount int, done func(error)) {
	runAction(p, "pack", publishTimeout, func(ctx context.Context) error {
		return p.ingester.config.PackStorage.ReleasePacked(ctx, request, packCount)
	}, done)
}

// CommitSections implements replica.Packer.
func (p *partition) CommitSections(objects []model.Level0Object, done func(error)) {
	runAction(p, "publish", publishTimeout, func(ctx context.Context) error {
		return p.announcePublication(ctx, p.ingester.config.PackStorage.CommitSections(ctx, objects))
	}, done)
}
