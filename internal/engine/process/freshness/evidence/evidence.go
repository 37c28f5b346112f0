// Package evidence decides whether a disk counts, from what other hosts have said of it. It does no I/O and reads no clock,
// so its tests go through every input, and package sealmodel calls the very rules that hosts do.
package evidence

// Verdict is what follows for a disk.
type Verdict int

// Proof of a loss wins over anything, and a lack of evidence is Undecided.
const (
	Undecided Verdict = iota
	Intact
	Lost
)

// Count is how many of some hosts have answered.
func Count[Answer any](hosts []int, answers map[int]Answer) (count int) {
	for _, host := range hosts {
		if _, has := answers[host]; has {
			count++
		}
	}
	return count
}
