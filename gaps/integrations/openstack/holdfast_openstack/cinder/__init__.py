"""The part that runs in cinder-volume and cinder-backup."""
