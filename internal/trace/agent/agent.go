// Package agent carries the calls of "verify --remote" to the machines on which "verify --serve" runs.
// Each call is a POST of a verify.Request, and its answer a verify.Response, both as gob.
package agent

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/gob"
	"io"
	"net/http"

	"instep/internal/trace/verify"
)

// path has the version of what is exchanged.
const path = "/v2/verify"

// maxRequest and maxRefusal bound the bytes that are read of each.
const (
	maxRequest = 16 << 20
	maxRefusal = 4 << 10
)

// Handler gives a replayer the calls that carry a bearer token.
func Handler(replayer *verify.Replayer, token string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in verify.Request
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "it serves another cluster, or has another secret", http.StatusUnauthorized)
		} else if r.Method != http.MethodPost || r.URL.Path != path {
			http.Error(w, "it runs another version of instep", http.StatusNotFound)
		} else if err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest)).Decode(&in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if out, err := replayer.Answer(r.Context(), in); err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		} else {
			_ = gob.NewEncoder(w).Encode(out) // a coordinator that hears nothing starts a new reading
		}
	})
}

// Caller calls the Handler at a URL, which is a scheme, an address and a port.
func Caller(client *http.Client, url, token string) verify.Caller {
	return func(ctx context.Context, in verify.Request) (out verify.Response, err error) {
		var body bytes.Buffer
		if err := gob.NewEncoder(&body).Encode(in); err != nil {
			return out, err
		}
		post, err := http.NewRequestWithContext(ctx, http.MethodPost, url+path, &body)
		if err != nil {
			return out, err
		}
		post.Header.Set("Authorization", "Bearer "+token)
		answer, err := client.Do(post)
		if err != nil {
			return out, err
		}
		defer func() { _ = answer.Body.Close() }()
		if answer.StatusCode != http.StatusOK {
			reason, _ := io.ReadAll(io.LimitReader(answer.Body, maxRefusal))
			return out, verify.Refusal(bytes.TrimSpace(reason))
		}
		err = gob.NewDecoder(answer.Body).Decode(&out)
		return out, err
	}
}
