package api

import (
	"context"
	"net/http"
	"sync"

	"ringlog/internal/admin"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/verify"
	"ringlog/internal/tenant"
)

// Storage is what the operator endpoints need to inspect and repair the bucket.
type Storage interface {
	// Verify reads every live object of the bucket.
	Verify(ctx context.Context, reportProgress func(verify.Progress)) (verify.Report, error)
	// FindDamagedObject fails unless key names a live data object that is missing or corrupt.
	FindDamagedObject(ctx context.Context, key string) (*repair.DamagedObject, error)
	// Rebuild replaces the manifest or ledger key.
	Rebuild(ctx context.Context, key string) error
}

func (s *server) registerStorageRoutes() {
	running := &verifications{storage: s.Node}
	s.handleOperator("POST /admin/verify", running.serveVerify, "id")
	s.handleOperator("GET /admin/verify/progress", running.serveProgress, "id")
	s.handleOperator("POST /admin/objects/abandon", s.serveObjectAbandonment, "key", admin.ConfirmParameter)
	s.handleOperator("POST /admin/objects/rebuild", s.serveRebuild, "key", admin.ConfirmParameter)
}

// verifications runs verifications, and reports their progress to the clients that started them.
type verifications struct {
	storage Storage
	// progressByID maps the parameter "id" of each running verification to its verify.Progress.
	progressByID sync.Map
}

func (v *verifications) serveVerify(writer http.ResponseWriter, request *http.Request) error {
	id := request.URL.Query().Get("id")
	defer v.progressByID.Delete(id)
	report, err := v.storage.Verify(request.Context(), func(progress verify.Progress) { v.progressByID.Store(id, progress) })
	if err != nil {
		return err
	}
	return writeJSON(writer, request, report)
}

// serveProgress answers with zeros unless the verification is running and has finished a tenant.
func (v *verifications) serveProgress(writer http.ResponseWriter, request *http.Request) error {
	stored, _ := v.progressByID.Load(request.URL.Query().Get("id"))
	progress, _ := stored.(verify.Progress)
	return writeJSON(writer, request, progress)
}

func (s *server) serveRebuild(writer http.ResponseWriter, request *http.Request) error {
	key := request.URL.Query().Get("key")
	consequences, err := repair.DescribeRebuild(key)
	if err != nil {
		return err
	}
	if !isConfirmed(request) {
		return tenant.NewUnconfirmedError("%s", consequences)
	}
	s.Logger.Warn("an operator is rebuilding an object", "key", key)
	if err := s.Node.Rebuild(request.Context(), key); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) serveObjectAbandonment(writer http.ResponseWriter, request *http.Request) error {
	object, err := s.Node.FindDamagedObject(request.Context(), request.URL.Query().Get("key"))
	if err != nil {
		return err
	}
	if !isConfirmed(request) {
		return tenant.NewUnconfirmedError("%v. Once it is abandoned, it is deleted, and searches answer without %s", object.Damage, object.Content)
	}
	if err := object.Abandon(request.Context()); err != nil {
		return err
	}
	s.Logger.Warn("an operator abandoned an object", "damage", object.Damage, "content", object.Content)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
