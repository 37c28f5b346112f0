// Package std holds the source of the standard modules.
package std

import "embed"

// Modules has one NAME.tla for each standard module that has TLA+ text.
//
//go:embed *.tla
var Modules embed.FS
