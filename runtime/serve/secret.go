package serve

import (
	"context"
	"net/http"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// handleSecret adds the paths by which the tool gives this host's machine a new secret.
func (s *server) handleSecret(mux *http.ServeMux) error {
	key, err := admin.NewSecretKey()
	if err != nil {
		return err
	}
	mux.Handle("GET "+admin.SecretKeyPath, endpoint(func(context.Context, struct{}) ([]byte, error) { return key.Public(), nil }))
	mux.Handle("POST "+admin.SecretPath, endpoint(func(_ context.Context, c admin.SecretChange) (bool, error) {
		secret, err := key.Open(s.machine.Cluster, c)
		if err != nil {
			return false, err
		}
		// Links, hints and this endpoint follow the file.
		_, err = s.machine.Edit(func(file *deploy.Cluster) error { return file.TakeSecret(secret, c.Stage) })
		s.streams.review(s.machine.Cluster)
		return err == nil, err
	}))
	return nil
}
