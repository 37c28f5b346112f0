// Command raftclient embeds both clients of the corpus's Raft store. Each puts keys that the other then gets.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"instep/designs/raftkvs"
	"instep/runtime/app"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	var clients []*app.Node
	for _, id := range []int{3, 4} {
		n, err := app.Start(raftkvs.Design, os.Args[1], id)
		check(err)
		clients = append(clients, n)
	}
	_, err := app.Start(raftkvs.Design, os.Args[1], 0)
	fmt.Println("a running node is refused:", err != nil)

	ctx := context.Background()
	for i, key := range []string{"a", "b", "c"} {
		var got struct{ MResponse struct{ Value string } }
		check(clients[i%2].Call(ctx, "inCh", map[string]string{"type": "put", "key": key, "value": key + key}, nil))
		check(clients[1-i%2].Call(ctx, "inCh", map[string]string{"type": "get", "key": key}, &got))
		fmt.Println(key, got.MResponse.Value)
	}
	fmt.Println("a bad request is refused:", clients[0].Call(ctx, "inCh", 7, nil) != nil)
	for _, n := range clients {
		check(n.Stop())
	}
	fmt.Println("a stopped node refuses:", clients[0].Call(ctx, "inCh", map[string]string{"type": "get", "key": "a"}, nil) != nil)
}
