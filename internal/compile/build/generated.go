package build

import "strings"

// Generated gives the files of the generated package, by their names in its folder.
func (r *Result) Generated() map[string][]byte {
	folder := strings.TrimPrefix(r.Package, "instep/") + "/"
	files := map[string][]byte{}
	for path, text := range r.files {
		if name, ok := strings.CutPrefix(path, folder); ok {
			files[name] = text
		}
	}
	return files
}
