// Package audit checks the store's promises from outside, while its nodes fail.
//
// It imports nothing from the product. It builds the instep binary, and uses
// its commands, its documented files, signals and sockets. README.md lists
// each promise and its check.
package audit
