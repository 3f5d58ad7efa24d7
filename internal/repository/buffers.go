package repository

// bufferPool holds one reusable buffer for each pack in transfer. A pack is slightly larger than a power of two, so size classes would double it.
type bufferPool chan []byte

func newBufferPool(bufferCount int) bufferPool {
	pool := make(bufferPool, bufferCount)
	for range bufferCount {
		pool <- nil
	}
	return pool
}

// useBuffer passes size bytes to use, which must not retain them.
func (p bufferPool) useBuffer(size int64, use func(buffer []byte) error) error {
	buffer := <-p
	if int64(cap(buffer)) < size {
		buffer = make([]byte, size+size/16) // The next pack may have more blocks.
	}
	defer func() { p <- buffer }()
	return use(buffer[:size])
}
