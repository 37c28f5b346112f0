package mixed

import "instep/internal/model/project"

// A library's own checks are written for its sample machine, and need not hold of another, even in one version.
// So they judge a change of the library, with the sample. The other checks judge the design's own machine.

// versionsFor gives both versions as a check is to have them.
func (s *survey) versionsFor(c project.Check) pair[Version] {
	versions := s.versions
	if c.Sampled && versions[0].IsOnLibrary() && versions[1].IsOnLibrary() {
		for side, v := range versions {
			versions[side].Project = v.Project.Sampled()
		}
	}
	return versions
}

// haveOneLibrary reports whether both versions would be the same program with the sample.
func (s *survey) haveOneLibrary() bool {
	if !s.versions[0].IsOnLibrary() || !s.versions[1].IsOnLibrary() || len(s.route.Stages) > 0 {
		return false
	}
	sampled := &survey{versions: s.versionsFor(project.Check{Sampled: true})}
	deployed, err := sampled.deployedBoth()
	return err == nil && meaning(deployed[0].Design) == meaning(deployed[1].Design)
}
