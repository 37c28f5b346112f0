package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"instep/internal/engine/process/deploy"
)

// target gives the file that a backup of this name is to become, which for a link is the file behind it.
// In the cluster's folder a backup may replace only another, since the cluster needs the other files.
func target(name, clusterDir string) (string, error) {
	dir, base := filepath.Split(name)
	if name == "-" {
		return "", errors.New("a backup cannot go to standard output, since it may have to begin again\n" +
			"    hint: name a file")
	} else if base == "" {
		return "", fmt.Errorf("%q is not the name of a file", name)
	} else if _, err := os.Stat(filepath.Clean(dir)); os.IsNotExist(err) {
		return "", fmt.Errorf("cannot write %s: there is no folder %s", name, dir)
	}
	info, err := os.Stat(name)
	if os.IsNotExist(err) {
		return name, nil
	} else if err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", name)
	}
	file, err := realPath(name)
	if err != nil {
		return "", err
	}
	folder, err := realPath(clusterDir)
	if err != nil {
		return "", err
	}
	if inside, err := filepath.Rel(folder, file); err == nil && filepath.IsLocal(inside) && info.Size() > 0 && !isBackup(file) {
		return "", fmt.Errorf("%s is in the cluster's folder and is no backup, so it is not replaced\n    hint: choose another name", name)
	}
	return file, nil
}

func realPath(name string) (string, error) {
	name, err := deploy.Absolute(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(name)
}

// isBackup reports whether a file begins as a backup does.
func isBackup(name string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	first := make([]byte, len(magic))
	_, err = io.ReadFull(file, first)
	return err == nil && string(first) == magic
}
