package data

import "golang.org/x/sys/cpu"

// canFold says that foldCRC may be called.
var canFold = cpu.X86.HasPCLMULQDQ && cpu.X86.HasSSSE3

// foldCRC gives the CRC16/XMODEM of a key of at least 16 bytes, by carry-less products, and whether the key has a '{'.
//
//go:noescape
func foldCRC(key string) (crc uint16, hasBrace bool)
