package data

import (
	"math/rand/v2"
	"regexp"
	"testing"
)

func TestClusterSlotIsTheCRCOfTheKeyOrItsTag(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tagged := regexp.MustCompile(`^[^{]*\{([^}]+)\}`)
	for range 20_000 {
		key := make([]byte, random.IntN(100))
		for i := range key {
			key[i] = byte(random.Uint32())
		}
		for _, brace := range []byte("{}{") {
			if len(key) > 0 && random.IntN(3) == 0 {
				key[random.IntN(len(key))] = brace
			}
		}
		hashed := key
		if found := tagged.FindSubmatch(key); found != nil {
			hashed = found[1]
		}
		var crc uint16
		for _, b := range hashed {
			crc ^= uint16(b) << 8
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x1021
			}
		}
		if got := ClusterSlot(string(key)); got != int64(crc%16384) {
			t.Fatalf("the slot of %q is %d, not %d", key, got, crc%16384)
		}
	}
}
