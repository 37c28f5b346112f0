// Package data holds the containers and operators of generated code.
//
// TLA+ values never change, but generated code edits its variables in place.
// One rule reconciles the two. A container that is read from a variable is
// borrowed, and is good until that variable is next edited. Whoever keeps it for
// longer calls Share, after which an edit through either holder leaves the
// other's value alone. A container inside another container's elements counts as
// borrowed for good, so it is shared again before each edit.
//
// Every container's zero value is empty and ready. Indices count from 1, as in
// TLA+. An operation that TLA+ leaves undefined panics; see Locate.
package data
