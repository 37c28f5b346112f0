package deploy

import "path/filepath"

// ProgramFolders is what a machine needs of a cluster's folder, beside the cluster file.
var ProgramFolders = []string{"bin", "design"}

// ShapesFile, in a cluster's folder, has the shapes of the left-over rows that were restored from there.
const ShapesFile = "tables.json"

// VersionDir holds what the folder keeps of one version of its design, which the schema's hash names.
func (c *Cluster) VersionDir(hash string) string {
	return filepath.Join(c.Dir, "bin", "versions", filepath.Base(hash))
}

// Tool is the copy of instep that checks the recording on this machine. A node binary cannot: it has no evaluator.
func (c *Cluster) Tool() string { return filepath.Join(c.Dir, "bin", "instep") }

// VersionBinary is the node binary of a version.
func (c *Cluster) VersionBinary(hash string) string { return filepath.Join(c.VersionDir(hash), "node") }

// VersionDesign is the folder with a version's sources and settings. It stays for the sake of that version's recordings.
func (c *Cluster) VersionDesign(hash string) string {
	return filepath.Join(c.VersionDir(hash), "design")
}

// VersionSchema is the file with a version's schema. It is there only while hosts may run beside that version.
func (c *Cluster) VersionSchema(hash string) string {
	return filepath.Join(c.VersionDir(hash), "schema.json")
}
