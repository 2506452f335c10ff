"""The parts of scripts/many-machines."""
