package history

import (
	"math/rand/v2"
	"strconv"
)

// Keys is the keys that commands on one hash tag use: two registers and a counter.
func Keys(tag string) []string {
	return []string{"{" + tag + "}a", "{" + tag + "}b", "{" + tag + "}n"}
}

// RandomCommand draws a command on a tag's keys. It writes fresh, which should
// never have been written before, and compares with seen, a value read lately.
func RandomCommand(r *rand.Rand, tag, fresh, seen string) []string {
	keys := Keys(tag)
	key := keys[r.IntN(2)]
	counter := keys[2]
	amount := strconv.Itoa(r.IntN(2000) - 1000)
	if r.IntN(5) < 2 {
		reads := [][]string{{"GET", key}, {"GET", counter}, append([]string{"MGET"}, keys...), {"EXISTS", key, keys[0]}}
		return reads[r.IntN(len(reads))]
	}
	writes := [][]string{
		{"SET", key, fresh}, {"SET", key, fresh}, {"SET", key, fresh, "GET"},
		{"SET", key, fresh, "NX"}, {"SET", key, fresh, "XX"}, {"SET", key, fresh, "NX", "GET"},
		{"SET", key, fresh, "IFEQ", seen}, {"SET", key, fresh, "IFEQ", seen, "GET"},
		{"MSET", keys[0], fresh, keys[1], fresh}, {"DEL", key}, {"DEL", keys[0], keys[1]},
		{"INCR", counter}, {"DECR", counter}, {"INCRBY", counter, amount}, {"DECRBY", counter, amount},
		{"INCRBY", key, amount},
	}
	return writes[r.IntN(len(writes))]
}

// Once wraps a write so that it applies once, however often it is sent.
func Once(ticket, id string, write []string) []string {
	return append([]string{"ONCE", write[1], ticket, id}, write...)
}
