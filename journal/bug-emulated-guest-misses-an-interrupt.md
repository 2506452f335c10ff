# An emulated guest misses an interrupt
