package versions

import (
	"encoding/json"
	"path/filepath"

	"instep/runtime/schema"
)

// InitialFile, among the sources of a version whose binary cannot tell its initial states, has an Initial.
// Being hidden, it is no part of the design.
const InitialFile = ".initial.json"

// Initial is the initial states of a design's nodes, as some build of it encodes them.
type Initial struct {
	Schema *schema.Schema `json:"schema"`
	States [][]byte       `json:"states"`
}

// Initial reads a version's InitialFile. Without one, there are no states.
func (f Folder) Initial(hash string) (initial Initial) {
	if json.Unmarshal([]byte(read(filepath.Join(f.VersionDesign(hash), InitialFile))), &initial) != nil {
		return Initial{}
	}
	return initial
}
