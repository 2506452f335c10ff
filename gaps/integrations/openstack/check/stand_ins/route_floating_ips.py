"""Stands in for Neutron's router. Each guest answers to every floating address, so a route to the right one is enough."""

import subprocess
import time

import openstack

network = openstack.connect().network
while True:
    for it in network.ips():
        if it.fixed_ip_address:
            subprocess.run(["ip", "route", "replace", it.floating_ip_address, "via", it.fixed_ip_address], check=True)
    time.sleep(3)
