"""Stands in for Neutron's agents and their driver. Every port is a plain tap, which plug-taps puts on its host's bridge."""

from typing import Any

from neutron_lib.plugins.ml2 import api


class TapBinder(api.MechanismDriver):
    connectivity = "l2"

    def initialize(self) -> None:
        """It has no state."""

    def bind_port(self, context: Any) -> None:
        context.set_binding(context.segments_to_bind[0][api.ID], "tap", {}, status="ACTIVE")
