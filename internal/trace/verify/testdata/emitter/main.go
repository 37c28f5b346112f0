// Command emitter is built with the generator's bugs planted. It writes a design's Go once with each of them.
//
//	emitter DESIGN DIR BUG...
//
// The i-th goes to DIR/i, counted from 0.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"instep/internal/compile/build"
	"instep/internal/model/project"
)

func main() {
	p, err := project.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for i, bug := range os.Args[3:] {
		module := filepath.Join(os.Args[2], strconv.Itoa(i))
		if err := os.Setenv("PLANTED", bug); err != nil {
			log.Fatal(err)
		} else if _, err := build.Source(context.Background(), build.Options{Project: p, Emit: module, Unchecked: true}); err != nil {
			log.Fatalf("%s: %v", bug, err)
		}
	}
}
