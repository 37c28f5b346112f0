package optimise

import "instep/internal/front/ir"

// WithFuel is Step with another bound on the work.
func WithFuel(step *ir.Step, fuel int) Rewritten { return options{fuel: fuel}.rewrite(step) }
