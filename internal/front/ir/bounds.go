package ir

// NameBounds gives names for the bounds of a range, and the range between those names.
// A `with` keeps only the bounds, so that a test of membership builds nothing.
func NameBounds(e *Expr) (lo, hi *Bound, between *Expr) {
	lo, hi = &Bound{Name: "lo", Pos: e.Pos}, &Bound{Name: "hi", Pos: e.Pos}
	return lo, hi, &Expr{Op: OpRange, Pos: e.Pos, Args: []*Expr{
		{Op: OpBound, Pos: e.Args[0].Pos, Bound: lo}, {Op: OpBound, Pos: e.Args[1].Pos, Bound: hi},
	}}
}
