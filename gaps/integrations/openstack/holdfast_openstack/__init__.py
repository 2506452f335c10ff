"""Holdfast volumes for OpenStack. docs/guides/openstack.md is the manual."""
