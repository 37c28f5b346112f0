// Package streammodel has a design of the protocol that takes a host's log to its verdict, as package mirror and the
// trace checker follow it. The design is checked and never compiled: instep check internal/selftest/streammodel/design.
package streammodel
