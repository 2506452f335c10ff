"""A volume type's QoS specs as Holdfast's rate limits. The keys are those that Cinder defines for the front end."""

from collections.abc import Mapping
from typing import Any

from cinder import exception

RATES = {"total_iops_sec": "iops", "total_bytes_sec": "bytes_per_second"}
KEYS = [rate + ending for rate in RATES for ending in ("", "_max", "_per_gb", "_per_gb_min")] + ["burst_seconds"]


def limits_of(qos: Mapping[str, Any] | None, gib: int) -> dict[str, int | None]:
    """Names every limit, with `None` for those that are lifted."""
    specs = _numbers(qos) if qos and qos["consumer"] != "front-end" else {}
    limits: dict[str, int | None] = {}
    for key, limit in RATES.items():
        rate, most = specs.get(key), specs.get(f"{key}_max")
        if per_gib := specs.get(f"{key}_per_gb"):
            # Beside this key, Cinder takes `_max` for a ceiling and not for a burst.
            rate = max(per_gib * gib, specs.get(f"{key}_per_gb_min", 0))
            rate, most = min(rate, most or rate), None
        limits |= {limit: rate or None, f"burst_{limit}": most if most and most != rate else None}
    bursts = any(limits[f"burst_{limit}"] for limit in RATES.values())
    return limits | {"burst_seconds": specs.get("burst_seconds") if bursts else None}


def _numbers(qos: Mapping[str, Any]) -> dict[str, int]:
    numbers = {}
    for key, value in qos["specs"].items():
        if key in KEYS:
            if not str(value).strip().isdecimal():
                raise exception.InvalidQoSSpecs(reason=f"{key} must be a whole number, and is {value!r}")
            numbers[key] = int(value)
        elif qos["consumer"] == "back-end":
            raise exception.InvalidQoSSpecs(reason=f"Holdfast cannot enforce {key}. It takes {', '.join(KEYS)}")
    return numbers
