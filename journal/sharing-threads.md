# Threads that follow the load
