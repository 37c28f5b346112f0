package layout

import "instep/internal/front/diag"

// CheckMarks refuses a mark on a resource that only a node's own variable can obey.
func (l *Layout) CheckMarks() error {
	var errs diag.List
	for _, r := range l.Resources {
		if v := r.Var; v.Durable || v.Lazy || v.Status {
			errs = append(errs, diag.Errorf(v.Pos, "%s is a resource, which no node stores or reports, so it cannot be @durable, @lazy or @status", v.Short).
				Notef(diag.Pos{}, "keep what must survive a restart, or be shown, in a variable of the process"))
		}
	}
	return errs.Err()
}
