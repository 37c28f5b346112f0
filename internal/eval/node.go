package eval

import "instep/internal/ir"

// nodeFrame says where one replayed process finds its variables.
type nodeFrame struct {
	variable func(*ir.Expr) code
	flushed  func(*ir.Expr) code
}
