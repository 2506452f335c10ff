# Congestion is not failure
