package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// Handler serves the paths under Prefix: it takes other hosts' logs, and gives out those and the host's own.
// The caller checks the token.
func (k *Keeper) Handler() http.Handler {
	mux := http.NewServeMux()
	files := shelf{k.cluster, k.host}
	mux.Handle(streamPath, endpoint(k.stream))
	mux.Handle(statePath, endpoint(func(w http.ResponseWriter, _ *http.Request, id LogID) error {
		return json.NewEncoder(w).Encode(k.state(id))
	}))
	mux.Handle(filePath, endpoint(func(_ http.ResponseWriter, r *http.Request, in fileRange) error {
		return k.takeFile(in.LogID, in.Name, r.Body, r.ContentLength)
	}))
	mux.Handle(trimPath, endpoint(func(_ http.ResponseWriter, _ *http.Request, in trimming) error {
		k.trim(in)
		return nil
	}))
	mux.Handle(releasePath, endpoint(func(_ http.ResponseWriter, _ *http.Request, kept LogID) error {
		return k.release(kept)
	}))
	mux.Handle(holdingsPath, endpoint(func(w http.ResponseWriter, _ *http.Request, host int) error {
		held, _ := files.holdings(host) // only a holder elsewhere can fail
		return json.NewEncoder(w).Encode(held)
	}))
	mux.Handle(witnessPath, endpoint(func(w http.ResponseWriter, _ *http.Request, _ struct{}) error {
		return answer(w, files.witness(), nil)
	}))
	mux.Handle(readPath, endpoint(func(w http.ResponseWriter, _ *http.Request, in fileRange) error {
		data, err := files.read(in)
		return answer(w, data, err)
	}))
	mux.Handle(blocksPath, endpoint(func(w http.ResponseWriter, _ *http.Request, in logPlace) error {
		piece, err := files.blocks(in)
		if piece.More {
			w.Header().Set(moreHeader, "true")
		}
		return answer(w, piece.Blocks, err)
	}))
	return mux
}

// endpoint serves a function of the request's argument.
func endpoint[In any](serve func(http.ResponseWriter, *http.Request, In) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.Unmarshal([]byte(r.Header.Get(argumentHeader)), &in); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if err := serve(w, r, in); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	}
}

// answer sends data, unless there is an error to return.
func answer(w http.ResponseWriter, data []byte, err error) error {
	if err == nil {
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = w.Write(data) // the caller sees a broken answer
	}
	return err
}

// stream answers with what the keeper holds of a log. The connection then carries the log one way, and beats the other.
func (k *Keeper) stream(w http.ResponseWriter, _ *http.Request, id LogID) error {
	if id.Host < 0 || id.Host >= len(k.cluster.Hosts) {
		return errors.New("the cluster has no such log")
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	in := k.admit(id, conn)
	if in == nil {
		return nil
	}
	defer k.dismiss(in)
	go k.flushLost(id)
	held, _ := json.Marshal(in.resume()) // its types cannot fail
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(held), held); err == nil {
		k.report(id, in.receive())
	}
	return nil
}
