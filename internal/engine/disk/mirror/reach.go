package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"io/fs"

	"instep/internal/engine/process/admin"
)

// FilesAt gives the Files of the machine that has some hosts, through the first of those that answers.
func FilesAt(ctx context.Context, client *admin.Client, hosts []int) fs.FS {
	return RemoteFiles(ctx, PosterTo(client, hosts))
}

// PosterTo posts to the first of a machine's hosts that answers.
func PosterTo(client *admin.Client, hosts []int) Poster {
	return func(ctx context.Context, request json.RawMessage, answer *bytes.Buffer) (err error) {
		for _, host := range hosts {
			answer.Reset()
			if err = client.Post(ctx, host, FilesPath, request, answer); err == nil {
				return nil
			}
		}
		return err
	}
}
