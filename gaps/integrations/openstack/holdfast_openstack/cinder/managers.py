"""Cinder's own managers, unchanged, for the options `backup_manager` and `volume_manager`.

Naming them here lets a process that does not load the driver open Holdfast's volumes.
"""

from cinder.backup.manager import BackupManager
from cinder.volume.manager import VolumeManager

from . import connector

__all__ = ["BackupManager", "VolumeManager"]

connector.register()
