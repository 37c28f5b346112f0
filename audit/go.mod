module instep/audit

go 1.26.0

require (
	github.com/anishathalye/porcupine v1.3.1
	github.com/pelletier/go-toml/v2 v2.4.3
	golang.org/x/sys v0.50.0
)
