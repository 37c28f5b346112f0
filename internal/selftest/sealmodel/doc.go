// Package sealmodel has only tests. They take random walks through an abstract Raft of five nodes, with the rule for
// old disks and that for seals, far past the bounds that a whole search could finish. Others follow a node that arms no witness.
// Both decide by package evidence, as hosts do. Each flaw leaves out a part of a rule.
//
//	go test ./internal/selftest/sealmodel -v -timeout 0 -walks 80000000
package sealmodel
