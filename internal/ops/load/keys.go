package load

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// keySize is the length of every key.
const keySize = 20

// keyspace names keys by number. It is the name of key 0, and ends in at least ten zeros.
type keyspace string

const accounts keyspace = "account:000000000000"

// privateKeyspace has keys that no other load uses.
func privateKeyspace() keyspace {
	return keyspace(fmt.Sprintf("~%08x:0000000000", rand.Uint32()))
}

// appendKey appends the name of key k. A lower number is a more popular key.
func (s keyspace) appendKey(b []byte, k uint32) []byte {
	b = append(b, s...)
	for i := len(b) - 1; k > 0; i, k = i-1, k/10 {
		b[i] = '0' + byte(k%10)
	}
	return b
}

// popularity is the relative weight of key k.
func popularity(k uint32, skew float64) float64 { return math.Exp(-skew * math.Log(float64(k)+1)) }

// sampler draws keys by weight in constant time, by Walker's alias method.
type sampler []column

// column yields key with probability cut / 2^32, and otherwise alias.
type column struct{ cut, key, alias uint32 }

func newSampler(keys []uint32, skew float64) sampler {
	s := make(sampler, len(keys))
	height := make([]float64, len(keys))
	total := 0.0
	for i, k := range keys {
		s[i], height[i] = column{key: k, alias: k}, popularity(k, skew)
		total += height[i]
	}
	var short, tall []int
	for i := range height {
		height[i] *= float64(len(keys)) / total
		if height[i] < 1 {
			short = append(short, i)
		} else {
			tall = append(tall, i)
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		low, high := short[len(short)-1], tall[len(tall)-1]
		short = short[:len(short)-1]
		s[low].cut, s[low].alias = uint32(height[low]*(1<<32)), keys[high]
		height[high] -= 1 - height[low]
		if height[high] < 1 {
			tall = tall[:len(tall)-1]
			short = append(short, high)
		}
	}
	return s
}

func (s sampler) draw(r *rand.Rand) uint32 {
	u := r.Uint64()
	c := &s[(u>>32)*uint64(len(s))>>32]
	if uint32(u) < c.cut {
		return c.key
	}
	return c.alias
}
