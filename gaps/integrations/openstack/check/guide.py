"""The operator's guide, whose settings and commands the check uses as they are written."""

import configparser
import re

from .hosts import HERE

TEXT = (HERE / "../../../docs/guides/openstack.md").read_text()


def blocks(step: int, language: str) -> str:
    section = TEXT.split(f"\n## {step}. ")[1].split("\n## ")[0]
    return "".join(re.findall(f"```{language}\n(.*?)```", section, re.DOTALL))


def settings(step: int) -> dict[str, dict[str, object]]:
    parser = configparser.ConfigParser(default_section="")
    parser.read_string(blocks(step, "ini"))
    return {name: dict(parser[name]) for name in parser.sections()}


CINDER, NOVA, VOLUME_TYPES = settings(4), settings(5), blocks(6, "sh")
