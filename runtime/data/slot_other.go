//go:build !amd64

package data

const canFold = false

func foldCRC(string) (crc uint16, hasBrace bool) { panic("no carry-less product") }
