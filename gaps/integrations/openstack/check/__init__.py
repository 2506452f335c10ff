"""What scripts/check-openstack runs, inside its namespaces."""
