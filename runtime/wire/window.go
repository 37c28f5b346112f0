package wire

// Window is the input that the strings which are read next will point into, and so keep alive.
func (r *Reader) Window() string { return r.data }
