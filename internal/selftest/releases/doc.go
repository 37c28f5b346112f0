// Package releases tests that the store of each earlier release passes the check of an upgrade to today's.
// That takes minutes of all cores, so it runs only with -upgrades. Package e2e opens the same releases' data.
package releases
