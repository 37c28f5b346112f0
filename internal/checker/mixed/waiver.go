package mixed

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"instep/internal/front/lower"
	"instep/internal/model/project"
)

// waiverFor is the name under which a design may waive that searches see each edit since an old version.
// It goes by that version's text alone, so it is the same in every cluster, and lapses with the upgrade.
func waiverFor(old *nodeCode) string {
	var texts []string
	for _, s := range old.Sources {
		if filepath.Dir(s.Name) != lower.StandardDir {
			texts = append(texts, s.Text)
		}
	}
	slices.Sort(texts)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", texts))
	return fmt.Sprintf("%s%x", project.EditsWaiver, sum[:6])
}

func isWaived(p *project.Project, name string) bool {
	return slices.ContainsFunc(p.Waivers, func(w project.Waiver) bool { return w.Name == name })
}
