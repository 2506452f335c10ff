"""Installed as `nova.virt.holdfast`, so that `compute_driver = holdfast.Driver` finds the add-on."""

from holdfast_openstack.nova.driver import Driver

__all__ = ["Driver"]
