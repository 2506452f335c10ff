"""The part that runs in nova-compute. It has no credential, and never calls a manager."""
