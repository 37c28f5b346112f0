// Package seatmodel has designs of the two commands that change who counts towards a group's majority, as package
// cluster carries them out. They are checked and never compiled: instep check internal/selftest/seatmodel/replace.
package seatmodel
