// Package fault turns a design into the model that is checked: it adds the
// steps in which nodes fail and, for a design that declares splits, the
// buffered disk, held outputs and cuts of the split model. The result is an
// ordinary ir.Design, so the explorer and the exporter need nothing special.
package fault
