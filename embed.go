// Package instep holds the files that the tool carries with it, so that it works in any folder.
package instep

import "embed"

// Version is the release. CHANGELOG.md has a section for it.
const Version = "0.6.0"

// Files has the module's go.mod and go.sum, the source of all that a node is linked with, and the bundled designs.
//
//go:embed go.mod go.sum runtime gateway internal/engine designs
var Files embed.FS

// Simulator has the packages that, with the runtime, make a compiled design into a simulation of itself.
//
//go:embed internal/ops/resp internal/ops/workload internal/ops/simulate/trial
var Simulator embed.FS

// Ops has the files for operators that a cluster on several machines gets in its folder.
//
//go:embed ops/instep@.service ops/alerts.yml
var Ops embed.FS
