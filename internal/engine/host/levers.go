package host

import "instep/internal/engine/process/lever"

var (
	warmNodes = lever.New("warm-nodes", false)
	warmRes   = lever.New("warm-res", false)
	longer    = lever.New("longer", false)
	shorter   = lever.New("shorter", false)
	fenceGap  = lever.New("fence-gap", false)
)
